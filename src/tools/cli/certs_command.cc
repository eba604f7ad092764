#include <optional>

#include "base/core/log.h"
#include "base/program/flags.h"
#include "base/program/program.h"
#include "tools/launch/certificates.h"

namespace stitch {
namespace {

Command::Run Declare(CLI::App& command) {
  struct Flags {
    std::filesystem::path output;
    std::vector<std::string> etcd_hosts;
    std::vector<std::string> http_hosts;
    std::filesystem::path replaces;
    std::optional<std::string> reader;
    int days = 820;  // They start a day early, and Safari refuses more than 825 days in all.
  };
  const auto flags = std::make_shared<Flags>();
  command
      .add_option("--output", flags->output,
                  "Where to write the certificates, in a folder for each role")
      ->type_name("DIR")
      ->required();
  AddAddressesFlag(command, "--etcd-hosts", flags->etcd_hosts, "Where etcd's members will run")
      ->type_name("HOST,..");
  AddAddressesFlag(command, "--http-hosts", flags->http_hosts,
                   "Names by which browsers reach stitchers")
      ->type_name("HOST,..");
  command
      .add_option("--replaces", flags->replaces,
                  "The certificates now in use: write the three steps that replace them")
      ->type_name("DIR")
      ->check(CLI::ExistingDirectory.description(""));
  command
      .add_option("--reader", flags->reader,
                  "Only add a certificate for this reader to the set in --output")
      ->type_name("NAME")
      ->excludes("--replaces");
  command.add_option("--days", flags->days, "How long the certificates last")
      ->check(CLI::Range(1, 36500).description(""))
      ->capture_default_str();
  command.footer(
      "Examples:\n  stitch certs --output certs --etcd-hosts a,b,c\n  stitch certs --output next "
      "--replaces certs\n  stitch certs --output certs --reader ada");
  return [flags] {
    if (const auto& name = flags->reader) {
      const std::string serial = AddReader(flags->output, *name, flags->days);
      Log("wrote {}/reader-{}. Its serial number is {}", flags->output.string(), *name, serial);
      return 0;
    }
    if (!flags->replaces.empty()) {
      MakeReplacement(flags->output, flags->replaces, flags->etcd_hosts, flags->days,
                      flags->http_hosts);
      Log("wrote {}/step-{{1,2,3}}: copy each over the folders in use on every machine, and "
          "restart "
          "etcd's members one by one, before the next. The old keys stay valid until step 3",
          flags->output.string());
      return 0;
    }
    MakeCertificates(flags->output, flags->etcd_hosts, flags->days, flags->http_hosts);
    Log("wrote {}/{{stitcher,enrol,collector,reader,etcd}}: give each machine only its role's "
        "folder, "
        "and pass that as --certs",
        flags->output.string());
    return 0;
  };
}

const Command kCerts(210, "certs", "Make a cluster's certificates for mutual TLS", Declare);

}  // namespace
}  // namespace stitch
