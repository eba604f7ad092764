#pragma once

#include <memory>

#include "trace/collector/extension.h"

namespace stitch {

// Turns the kernel side's copies of stacks into Type::kSample events. Only names leave the host.
std::unique_ptr<Extension> MakeSampler(const CollectorOptions& options, Catalog& catalog);

}  // namespace stitch
