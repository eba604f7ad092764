#include "trace/collector/extension.h"

namespace stitch {

Extensions MakeExtensions([[maybe_unused]] const CollectorOptions& options,
                          [[maybe_unused]] Catalog& catalog) {
  Extensions all;
  return all;
}

}  // namespace stitch
