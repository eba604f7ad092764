#pragma once

#include <functional>

#include "base/core/semaphore.h"
#include "query/answers/answers.h"
#include "query/answers/bookmarks.h"
#include "query/answers/endpoint_name.h"
#include "query/answers/known_names.h"
#include "query/answers/question.h"
#include "query/answers/results.h"
#include "query/answers/with_supplements.h"

namespace stitch {

namespace pb {
class ClusterStatus;
}

// Answers from results that are at hand. Any thread may ask.
class LocalAnswerer : public Answerer {
 public:
  using GetStatus = std::function<pb::ClusterStatus()>;

  // Recordings have no status. Lists of requests take much memory, so those beyond `lists` at once
  // wait their turn. `now` is the clock that the results are filed by. `room` is for AnswerRoom.
  explicit LocalAnswerer(Results& results, GetStatus status = {}, int lists = 4,
                         std::function<Nanos()> now = WallClock, KeyedId keyed_id = {},
                         uint64_t room = UINT64_MAX)
      : results_(results),
        status_(std::move(status)),
        now_(std::move(now)),
        keyed_id_(std::move(keyed_id)),
        lists_(lists),
        room_(room) {}

  // For verdicts and profiles that are asked for without one. Throws UsageError.
  void SetFront(const std::string& tiers);

  Page Ask(const Question& question) override;

 private:
  Page Answer(Question question);
  Page AnswerByOneName(Results& results, Bookmarks& bookmarks, Question question);
  Page AnswerFrom(Results& results, Bookmarks& bookmarks, const Question& question);

  Results& results_;
  GetStatus status_;
  std::function<Nanos()> now_;
  KeyedId keyed_id_;
  Semaphore lists_;
  AnswerRoom room_;
  Bookmarks bookmarks_;
  Bookmarks late_bookmarks_;
  RejoinedWindows rejoined_;
  NameChecker names_;
  std::string front_;
};

}  // namespace stitch
