// A filter that names nothing would match no request, and pass for a quiet service.
#pragma once

#include <mutex>
#include <set>
#include <string>

#include "query/answers/question.h"
#include "query/answers/series_reader.h"

namespace stitch {

// Throws NotFound, with the nearest names, if the question's entry, endpoint, tier or host is in
// none of the results. One that only its range lacks is known.
// Returns whether it had results to tell that by.
bool CheckNames(Results& results, const Question& question);

// The same, but names that passed are not looked up again for a minute. Any thread may call.
class NameChecker {
 public:
  void Check(Results& results, const Question& question, Nanos now);

 private:
  std::mutex mutex_;
  std::set<std::string> passed_;
  Nanos since_ = 0;
};

// An endpoint can get another id when its collectors are upgraded. The calm of its last requests
// under the old one then says nothing of the present, so this throws NotFound.
void CheckEndpointGoesOn(const Series& series, const Search& search, WindowRange range);

}  // namespace stitch
