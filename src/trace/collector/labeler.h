#pragma once

#include <condition_variable>
#include <mutex>
#include <string>
#include <thread>
#include <vector>

#include "trace/collector/bpf/records.h"
#include "trace/event/event.h"

namespace stitch {

// Finds names for futexes on a thread of its own, since reading a large binary takes longer than
// the rings last. It keeps to a small share of a core, and serves the busiest futexes first.
class Labeler {
 public:
  struct Answer {
    Id futex = 0;
    uint32_t caller = 0;
    std::string text;
  };

  Labeler();

  void Ask(const site_record& site);

  // The labels that were found since the last call.
  std::vector<Answer> TakeAnswers();

 private:
  void Work(const std::stop_token& stop);

  std::mutex mutex_;
  std::condition_variable_any asked_;
  std::vector<site_record> sites_;  // Guarded by mutex_.
  std::vector<Answer> answers_;     // Guarded by mutex_.
  std::jthread worker_;
};

}  // namespace stitch
