#include "trace/collector/languages/scripts/script_reader.h"

#include <algorithm>

#include "trace/collector/stacks/bpf/records.h"

namespace stitch {

void ScriptReader::Finish(const StackCopy& stack, std::vector<StackFrame>& frames) {
  const std::vector<uint64_t> found = TrailOfSleeper(stack.sleeper);
  const std::span<const uint64_t> trail = found.empty() ? stack.trail : found;
  if (trail.empty()) return;
  frames.erase(std::ranges::find(frames, loop_, &StackFrame::name), frames.end());
  for (const uint64_t place : trail) {
    if (place == 0) continue;
    auto known = names_.find(place);
    if (const uint64_t address = place % (uint64_t{1} << FRAME_CHECK_SHIFT);
        known == names_.end() && PlaceOf(address) == place)
      known = names_.emplace(place, Name(address)).first;
    frames.push_back(known == names_.end() ? UnreadFrame() : known->second);
  }
  // PHP runs a script for each request, and that may have been deployed since it started.
  if (plan_.php_top != 0 && trail.size() < TRAIL_FRAMES && (trail.back() & PHP_IS_FILE) != 0)
    frames.back().is_entry = true;
}

std::vector<uint64_t> ScriptReader::TrailOfSleeper(uint64_t thread) const {
  if (thread == 0) return {};
  script_frames frames{plan_.php_top != 0 ? memory_.Word(plan_.php_top) : 0};
  for (uint32_t slot = 0; plan_.php_top == 0 && frames.top == 0 && slot < RUBY_SLOTS; ++slot)
    frames = ruby_frames(memory_, &plan_, thread, slot);
  std::vector<uint64_t> trail;
  while (frames.top != 0 && trail.size() < TRAIL_FRAMES)
    trail.push_back(take_script_frame(memory_, &plan_, &frames));
  return trail;
}

}  // namespace stitch
