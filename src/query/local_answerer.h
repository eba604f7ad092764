#pragma once

#include <functional>

#include "query/bookmarks.h"
#include "query/question.h"
#include "query/results.h"

namespace stitch {

namespace pb {
class ClusterStatus;
}

// Answers from results that are at hand. Any thread may ask.
class LocalAnswerer : public Answerer {
 public:
  using GetStatus = std::function<pb::ClusterStatus()>;

  // Recordings have no status.
  explicit LocalAnswerer(Results& results, GetStatus status = {})
      : results_(results), status_(std::move(status)) {}

  Page Ask(const Question& question) override;

 private:
  Results& results_;
  GetStatus status_;
  Bookmarks bookmarks_;
};

}  // namespace stitch
