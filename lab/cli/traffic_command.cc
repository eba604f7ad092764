// Prints a stitcher's own account of its connections.
#include <future>

#include "base/core/error.h"
#include "base/program/flags.h"
#include "base/program/program.h"
#include "base/system/system.h"

namespace stitch {
namespace {

int Print(const ClusterAccess& cluster) {
  const auto loop = StartLoop();
  const auto network = OpenClientNetwork(*loop, cluster);
  const StopsLoop stops_loop(*loop);
  for (const std::string& address : cluster.addresses) {
    std::promise<std::optional<Message>> answer;
    loop->Post([&] {
      network->Call(address, Network::Lane::kControl, kTrafficMethod, {}, 10 * kSecond,
                    [&](std::optional<Message> reply) { answer.set_value(std::move(reply)); });
    });
    const std::optional<Message> reply = answer.get_future().get();
    if (!reply)
      throw Error("{}: {}", address, loop->Get([&] { return network->Trouble(address); }));
    fmt::print("{:24} {:>12} {:>15} {:>12} {:>15}\n{}", address, "messages in", "bytes in",
               "messages out", "bytes out", reply->head);
  }
  return 0;
}

Command::Run Declare(CLI::App& command) {
  const auto cluster = std::make_shared<ClusterAccess>();
  AddAddressesFlag(command, "--cluster", cluster->addresses, "The stitchers to ask")->required();
  AddSecurityFlags(command, cluster->security);
  return [cluster] { return Print(*cluster); };
}

const Command kTraffic(42, "traffic", "Count stitchers' messages and bytes, by method", Declare);

}  // namespace
}  // namespace stitch
