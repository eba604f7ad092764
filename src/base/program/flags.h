// Flags that several commands share.
#pragma once

#include <CLI/CLI.hpp>
#include <cstdint>
#include <string>

#include "base/core/time.h"
#include "base/system/security.h"

namespace stitch {

inline constexpr const char* kAddresses = "ADDR,..";
inline constexpr const char* kNames = "NAME,..";

// Checks a flag's HOST:PORT as it is read, so that an error names its line or variable.
CLI::Validator IsAddress();

// For a flag that restricts something. An empty value, as from an unset variable of the shell,
// would lift that.
CLI::Validator NotEmpty();

// A flag that takes a list with commas. The help calls it kAddresses.
CLI::Option* AddAddressesFlag(CLI::App& command, const std::string& name,
                              std::vector<std::string>& addresses, const std::string& help);

// The same for names, which the help calls kNames. A setting may give an empty list of these.
CLI::Option* AddNamesFlag(CLI::App& command, const std::string& name,
                          std::vector<std::string>& names, const std::string& help);

// Adds --certs and --insecure.
void AddSecurityFlags(CLI::App& command, Security& security);

// Adds those and --cluster, which it returns.
CLI::Option* AddClusterFlags(CLI::App& command, ClusterAccess& cluster);

// A flag that takes a size such as 512M or 4GiB. Units are powers of 1024. The help
// shows the present value, unless it is 0.
CLI::Option* AddSizeFlag(CLI::App& command, const std::string& name, uint64_t& bytes,
                         const std::string& help);

// A flag that takes a duration such as 90s, 15m or 2d.
CLI::Option* AddDurationFlag(CLI::App& command, const std::string& name, Nanos& duration,
                             const std::string& help);

}  // namespace stitch
