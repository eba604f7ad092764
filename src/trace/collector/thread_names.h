#pragma once

#include <absl/container/btree_set.h>
#include <absl/container/flat_hash_map.h>

#include <atomic>
#include <condition_variable>
#include <mutex>
#include <string>
#include <thread>

#include "base/core/time.h"
#include "trace/collector/bpf/records.h"
#include "trace/collector/code_search.h"

namespace stitch {

// What may leave the host of any name that was made at run time: no data, and only common words.
std::string WithCommonWords(std::string_view name);

// What may leave the host of a thread's name. A thread that is started once its process has had
// input may belong to a pool that grows, or be named for a request's user. Such a name keeps only
// the words that are surely a programmer's: common ones, those of names that are not in doubt, and
// those in the process's code, which a thread of this class searches.
class ThreadNames {
 public:
  std::string NameOf(const thread_record& thread);

  // Whether a name may have become clearer since the last call.
  bool TakeNews() { return has_news_.exchange(false); }

 private:
  struct Program {
    uint32_t pid = 0;  // The latest that runs it.
    Words wanted;
    Words absent;
    Nanos searched = 0;
  };

  void Learn(std::string_view text);
  bool IsKnown(std::string word, bool goes_on, const thread_record& thread);
  void Work(const std::stop_token& stop);

  std::atomic<bool> has_news_ = false;
  std::mutex mutex_;
  std::condition_variable_any asked_;
  absl::btree_set<std::string> known_;               // Guarded by mutex_.
  absl::flat_hash_map<uint64_t, Program> programs_;  // By program_file. Guarded by mutex_.
  std::jthread worker_;
};

}  // namespace stitch
