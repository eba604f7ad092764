// An incident is stored once it has ended and its windows are stored. From then on it reads the
// same, whatever a later release would make of it, and though its graphs expire or its summaries
// are thinned. docs/formats/results.md has the keys.
#pragma once

#include <functional>
#include <map>
#include <memory>
#include <mutex>

#include "base/runtime/runtime.h"
#include "query/answers/question.h"
#include "query/answers/results.h"

namespace stitch::results {

// Every stitcher has a copy in memory, so no answer waits for etcd. Any thread may ask.
class IncidentLog : public Answerer {
 public:
  // Blocks. Nothing means an unknown outcome.
  using Transact = std::function<std::optional<MetaStore::Outcome>(MetaStore::Transaction)>;

  // Beyond this the oldest are forgotten, and are worked out when asked for.
  static constexpr size_t kMostBytes = 2 << 20;

  // `fresh` answers from `results`.
  IncidentLog(Answerer& fresh, Results& results, Transact transact, std::function<Nanos()> now);

  Page Ask(const Question& question) override;

  // Learns what others have stored, and stores what is due next. Returns whether more is due. Only
  // one thread may call it.
  bool StoreSome();

 private:
  struct Log {
    Window before = 0;                           // All that had ended by then are stored.
    std::map<std::string, std::string> records;  // By key, the oldest first.
  };

  std::shared_ptr<const Log> Known();
  MetaStore::Outcome Run(MetaStore::Transaction transaction);
  void Learn();
  bool Publish(Log next);
  std::optional<Log> With(WindowRange ends, const Extent& extent);
  Page List(const Question& question, const Log& log);
  std::optional<Page> Open(const std::string& id, const Log& log);

  Answerer& fresh_;
  Results& results_;
  Transact transact_;
  std::function<Nanos()> now_;
  std::mutex mutex_;
  std::shared_ptr<const Log> known_ = std::make_shared<Log>();
  Log shared_;  // As etcd had it, when its mark had this revision.
  int64_t revision_ = 0;
};

}  // namespace stitch::results
