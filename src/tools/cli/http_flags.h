#pragma once

#include <CLI/CLI.hpp>

#include "base/program/flags.h"
#include "query/http/server.h"

namespace stitch {

// `insecure` is the caller's to set, from its own --insecure.
inline void AddHttpFlags(CLI::App& command, HttpOptions& options) {
  command.add_option("--http", options.address, "Where to serve the page, the API and the metrics")
      ->type_name("ADDR")
      ->check(IsAddress())
      ->capture_default_str();
  command
      .add_option("--token-file", options.token_file,
                  "A file with the token that HTTP clients must send")
      ->type_name("FILE")
      ->check(NotEmpty());
  CLI::Option* proxy =
      command
          .add_option("--proxy-token-file", options.proxy_token_file,
                      "A file with the token of a sign-on proxy, which names each user in a header")
          ->type_name("FILE")
          ->check(NotEmpty());
  command
      .add_option("--user-header", options.user_header,
                  "The header in which that proxy names the user")
      ->needs(proxy)
      ->check(NotEmpty())
      ->capture_default_str();
  AddNamesFlag(command, "--local-readers", options.local_readers,
               "The users and groups who may read results if no token or certificate is required")
      ->default_str("sudo,wheel");
  command
      .add_option("--http-certs", options.certs,
                  "Serve HTTPS with this folder's cert.pem and key.pem")
      ->type_name("DIR");
}

}  // namespace stitch
