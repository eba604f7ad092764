#include "base/program/flags.h"

#include "base/core/duration.h"
#include "base/core/error.h"

namespace stitch {
namespace {

using Units = std::vector<std::pair<std::string, int64_t>>;  // The largest first.

std::string Shortest(uint64_t value, const Units& units) {
  for (const auto& [unit, size] : units) {
    if (value != 0 && value % size == 0) return std::to_string(value / size) + unit;
  }
  return "";
}

}  // namespace

CLI::Validator IsAddress() {
  const auto check = [](const std::string& address) -> std::string {
    try {
      if (!address.empty()) SplitAddress(address);
      return "";
    } catch (const UsageError& error) {
      return error.what();
    }
  };
  return {check, ""};
}

CLI::Validator NotEmpty() {
  return {[](const std::string& value) { return value.empty() ? "it is empty" : ""; }, ""};
}

void AddSecurityFlags(CLI::App& command, Security& security) {
  command
      .add_option("--certs", security.certs, "Use mutual TLS, with a folder from `stitch certs`")
      ->type_name("DIR");
  command.add_flag("--insecure", security.insecure, "Allow addresses beyond loopback without TLS");
}

CLI::Option* AddNamesFlag(CLI::App& command, const std::string& name,
                          std::vector<std::string>& names, const std::string& help) {
  return command.add_option(name, names, help)
      ->type_name(kNames)
      ->delimiter(',')
      ->transform([](const std::string& one) { return CLI::detail::trim_copy(one); })
      ->allow_extra_args(false);
}

CLI::Option* AddAddressesFlag(CLI::App& command, const std::string& name,
                              std::vector<std::string>& addresses, const std::string& help) {
  return AddNamesFlag(command, name, addresses, help)->type_name(kAddresses);
}

CLI::Option* AddClusterFlags(CLI::App& command, ClusterAccess& cluster) {
  CLI::Option* option = AddAddressesFlag(command, "--cluster", cluster.addresses,
                                         "Any of the stitchers, as HOST:PORT")
                            ->check(IsAddress());
  AddSecurityFlags(command, cluster.security);
  return option;
}

CLI::Option* AddSizeFlag(CLI::App& command, const std::string& name, uint64_t& bytes,
                         const std::string& help) {
  // The parser takes a leading zero for octal, and wraps a negative number round.
  const auto as_decimal = [](std::string text) {
    if (text.find_first_of("-.,") != text.npos) {
      throw CLI::ValidationError(text + " is not a size in whole units, such as 2G or 1536M");
    }
    while (text.size() > 1 && text[0] == '0' && std::isdigit(text[1]) != 0) text.erase(0, 1);
    return text;
  };
  return command.add_option(name, bytes, help)
      ->transform(CLI::AsSizeValue(false).description(""))
      ->transform(as_decimal)  // The last transform comes first.
      ->type_name("SIZE")
      ->default_str(Shortest(bytes, {{"G", 1 << 30}, {"M", 1 << 20}, {"B", 1}}));
}

CLI::Option* AddDurationFlag(CLI::App& command, const std::string& name, Nanos& duration,
                             const std::string& help) {
  const Units units = {{"d", 86400 * kSecond},
                       {"h", 3600 * kSecond},
                       {"m", 60 * kSecond},
                       {"s", kSecond},
                       {"ms", kMillisecond}};
  const auto to_nanos = [](std::string text) {
    std::erase(text, ' ');
    const std::optional<Nanos> nanos = ParseDuration(text);
    if (!nanos) throw CLI::ValidationError(text + " is not a duration such as 90s, 1h30m or 2d");
    return std::to_string(*nanos);
  };
  return command.add_option(name, duration, help)
      ->transform(to_nanos)
      ->type_name("TIME")
      ->default_str(Shortest(duration, units));
}

}  // namespace stitch
