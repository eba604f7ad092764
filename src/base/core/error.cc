#include "base/core/error.h"

#include <cstdlib>

#include "base/core/log.h"

namespace stitch {

void BrokenInvariant(const char* file, int line, const char* condition) {
  Log("bug: {}:{}: {} does not hold", file, line, condition);
  std::abort();
}

}  // namespace stitch
