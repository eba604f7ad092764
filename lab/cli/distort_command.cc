// Rewrites a recording as a host with bad clocks, or a collector that saw less, would have.
#include <algorithm>
#include <cmath>

#include "base/program/program.h"
#include "trace/event/recording.h"

namespace stitch {
namespace {

struct Distortion {
  std::string input;
  std::string output;
  Nanos shift = 0;
  double drift_ppm = 0;
  Nanos wall_error = 0;
  Nanos cut_at = 0;
  Nanos cut = 0;
  bool without_frames = false;

  Nanos Warp(Nanos time) const { return time + shift + std::llround(time * drift_ppm / 1e6); }
};

// Returns how many events it removed.
size_t Cut(Nanos from, Nanos to, Batch& batch) {
  const auto first = std::ranges::lower_bound(batch.events, from, {}, &Event::time);
  const auto last = std::ranges::lower_bound(batch.events, to, {}, &Event::time);
  if (first == last) return 0;
  const size_t count =
      std::count_if(first, last, [](const Event& event) { return event.type != Type::kGap; });
  const Event gap{.time = std::prev(last)->time, .type = Type::kGap};
  batch.events.insert(batch.events.erase(first, last), gap);
  return count;
}

bool TellsOfMessages(const Event& event) {
  return event.type == Type::kFrame || event.type == Type::kNote || event.type == Type::kCode ||
         event.type == Type::kServes;
}

int Run(const Distortion& distortion) {
  RecordingReader reader(distortion.input);
  RecordingWriter writer(distortion.output);
  Batch batch;
  KnownFiles files;
  BatchHeader& header = batch.header;
  Nanos start = 0;
  uint64_t removed = 0, stripped = 0;
  while (const auto bytes = reader.Next()) {
    DecodeBatch(bytes->view(), batch);
    if (header.sequence == 0) start = header.begin;
    header.first_event -= removed + stripped;
    if (distortion.without_frames) stripped += std::erase_if(batch.events, TellsOfMessages);
    removed += Cut(distortion.cut_at, distortion.cut_at + distortion.cut, batch);
    header.lost[static_cast<size_t>(Loss::kRingFull)] += removed;
    // The wall clock is off by `wall_error` at the start, and then drifts with the other.
    header.clock_offset += start - distortion.Warp(start) + distortion.wall_error;
    header.begin = distortion.Warp(header.begin);
    header.progress = distortion.Warp(header.progress);
    for (Event& event : batch.events) event.time = distortion.Warp(event.time);
    writer.Append(EncodeBatch(batch, files));
  }
  return 0;
}

Command::Run Declare(CLI::App& command) {
  const auto options = std::make_shared<Distortion>();
  command.add_option("INPUT", options->input)->required();
  command.add_option("OUTPUT", options->output)->required();
  command.add_option("--shift-ns", options->shift, "Added to the monotonic clock");
  command.add_option("--drift-ppm", options->drift_ppm, "How much faster both clocks run");
  command.add_option("--wall-error-ns", options->wall_error, "Added to the wall clock");
  command.add_option("--cut-at-ns", options->cut_at, "When events go missing, in INPUT's time");
  command.add_option("--cut-ns", options->cut, "For how long");
  command.add_flag("--without-frames", options->without_frames, "As if no message could be read");
  return [options] { return Run(*options); };
}

const Command kDistort(40, "distort", "Give a recording bad clocks, lost events or no frames",
                       Declare);

}  // namespace
}  // namespace stitch
