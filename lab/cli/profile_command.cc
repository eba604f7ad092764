// Shows recordings side by side: their mix of events, timing, size and cost to decode.
#include <absl/container/flat_hash_set.h>

#include <ctime>

#include "base/core/error.h"
#include "base/program/program.h"
#include "trace/event/recording.h"

namespace stitch {
namespace {

struct Profile {
  double events = 0;
  double added = 0;  // Frames, samples and the like: all that is not of calls and the scheduler.
  double bytes = 0;
  double markers = 0;
  double sockets = 0;
  double futexes = 0;
  double scheduler = 0;
  double thread_changes = 0;
  double decode_ns = 0;
  double encode_ns = 0;
  std::map<Nanos, double> gaps;

  Nanos GapAt(double quantile) const {
    double left = quantile * events;
    for (const auto& [gap, count] : gaps) {
      left -= count;
      if (left <= 0) return gap;
    }
    return 0;
  }
};

template <typename Work>
double CpuTime(const Work& work) {
  const std::clock_t before = std::clock();
  work();
  return static_cast<double>(std::clock() - before) * kSecond / CLOCKS_PER_SEC;
}

void Add(const std::filesystem::path& path, Profile& profile) {
  RecordingReader reader(path);
  Batch batch;
  MarkedBatch marked;
  KnownFiles files;
  absl::flat_hash_set<Id> sockets;
  while (const auto bytes = reader.Next()) {
    profile.bytes += static_cast<double>(bytes->size());
    profile.decode_ns += CpuTime([&] { DecodeBatch(bytes->view(), marked); });
    profile.markers += static_cast<double>(marked.runs.size());
    DecodeBatch(bytes->view(), batch);
    profile.encode_ns += CpuTime([&] { EncodeBatch(batch, files); });
    for (const ObjectInfo& object : batch.objects) {
      if (object.kind == ObjectKind::kTcp || object.kind == ObjectKind::kUnix)
        sockets.insert(object.id);
    }
    Event previous{.time = batch.header.begin};
    for (const Event& event : batch.events) {
      ++profile.events;
      profile.added += event.type > Type::kGap ? 1 : 0;
      profile.sockets += sockets.contains(event.object) ? 1 : 0;
      profile.futexes += event.op == Op::kFutexWait || event.op == Op::kFutexWake ? 1 : 0;
      profile.scheduler += event.type >= Type::kSwitchOut && event.type <= Type::kWake ? 1 : 0;
      profile.thread_changes += event.thread != previous.thread ? 1 : 0;
      ++profile.gaps[std::min(event.time - previous.time, 100 * kMicrosecond)];
      previous = event;
    }
  }
}

int Run(const std::vector<std::string>& paths) {
  fmt::print(
      "| Input | M events | Frames, tasks, samples | Markers | Socket | Futex | Scheduler | Thread "
      "changes | "
      "Gap p50, p90 (ns) | Bytes/event | Decode ns | Encode ns |\n"
      "|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|\n");
  for (const std::string& path : paths) {
    Profile all;
    for (const auto& file : FindRecordings({path})) Add(file, all);
    const double percent = 100 / all.events;
    fmt::print(
        "| {} | {:.1f} | {:.2f}% | {:.0f}% | {:.0f}% | {:.0f}% | {:.0f}% | {:.0f}% | {}, {} | "
        "{:.2f} | "
        "{:.1f} | {:.1f} |\n",
        path, all.events / 1e6, all.added * percent, all.markers * percent, all.sockets * percent,
        all.futexes * percent, all.scheduler * percent, all.thread_changes * percent,
        all.GapAt(0.5), all.GapAt(0.9), all.bytes / all.events, all.decode_ns / all.events,
        all.encode_ns / all.events);
  }
  return 0;
}

const Command kProfile(30, "profile", "Compare recordings' mix, timing and size",
                       [](CLI::App& command) -> Command::Run {
                         const auto paths = std::make_shared<std::vector<std::string>>();
                         command
                             .add_option("PATH", *paths,
                                         "A recording or a folder of them, for each row")
                             ->required();
                         return [paths] { return Run(*paths); };
                       });

}  // namespace
}  // namespace stitch
