// A stitcher's end of ResumePoint: the meta store has how far each follower has sent.
//
// A place has two keys. One moves with each step. The other follows once a minute, and is in the
// stitchers' registry, so that it outlives the store: a follower then repeats spans, and skips
// none.
#pragma once

#include "base/runtime/runtime.h"
#include "query/answers/question.h"
#include "trace/event/window.h"

namespace stitch {

// Answers the question "place", and passes on all others. It takes the numbers `errand` and `id`,
// and stores the window `next` if that is given. Otherwise it tells that follower's `next`, and the
// `earliest` of any follower with that errand. Either is null if there is none.
class Places : public Answerer {
 public:
  // Blocks, on any thread.
  using Store = std::function<std::optional<MetaStore::Outcome>(MetaStore::Transaction)>;

  Places(Answerer& others, Store store, std::function<Nanos()> now)
      : others_(others), store_(std::move(store)), now_(std::move(now)) {}

  Page Ask(const Question& question) override;

 private:
  MetaStore::Outcome Run(MetaStore::Transaction transaction);
  void Write(const std::string& name, Window next);

  Answerer& others_;
  const Store store_;
  const std::function<Nanos()> now_;
};

}  // namespace stitch
