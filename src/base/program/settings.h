// Flags that were not given are taken from the environment, and then from one TOML file.
// See docs/configuration.md.
#pragma once

#include <CLI/CLI.hpp>

namespace stitch {

// Adds --config to a subcommand. Call it before the subcommand's other flags are declared.
void AddSettings(CLI::App& command);

}  // namespace stitch
