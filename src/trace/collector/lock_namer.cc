#include "trace/collector/lock_namer.h"

#include <algorithm>
#include <utility>

namespace stitch {

// A new caller takes over at once, and gives way when an earlier one waits again. So a lock with
// several keeps one name, and the time spent on it is not split among them.
bool LockNamer::NoteWait(uint32_t caller, uint32_t epoch) {
  constexpr size_t kMostCallers = 8;
  const bool again = std::exchange(last_caller_, caller) == caller;
  const bool alone = std::exchange(last_epoch_, epoch) != epoch && again;
  size_t place = std::ranges::find(callers_, caller, &Caller::id) - callers_.begin();
  if (place == kMostCallers) {
    if (!alone) return false;
    callers_[--place] = {caller};
  }
  const bool is_new = place == callers_.size();
  if (is_new) callers_.push_back({caller});
  if (is_new || alone || place < current_) current_ = place;
  return callers_[place].text.empty();
}

void LockNamer::Describe(uint32_t caller, std::string text) {
  variable_ = text.starts_with("in ") ? "" : text;
  const auto found = std::ranges::find(callers_, caller, &Caller::id);
  if (found != callers_.end()) found->text = std::move(text);
}

std::string LockNamer::text() const {
  return !variable_.empty() || callers_.empty() ? variable_ : callers_[current_].text;
}

}  // namespace stitch
