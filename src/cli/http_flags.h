#pragma once

#include <CLI/CLI.hpp>

#include "http/server.h"

namespace stitch {

// Adds --http and --token-file. `insecure` is the caller's to set, from its own --insecure.
inline void AddHttpFlags(CLI::App& command, HttpOptions& options) {
  command.add_option("--http", options.address, "Where to serve the page, the API and the metrics")
      ->type_name("ADDR")
      ->capture_default_str();
  command
      .add_option("--token-file", options.token_file,
                  "A file with the token that HTTP clients must send")
      ->type_name("FILE");
}

}  // namespace stitch
