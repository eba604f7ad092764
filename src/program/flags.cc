#include "program/flags.h"

namespace stitch {

void AddSecurityFlags(CLI::App& command, Security& security) {
  command
      .add_option("--certs", security.certs, "Use mutual TLS, with a folder from `stitch certs`")
      ->type_name("DIR");
  command.add_flag("--insecure", security.insecure, "Allow addresses beyond loopback without TLS");
}

CLI::Option* AddAddressesFlag(CLI::App& command, const std::string& name,
                              std::vector<std::string>& addresses, const std::string& help) {
  return command.add_option(name, addresses, help)
      ->type_name("ADDR,..")
      ->delimiter(',')
      ->transform([](const std::string& address) { return CLI::detail::trim_copy(address); })
      ->allow_extra_args(false);
}

CLI::Option* AddClusterFlags(CLI::App& command, ClusterAccess& cluster) {
  CLI::Option* option =
      AddAddressesFlag(command, "--cluster", cluster.addresses, "Any of the stitchers, as HOST:PORT");
  AddSecurityFlags(command, cluster.security);
  return option;
}

CLI::Option* AddSizeFlag(CLI::App& command, const std::string& name, uint64_t& bytes,
                         const std::string& help) {
  return command.add_option(name, bytes, help)
      ->transform(CLI::AsSizeValue(false).description(""))
      ->type_name("SIZE");
}

}  // namespace stitch
