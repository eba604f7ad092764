// Which requests go before they are stored. A span cannot be taken back, so each goes only once.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <string_view>
#include <vector>

#include "analysis/graph/request.h"

namespace stitch {

class Previews {
 public:
  // Takes a line of the question "requests". It is not to be sent if it has been, or if a late
  // host may yet add to it, as none can to one `of_stored` windows. With `last`, its window will
  // not be read again.
  bool Admit(std::string_view line, bool of_stored, bool last = false);
  // What has been admitted since the last call counts as sent only if it was `delivered`.
  void Conclude(bool delivered);
  // No request from before that window will come again.
  void Forget(Window before);

  uint64_t held_back() const { return held_back_; }

 private:
  // By the hash alone, since a request may move to a later window until it is stored.
  absl::flat_hash_map<uint64_t, Window> sent_;
  std::vector<RequestId> admitted_;
  Window forgotten_ = 0;
  uint64_t held_back_ = 0;
};

}  // namespace stitch
