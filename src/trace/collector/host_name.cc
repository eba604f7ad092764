#include "trace/collector/host_name.h"

#include <unistd.h>

#include <array>

#include "base/core/descriptor.h"
#include "base/core/error.h"
#include "trace/event/batch.h"

namespace stitch {

std::string HostName(const std::string& given) {
  if (given.size() > kMaxNameBytes)
    throw UsageError("a host's name may have {} bytes at most", kMaxNameBytes);
  if (!given.empty()) return given;
  std::array<char, kMaxNameBytes + 1> name{};
  Must(gethostname(name.data(), kMaxNameBytes), "read the machine's name");
  return name.data();
}

}  // namespace stitch
