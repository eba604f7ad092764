// Times the slicer alone. Its digest tells whether a change to the slicer changed any output.
#include <ctime>
#include <nlohmann/json.hpp>

#include "analysis/slice/slicer.h"
#include "base/core/error.h"
#include "base/core/hash.h"
#include "base/program/program.h"
#include "query/offline/inputs.h"
#include "trace/event/recording.h"

namespace stitch {
namespace {

struct Flags {
  std::vector<std::string> paths;
  int repeats = 5;
  bool check = false;
};

using Stream = std::vector<Bytes>;

// The streams take turns batch by batch, as on a stitcher.
std::vector<SlicedWindow> Slice(const std::vector<Stream>& streams, bool check) {
  std::vector<std::unique_ptr<Slicer>> slicers;
  for (const Stream& stream : streams) {
    const BatchHeader header = ReadBatchHeader(stream.front().view());
    slicers.push_back(std::make_unique<Slicer>(WindowOf(header.begin + header.clock_offset)));
  }
  std::vector<SlicedWindow> windows;
  const size_t longest = std::ranges::max_element(streams, {}, &Stream::size)->size();
  for (size_t batch = 0; batch < longest; ++batch) {
    for (size_t i = 0; i < streams.size(); ++i) {
      if (batch >= streams[i].size()) continue;
      slicers[i]->Push(streams[i][batch].view(), windows);
      if (check) slicers[i]->CheckInvariants();
    }
  }
  return windows;
}

int Run(const Flags& flags) {
  std::vector<Stream> streams;
  uint64_t events = 0;
  for (const auto& path : DistinctRecordings(flags.paths)) {
    Stream stream;
    for (RecordingReader reader(path); std::optional<Bytes> batch = reader.Next();) {
      events += reader.header().events;
      stream.push_back(std::move(*batch));
    }
    if (!stream.empty()) streams.push_back(std::move(stream));
  }
  if (events == 0) throw Error("these recordings have no events");
  uint64_t digest = 0;
  for (const SlicedWindow& window : Slice(streams, flags.check))
    digest = HashBytes(window.records.view(), digest + window.window);
  double best = 1e18;
  for (int i = 0; i < flags.repeats; ++i) {
    const std::clock_t before = std::clock();
    Slice(streams, false);
    best = std::min(best, static_cast<double>(std::clock() - before) * kSecond / CLOCKS_PER_SEC);
  }
  const nlohmann::ordered_json report = {
      {"events", events},
      {"ns_per_event", std::round(best / static_cast<double>(events) * 10) / 10},
      {"digest", fmt::format("{:016x}", digest)}};
  fmt::print("{}\n", report.dump());
  return 0;
}

Command::Run Declare(CLI::App& command) {
  const auto flags = std::make_shared<Flags>();
  command.add_option("PATH", flags->paths, "Recordings, or folders of them")->required();
  command.add_option("--repeats", flags->repeats, "The fastest counts")->check(CLI::PositiveNumber);
  command.add_flag("--check", flags->check, "Check the slicer's invariants after each batch");
  return [flags] { return Run(*flags); };
}

const Command kSlice(39, "slice", "Measure the slicer's CPU time per event", Declare);

}  // namespace
}  // namespace stitch
