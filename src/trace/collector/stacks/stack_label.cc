#include "trace/collector/stacks/stack_label.h"

#include <algorithm>

#include "trace/event/awaited.h"
#include "trace/event/batch.h"
#include "trace/event/sample.h"

namespace stitch {
namespace {

constexpr size_t kMostFrames = 16;
constexpr size_t kLongestName = kMaxStackBytes / kMostFrames - 2;

}  // namespace

std::string StackLabel(std::span<const StackFrame> frames, bool asleep) {
  // If the innermost of the application's functions has no name, none of its callers may pass for
  // the place where the time went.
  const auto first_own = std::ranges::find(frames, true, &StackFrame::own);
  const bool placed = first_own != frames.end() && first_own->named;
  std::string label;
  size_t kept = 0;
  WaitReader wait;
  for (size_t i = 0; i < frames.size() && kept < kMostFrames; ++i) {
    const StackFrame& frame = frames[i];
    if (i > 0 && frames[i - 1].name == frame.name) continue;
    const auto is_like = [&](const StackFrame& other) {
      return !other.own && (other.code == 0) == (frame.code == 0);
    };
    const bool inside_run =
        i > 0 && i + 1 < frames.size() && is_like(frames[i - 1]) && is_like(frames[i + 1]);
    // Such as sqlite3_step, between the C library and an interpreter.
    const bool enters_library = inside_run && placed && &frame < &*first_own && frame.named &&
                                frame.code != frames[i + 1].code &&
                                std::min(frame.code, frames[i + 1].code) > kRuntimesCode;
    const bool tells = asleep && wait.Take(frame.name, frame.own);
    if (!frame.own && inside_run && !tells && !(enters_library && kept < kMostFrames / 2)) continue;
    if (!(placed && frame.own && frame.named)) label += kForeignFrame;
    const size_t start = label.size();
    label.append(frame.name, 0, kLongestName);
    std::ranges::replace(std::span(label).subspan(start), '\n', ' ');
    label += '\n';
    ++kept;
  }
  return label;
}

Reason ReasonOf(std::span<const StackFrame> frames) {
  // A collector's threads spin and take page faults too, and reclaim takes locks.
  for (const Reason first : {Reason::kMemoryReclaim, Reason::kGarbageCollection}) {
    if (std::ranges::count(frames, first, &StackFrame::reason) != 0) return first;
  }
  const auto found = std::ranges::find_if(
      frames, [](const StackFrame& frame) { return frame.reason != Reason::kNone; });
  return found == frames.end() ? Reason::kNone : found->reason;
}

}  // namespace stitch
