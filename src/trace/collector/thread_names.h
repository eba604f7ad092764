#pragma once

#include <absl/container/btree_set.h>

#include <algorithm>
#include <string>

#include "trace/collector/bpf/records.h"
#include "trace/collector/code_words.h"

namespace stitch {

// What may leave the host of a function's name that was made at run time: no data, and only words
// of the shipped lists.
std::string WithCommonWords(std::string_view name);

// What may leave the host of a thread's name, however and whenever the thread took it: no data, and
// only words of the shipped list, of programs' names and of its own program's code.
class ThreadNames {
 public:
  // `program` is as in CodeWords::Asker.
  std::string NameOf(const thread_record& thread, uint64_t program = 0);

  // Whether a name may have become clearer since the last call.
  bool TakeNews() { return std::max(compiled_.TakeNews(), with_script_.TakeNews()); }

 private:
  bool IsKnown(std::string word, bool goes_on, const thread_record& thread, uint64_t program);

  absl::btree_set<std::string> of_programs_;
  // A script often has users' names as settings, so it vouches for no name that a request may have
  // chosen.
  CodeWords compiled_{Script::kByName};
  CodeWords with_script_{Script::kWhole};
};

}  // namespace stitch
