// The log follows each incident from the first search that shows it, and stores it once it has
// ended and its windows are stored. From then on it reads the same, whatever a later release would
// make of it, and though its graphs expire or its summaries are thinned. docs/design/incidents.md
// has the design, and docs/formats/replication.md the keys.
#pragma once

#include <atomic>
#include <functional>
#include <map>
#include <memory>
#include <mutex>

#include "base/runtime/runtime.h"
#include "cluster/results/query/known_incidents.h"
#include "query/answers/question.h"
#include "query/answers/results.h"

namespace stitch::results {

// Every stitcher has a copy in memory and on its disk, so no answer waits for etcd or goes with it.
// Any thread may ask.
class IncidentLog : public Answerer {
 public:
  // Blocks. Nothing means an unknown outcome.
  using Transact = std::function<std::optional<MetaStore::Outcome>(MetaStore::Transaction)>;

  // Beyond this the oldest are forgotten, and are worked out when asked for.
  static constexpr size_t kMostBytes = 2 << 20;

  // `fresh` answers from `results`. A time for which it twice throws FatalQuestion is passed over,
  // and named in lists. It is searched again by a stitcher with another `build`. A time whose
  // results cannot be read is passed over too, and is tried again until they can.
  IncidentLog(Answerer& fresh, Results& results, Transact transact, Disk& disk,
              std::function<Nanos()> now, uint64_t build);

  Page Ask(const Question& question) override;

  // Learns what others have stored, and stores what is due next. Returns whether more may be due.
  // Only one thread may call it.
  bool StoreSome();

 private:
  struct Log {
    bool operator==(const Log&) const = default;
    void Put(const std::string& key, std::string value);
    // Of the records, only those that ended at `from` or later.
    KnownIncidents Incidents(Window from) const;

    // When it was first stored. One that was begun anew gives way to an older one that turns up.
    Nanos begun = 0;
    // All that had ended by then are stored, except in the times that were passed over.
    Window before = 0;
    std::map<std::string, std::string> records;     // By key, the oldest first.
    std::map<std::string, std::string> open;        // Likewise: those that may still be revised.
    std::map<std::string, std::string> unsearched;  // Likewise: the times that were passed over.
  };

  std::shared_ptr<const Log> Known();
  MetaStore::Outcome Run(MetaStore::Transaction transaction);
  // False if etcd lacked something, which other stitchers may have more of.
  bool Learn();
  void LearnOnce();
  bool Extend();
  bool SearchAgain(const Extent& extent);
  // Publishes the outcome for the first of `ends`. Returns false if another stitcher was first, or
  // if there was nothing to publish.
  bool Search(WindowRange ends, const Extent& extent);
  // Shortens or lengthens `ends` to the time that the outcome is for.
  IncidentSearch SearchFirstOf(WindowRange& ends, const Extent& extent);
  Log With(IncidentSearch search, WindowRange ends, const Extent& extent);
  void Save();
  bool Publish(Log next);
  IncidentRecord Find(const ListedIncident& id);
  Page List(const Question& question, const Log& log);
  Page Open(const Question& question, const Log& log);
  Page WhyOfNow(const Question& question, const Log& log);

  Answerer& fresh_;
  Results& results_;
  Transact transact_;
  Disk& disk_;
  std::function<Nanos()> now_;
  const uint64_t build_;
  // Fatal searches halve the step until it is the shortest, and are then counted.
  Window longest_step_;
  int fatal_searches_ = 0;
  Window retried_before_ = 0;         // Times that could not be read are tried again in turn.
  std::atomic<bool> learnt_ = false;  // Until then any thread may learn, under the next.
  std::mutex learning_;
  std::mutex mutex_;
  std::shared_ptr<const Log> known_ = std::make_shared<Log>();
  std::shared_ptr<const Log> saved_ = known_;
  Log shared_;  // As etcd had it, when its mark had this revision.
  int64_t revision_ = 0;
};

}  // namespace stitch::results
