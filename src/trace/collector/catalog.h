// What the ids in a stream stand for, and which of them a reader has been told.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <string>
#include <utility>
#include <vector>

#include "trace/collector/bpf/records.h"
#include "trace/collector/firewalls.h"
#include "trace/collector/gate.h"
#include "trace/collector/lock_namer.h"
#include "trace/collector/object_names.h"
#include "trace/collector/thread_names.h"
#include "trace/collector/tiers.h"
#include "trace/collector/unit_names.h"
#include "trace/event/batch.h"

namespace stitch {

// A cache: the kernel defines an id again in each epoch in which it is used.
class Catalog {
 public:
  // `salt` is the same for all collectors on a machine, and differs between machines.
  Catalog(TierRules tiers, uint64_t salt, Firewalls firewalls = {}, Gate gate = {})
      : tiers_(std::move(tiers)),
        salt_(salt),
        firewalls_(std::move(firewalls)),
        gate_(gate),
        object_names_(gate.names_routes()) {}

  void UseSecret(const std::string& secret) { object_names_.UseSecret(secret); }

  const TierRules& tiers() const { return tiers_; }

  void Define(const cgroups_record& record);
  void Define(const thread_record& record);
  void Define(const object_record& record);
  // For ids that user space gives. They too are dropped unless defined again every second or so.
  void Define(ThreadInfo info);
  void Define(ObjectInfo info);
  // Null if there is none. Valid until the next definition or epoch.
  const ThreadInfo* FindThread(Id id) const;
  // Whose code vouches for the words that the thread reads or writes.
  CodeWords::Asker AskerOf(Id thread) const;
  const ObjectInfo* FindObject(Id id) const;
  // An object's definition is kept, however old, while its holds add up to more than 0.
  void Hold(Id object, int change);
  uint32_t epoch() const { return epoch_; }
  void Label(Id object, std::string label);
  // These two label a futex as LockNamer says.
  bool NoteWait(Id futex, uint32_t caller);
  void DescribeCaller(Id futex, uint32_t caller, std::string text);

  // Adds to `batch` the definitions that `event` needs. Clears an owner's tid that is none.
  void Introduce(Event& event, Batch& batch);

  // If false, that would do nothing.
  bool NeedsIntroduction(const Event& event) const {
    return Untold(event.thread) | Untold(event.object) |
           (event.op == Op::kFutexWait ? event.position : 0) |
           Untold(event.type == Type::kNote || event.type == Type::kQueue ? event.position : 0);
  }

  // Adds up to `most` of those that changed after the reader was told.
  void AddChanges(size_t most, Batch& batch);

  // The reader may have missed any definition.
  void ForgetWhatWasSent();
  // The same for one that may begin with the last few seconds. Their connections count as changes,
  // since some have closed and will not be introduced again.
  void TellAgain();

  // Drops what the kernel did not define in the last few epochs. Events that were stamped before
  // the previous call must have been introduced.
  void NextEpoch();

  // How many definitions came since then.
  size_t fresh() const { return fresh_; }
  // Whether some threads would get clearer names than at the last call, if they were defined again.
  bool TakeNewsOfNames() { return thread_names_.TakeNews(); }

 private:
  template <typename Info>
  struct Entry {
    Info info;
    uint32_t epoch = 0;  // In which the kernel last defined it.
    uint32_t era = 0;    // In which the reader was last told.
    bool on_ruled_port = false;
    int holds = 0;
  };
  // What is known of a process or a lock beyond its kernel definition. It is kept for longer.
  template <typename Value>
  struct Note {
    Value value;
    uint32_t epoch = 0;
  };

  struct Cgroups {
    std::vector<std::string> paths;
    Unit unit;
  };

  template <typename Info>
  void Store(Entry<Info>& entry, Info info);
  template <typename Info>
  void Tell(Entry<Info>& entry, std::vector<Info>& definitions);
  // Not 0 if the reader may not know it. Ids come in no pattern, so this takes no branch.
  Id Untold(Id id) const { return told_[id % told_.size()] ^ id; }
  void IntroduceThread(Id id, Batch& batch);
  void IntroduceObject(Id id, Batch& batch);
  Id FounderOf(const thread_record& record);
  void NoteServing(Id thread, uint16_t port);

  TierRules tiers_;
  uint64_t salt_;
  Firewalls firewalls_;
  Gate gate_;
  ObjectNames object_names_;
  ThreadNames thread_names_;
  absl::flat_hash_map<Id, Entry<ThreadInfo>> threads_;
  absl::flat_hash_map<Id, Entry<ObjectInfo>> objects_;
  absl::flat_hash_map<Id, Note<ProcessFacts>> processes_;
  // By thread_record::program_file: its name in the last process that had it open.
  absl::flat_hash_map<uint64_t, Note<std::string>> programs_;
  // The process that each one was forked from with its code, by its id and by its program_file. The
  // kernel reuses the latter for other scripts.
  absl::flat_hash_map<Id, Note<Id>> founders_;
  absl::flat_hash_map<uint64_t, Note<Id>> founders_by_file_;
  absl::flat_hash_map<Id, Note<std::string>> labels_;
  absl::flat_hash_map<Id, Note<LockNamer>> lock_names_;
  absl::flat_hash_map<Id, Note<Cgroups>> cgroups_;
  UnitNames unit_names_;
  // From a process and a tid in its own PID namespace, to that in ours.
  absl::flat_hash_map<std::pair<Id, uint32_t>, Note<uint32_t>> tids_;
  std::array<Id, 1 << 13> told_{};  // Some that need no look at the tables. The first is 0.
  std::vector<Id> changed_;
  uint32_t epoch_ = 0;
  uint32_t era_ = 1;  // A stretch of the stream in which a definition is sent once.
  size_t fresh_ = 0;
};

}  // namespace stitch
