// Collectors that never wait, each with a connection and a spool of its own, fed from recordings.
#include <fmt/core.h>

#include <deque>
#include <map>
#include <thread>

#include "base/program/flags.h"
#include "base/program/program.h"
#include "query/offline/inputs.h"
#include "trace/event/recording.h"
#include "trace/ship/sender.h"

namespace stitch {
namespace {

struct Flags {
  Sender::Options sender;
  std::vector<std::string> paths;
  double speed = 1;
};

struct Host {
  Host(const std::filesystem::path& path, const Sender::Options& options)
      : reader(path), next(reader.Next()), sender(options) {}

  Nanos due() const { return reader.header().progress + reader.header().clock_offset; }

  RecordingReader reader;
  std::optional<Bytes> next;
  Sender sender;
};

int Flood(const Flags& flags) {
  std::deque<Host> hosts;
  std::multimap<Nanos, Host*> due;
  for (const std::filesystem::path& path : DistinctRecordings(flags.paths)) {
    Sender::Options options = flags.sender;
    options.spool /= path.stem();
    Host& host = hosts.emplace_back(path, options);
    host.sender.Enroll({host.reader.header()});
    due.emplace(host.due(), &host);
  }
  const Nanos origin = due.begin()->first;
  const Nanos started = SteadyClock();
  uint64_t produced = 0;
  while (!due.empty()) {
    Host& host = *due.extract(due.begin()).mapped();
    const auto wait = static_cast<Nanos>(static_cast<double>(host.due() - origin) / flags.speed);
    std::this_thread::sleep_for(std::chrono::nanoseconds(started + wait - SteadyClock()));
    produced += host.reader.header().events;
    host.sender.Offer(std::string(host.next->view()));
    host.next = host.reader.Next();
    if (host.next) due.emplace(host.due(), &host);
  }
  const auto report = [&] {
    ShipCounts sum;
    for (const Host& host : hosts) {
      const ShipCounts counts = host.sender.counts();
      sum = {sum.sent + counts.sent, sum.acknowledged + counts.acknowledged,
             sum.lost + counts.lost};
    }
    fmt::print(R"({{"produced":{},"acknowledged":{},"waiting":{},"lost":{},"seconds":{:.1f}}}{})",
               produced, sum.acknowledged, sum.sent - sum.acknowledged, sum.lost,
               static_cast<double>(SteadyClock() - started) / kSecond, '\n');
  };
  report();
  for (Host& host : hosts) host.sender.Drain(120 * kSecond);
  report();
  return 0;
}

Command::Run Declare(CLI::App& command) {
  const auto flags = std::make_shared<Flags>();
  AddClusterFlags(command, flags->sender.cluster)->required();
  command.add_option("--spool", flags->sender.spool, "Gets a folder for each host")->required();
  AddSizeFlag(command, "--spool-size", flags->sender.spool_bytes, "Of each host");
  command.add_option("--speed", flags->speed, "Recorded seconds per second")
      ->check(CLI::PositiveNumber);
  command.add_option("PATH", flags->paths, "Recordings, or folders of them")->required();
  command.footer("Prints the counts when the recordings end, and again when the spools are empty.");
  return [flags] { return Flood(*flags); };
}

const Command kFlood(40, "flood", "Send recordings at a fixed pace, dropping what finds no room",
                     Declare);

}  // namespace
}  // namespace stitch
