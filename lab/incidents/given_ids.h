// Rule 5: an id that a list or a bare `why` has given opens that incident ever after.
#pragma once

#include "lab/incidents/answer.h"
#include "lab/incidents/hearing.h"
#include "query/answers/question.h"

namespace stitch::stories {

class GivenIds {
 public:
  GivenIds(const Truth& truth, Answerer& answerer) : truth_(truth), answerer_(answerer) {}

  // Adds those that are given at that time, and opens all.
  Breaches TakeAndCheck(Nanos now);

 private:
  struct Given {
    Nanos at = 0;
    std::string verdict;
    std::vector<int> faults;  // That it told of then.
    bool is_plain = false;    // Any of those was. Else it may yet prove to be no incident.
  };

  void Check(const std::string& id, const Given& given, const Json& row, Nanos now,
             Breaches& breaches);

  const Truth& truth_;
  Answerer& answerer_;
  std::map<std::string, Given> given_;
};

}  // namespace stitch::stories
