#pragma once

#include <CLI/CLI.hpp>

#include "trace/collector/collector.h"

namespace stitch {

// The flags that `record` and `collect` share: the host, its tiers and the scope.
void AddCollectorFlags(CLI::App& command, CollectorOptions& options);

}  // namespace stitch
