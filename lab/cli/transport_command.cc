// What the network layer costs, with both ends on one loop, so that waking a thread is not counted.
#include <ctime>
#include <future>

#include "base/core/error.h"
#include "base/program/flags.h"
#include "base/program/program.h"
#include "base/system/system.h"

namespace stitch {
namespace {

struct Flags {
  Security security;
  uint64_t size = 64 << 10;
  int calls = 20'000;
};

int Measure(const Flags& flags) {
  const auto loop = StartLoop();
  const auto server = OpenNetwork(*loop, flags.security);
  const auto client = OpenNetwork(*loop, flags.security);
  const Bytes part(std::string(flags.size, 'x'));
  std::promise<bool> answered;
  std::function<void(int)> call;
  const StopsLoop stops_loop(*loop);
  const std::string address = loop->Get([&] {
    server->Handle("peer.take", [](const Message&, const auto& respond) { respond({"taken"}); });
    return server->Listen("127.0.0.1:0", "");
  });
  call = [&](int left) {
    client->Call(address, Network::Lane::kBulk, "peer.take", {"head", {part}}, 60 * kSecond,
                 [&, left](const std::optional<Message>& reply) {
                   reply&& left > 1 ? call(left - 1) : answered.set_value(reply.has_value());
                 });
  };
  const std::clock_t before = std::clock();
  loop->Post([&] { call(flags.calls); });
  if (!answered.get_future().get()) throw Error("a call failed");
  const double nanos =
      1e9 * static_cast<double>(std::clock() - before) / CLOCKS_PER_SEC / flags.calls;
  fmt::print("{:.1f} us of CPU a call, {:.2f} ns a byte\n", nanos / 1e3,
             nanos / static_cast<double>(flags.size));
  return 0;
}

Command::Run Declare(CLI::App& command) {
  const auto flags = std::make_shared<Flags>();
  AddSizeFlag(command, "--size", flags->size, "Of each call");
  command.add_option("--calls", flags->calls, "One after another")->check(CLI::PositiveNumber);
  AddSecurityFlags(command, flags->security);
  return [flags] { return Measure(*flags); };
}

const Command kTransport(41, "transport", "Measure the CPU of a call, at both ends", Declare);

}  // namespace
}  // namespace stitch
