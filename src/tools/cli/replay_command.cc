#include <limits>

#include "base/core/error.h"
#include "base/core/number.h"
#include "base/program/flags.h"
#include "base/program/program.h"
#include "tools/replay/replay.h"

namespace stitch {
namespace {

double ParseSpeed(const std::string& text) {
  if (text == "max") return std::numeric_limits<double>::infinity();
  double speed = 0;
  if (!ParseNumber(text, speed) || !(speed > 0)) {
    throw UsageError("--speed takes a factor above 0, or max, not '{}'", text);
  }
  return speed;
}

Command::Run Declare(CLI::App& command) {
  struct Flags {
    ReplayOptions options;
    std::string speed = "1";
    bool json = false;
  };
  const auto flags = std::make_shared<Flags>();
  AddClusterFlags(command, flags->options.cluster)->required();
  command.add_option("--speed", flags->speed, "How many times faster than real time to send")
      ->type_name("FACTOR|max")
      ->capture_default_str();
  command.add_flag("--shift", flags->options.shift,
                   "Shift the recordings' timestamps to the present");
  command.add_flag("--json", flags->json, "Print JSON");
  command.add_option("PATH", flags->options.paths, "Recordings, or folders of them")->required();
  command.footer("Example:\n  stitch replay --cluster 127.0.0.1:7400 --speed max recordings/");
  return [flags] {
    flags->options.speed = ParseSpeed(flags->speed);
    const auto [counts, duration, interrupted] = Replay(flags->options);
    fmt::print(
        fmt::runtime(flags->json ? R"({{"sent":{},"acknowledged":{},"lost":{},"seconds":{:.3f}}}{})"
                                 : "{} events sent, {} acknowledged, {} lost, in {:.1f} s{}"),
        counts.sent, counts.acknowledged, counts.lost, static_cast<double>(duration) / kSecond,
        '\n');
    if (interrupted) throw Error("interrupted. Run this again to resume");
    return 0;
  };
}

const Command kReplay(50, "replay", "Send recordings to a cluster", Declare);

}  // namespace
}  // namespace stitch
