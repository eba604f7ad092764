#include "base/program/flags.h"
#include "base/program/process.h"
#include "base/program/program.h"
#include "tools/launch/local_cluster.h"

namespace stitch {
namespace {

Command::Run Declare(CLI::App& command) {
  struct Flags {
    LocalClusterOptions options;
    uint64_t memory = 0;
    uint64_t disk = 0;
  };
  const auto flags = std::make_shared<Flags>();
  LocalClusterOptions& options = flags->options;
  command.add_option("--nodes", options.nodes, "How many stitchers. One alone needs no etcd")
      ->check(CLI::Range(1, 128).description(""))
      ->capture_default_str();
  command.add_option("--data", options.data, "The folder for all data, logs and cluster.json")
      ->type_name("DIR")
      ->required();
  command
      .add_option("--port", options.first_port, "The first port. By default, free ones from 7400")
      ->check(CLI::Range(0, 65535).description(""))
      ->type_name("FIRST");
  AddSizeFlag(command, "--memory", flags->memory, "Each stitcher's memory limit");
  AddSizeFlag(command, "--disk", flags->disk, "Each stitcher's disk limit");
  command
      .add_option("--tls", options.certs,
                  "Use mutual TLS, with the --output folder of `stitch certs`")
      ->type_name("DIR");
  command.add_option("FLAGS", options.serve_flags, "After --, more flags for each `stitch serve`");
  command.footer("Example:\n  stitch up --nodes 3 --data /tmp/cluster");
  return [flags, config = command.get_option("--config")] {
    flags->options.config = config->as<std::string>();
    for (const auto& [name, size] :
         {std::pair("--memory", flags->memory), {"--disk", flags->disk}}) {
      auto& passed = flags->options.serve_flags;
      if (size != 0) passed.insert(passed.end(), {name, std::to_string(size)});
    }
    CatchStopSignals();
    RunLocalCluster(flags->options);
    return 0;
  };
}

const Command kUp(20, "up", "Run a whole cluster on this machine, until stopped", Declare);

}  // namespace
}  // namespace stitch
