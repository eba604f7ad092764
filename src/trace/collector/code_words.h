#pragma once

#include <absl/container/flat_hash_map.h>

#include <atomic>
#include <condition_variable>
#include <mutex>
#include <string>
#include <thread>

#include "base/core/time.h"
#include "trace/collector/code_search.h"

namespace stitch {

// The words that have been found in each program's code. A thread of its own searches for the
// others.
class CodeWords {
 public:
  struct Asker {
    uint64_t program = 0;  // Processes with the same number have the same code.
    uint32_t pid = 0;      // Nothing is searched if it is 0.
  };

  explicit CodeWords(Script script) : script_(script) {}

  // Never waits. If it is not known yet, the asker's code will be searched.
  bool Has(std::string word, Asker asker);

  // Whether any was found since the last call.
  bool TakeNews() { return has_news_.exchange(false); }

 private:
  struct Program {
    uint32_t pid = 0;   // The latest that runs it.
    uint64_t code = 0;  // As CodeIdOf gives it, once that is known.
    Words wanted;
    Words absent;
    Nanos searched = 0;
  };

  void Work(const std::stop_token& stop);

  const Script script_;
  std::atomic<bool> has_news_ = false;
  std::mutex mutex_;
  std::condition_variable_any asked_;
  absl::flat_hash_set<std::pair<uint64_t, std::string>>
      found_;                                        // With the code. Guarded by mutex_.
  absl::flat_hash_map<uint64_t, Program> programs_;  // Guarded by mutex_.
  std::jthread worker_;
};

}  // namespace stitch
