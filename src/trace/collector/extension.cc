#include "trace/collector/extension.h"

#include "trace/collector/stacks/sampler.h"

namespace stitch {

Extensions MakeExtensions([[maybe_unused]] const CollectorOptions& options,
                          [[maybe_unused]] Catalog& catalog) {
  Extensions all;
  all.push_back(MakeSampler(catalog));
  return all;
}

}  // namespace stitch
