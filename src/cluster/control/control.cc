#include "cluster/control/control.h"

#include <fmt/core.h>

#include <memory>

#include "base/core/error.h"
#include "cluster/control/identity.h"
#include "cluster/control/recovery.h"
#include "cluster/control/seal_pages.h"

namespace stitch {
namespace {

constexpr const char* kHeadPrefix = "stitch/control/head/";
constexpr const char* kStampKey = "stitch/control/head/stamp";

// Heartbeats tell of changes sooner. The poll finds those of a node that died right after. It is
// a little longer than a window, so that the reads of the seals make it needless.
constexpr Nanos kPollInterval = 550 * kMillisecond;
constexpr Nanos kRememberInterval = kSecond;
// A slow disk must not make the meta store seem away.
constexpr Nanos kSavePatience = 500 * kMillisecond;
constexpr int kMaxAttempts = 20;
constexpr uint64_t kMostChangesRead = 32;
constexpr size_t kChangesRecalled = 8;
// Of a seal. Further pages that it no longer needs are deleted with the next.
constexpr size_t kMostWrites = 64;
// Longer than the pause of any part between two tries of a write.
constexpr Nanos kWriteRetried = 5 * kSecond;

MetaStore::Entry EntryOf(const MetaStore::Outcome& outcome, std::string_view key) {
  const auto at = std::ranges::find(outcome.entries, key, &MetaStore::Entry::key);
  return at == outcome.entries.end() ? MetaStore::Entry{} : *at;
}

uint64_t VersionOf(const MetaStore::Outcome& outcome) {
  return std::strtoull(EntryOf(outcome, kStampKey).value.c_str(), nullptr, 10);
}

// etcd 3.4.20 to 3.4.41 can answer a read from the past when a member was paused. A write goes
// through its log, and cannot be answered so. This one is always refused: no key has revision 1.
MetaStore::Transaction LoggedRead() {
  return {.conditions = {{kStampKey, 1}}, .writes = {{kStampKey, ""}}};
}

pb::Seal SealOf(const MetaStore::Outcome& outcome) {
  pb::Seal seal;
  if (!seal.ParseFromString(EntryOf(outcome, kSealKey).value)) throw Error("its seal is damaged");
  return seal;
}

void RequireAtLeast(const char* what, uint64_t found, uint64_t seen) {
  if (found >= seen) return;
  throw Error(
      "it has gone back: its {} is {}, after {} was seen. It was restored from an old copy or lost "
      "its data, and going on could change final results",
      what, found, seen);
}

}  // namespace

Control::Control(Loop& loop, Disk& disk, MetaStore& meta, const NodeOptions& options)
    : loop_(loop), disk_(disk), meta_(meta), options_(options) {}

void Control::Start(const pb::Identity& identity) {
  seen_ = identity;
  Poll();
  Remember();
}

void Control::Stop(bool failed, const std::string& message) {
  if (!std::exchange(stopped_, true)) options_.on_stop(failed, message);
}

void Control::Poll() {
  const Nanos left = kPollInterval - silence();
  if (left <= 0 || answered_at_ == 0) Sync();
  loop_.After(left > 0 ? left : kPollInterval, [this] { Poll(); });
}

void Control::Remember() {
  loop_.OnNext(kRememberInterval, [this] { Remember(); });
  SaveSeen();
}

void Control::SaveSeen() {
  if (stopped_ || saving_since_) return;
  if (await_save_.empty() && seen_.meta_revision() == remembered_revision_) return;
  saving_since_ = loop_.Steady();
  auto saved = std::make_shared<int64_t>(seen_.meta_revision());
  loop_.Offload(
      kDiskJob,
      [this, saved, identity = seen_] {
        try {
          identity_bytes_ = SaveIdentity(disk_, identity, std::exchange(identity_bytes_, 0));
        } catch (const Error&) {
          *saved = 0;  // A full disk must not end the node.
        }
      },
      [this, saved, waiting = std::exchange(await_save_, {})] {
        saving_since_.reset();
        remembered_revision_ = *saved;
        if (!await_save_.empty()) SaveSeen();
        std::ranges::for_each(waiting, &Task::operator());
      });
}

void Control::RememberSeal(const MetaStore::Outcome& outcome, Task then) {
  const MetaStore::Entry entry = EntryOf(outcome, kSealKey);
  pb::Seal seal;
  // Under another stamp it may be another cluster's. Follow finds out, and saves it just after.
  if (entry.revision <= seal_revision_ || !seal.ParseFromString(entry.value) ||
      seal.sealed_before() == seal_.sealed_before() ||
      EntryOf(outcome, kStampKey).revision != stamp_revision_) {
    return then();
  }
  seen_.set_seal_number(std::max(seen_.seal_number(), seal.number()));
  NoteRevision(entry.revision);
  const Nanos busy_for = loop_.Steady() - saving_since_.value_or(loop_.Steady());
  if (busy_for >= kSavePatience) return then();
  const Task once = [left = std::make_shared<Task>(std::move(then))] {
    if (*left) std::exchange(*left, nullptr)();
  };
  await_save_.push_back(once);
  loop_.After(kSavePatience - busy_for, once);
  SaveSeen();
}

void Control::NoteRevision(int64_t revision) {
  seen_.set_meta_revision(std::max(seen_.meta_revision(), revision));
}

void Control::Sync(Done done) {
  syncs_.push_back(std::move(done));
  RunSync();
}

void Control::RunSync() {
  if (syncs_.empty() || std::exchange(syncing_, true)) return;
  Exchange({}, 1, [this, waiting = std::exchange(syncs_, {})](Result result) {
    for (const Done& done : waiting) done(result != Result::kUnknown);
    syncing_ = false;
    RunSync();
  });
}

MetaStore::Transaction Control::Unchanged() const {
  return {.conditions = {{kStampKey, stamp_revision_}, {kSealKey, seal_revision_}}};
}

void Control::Update(Change change, Done done) {
  updates_.push_back({std::move(change), std::move(done)});
  if (updates_.size() == 1) RunUpdate();
}

void Control::RunUpdate() {
  const auto finish = [this](Result result) {
    if (result != Result::kRefused || ++updates_.front().attempts == kMaxAttempts) {
      updates_.front().done(result == Result::kApplied);
      updates_.pop_front();
    }
    if (!updates_.empty()) RunUpdate();
  };
  Edit edit{state()};
  if (!updates_.front().change(edit)) return loop_.Post([finish] { finish(Result::kApplied); });
  MetaStore::Transaction transaction = Unchanged();
  transaction.writes = std::move(edit.departures);
  transaction.writes.push_back({kStampKey, std::to_string(state().version() + 1)});
  log_.Store(std::move(edit.state), transaction.writes);
  Exchange(std::move(transaction), 1, finish);
}

void Control::MoveSeal(pb::Seal next, uint64_t epoch, uint64_t roster_revision, Done done) {
  const bool undercut = std::ranges::any_of(state().roster(), [&](const pb::Tenure& tenure) {
    return tenure.id() > roster_revision && tenure.first_window() < next.read_before();
  });
  if (undercut || next.number() != seal_.number() + 1 || epoch != state().epoch() || doubt() != 0) {
    return loop_.Post([done] { done(false); });
  }
  MetaStore::Transaction transaction = Unchanged();
  transaction.conditions.push_back({kRecoveredKey, recovered_at_});
  std::set<std::string> unused = seal_pages_;
  for (auto& [key, value] : SplitSeal(next)) {
    if (unused.erase(key) == 0) transaction.writes.push_back({key, std::move(value)});
  }
  for (const std::string& key : unused) {
    if (transaction.writes.size() < kMostWrites) transaction.writes.push_back({key, std::nullopt});
  }
  if (recovered_at_ != 0) transaction.writes.push_back({kRecoveredKey, std::nullopt});
  Exchange(std::move(transaction), 1, [=, this](Result result) {
    if (result == Result::kRefused) return MoveSeal(next, epoch, roster_revision, done);
    done(result == Result::kApplied);
  });
}

void Control::Exchange(MetaStore::Transaction transaction, uint64_t changes,
                       std::function<void(Result)> done) {
  if (transaction.writes.empty() || answered_revision_ >= seen_.meta_revision()) {
    return Send(std::move(transaction), changes, std::move(done));
  }
  // A peer has seen more. Only a store that has lost that would take our write, and would then be
  // at the revision that the peer saw, with other contents.
  Send({}, changes, [=](Result read) { done(read == Result::kUnknown ? read : Result::kRefused); });
}

void Control::Send(MetaStore::Transaction transaction, uint64_t changes,
                   std::function<void(Result)> done) {
  if (stopped_) return;
  const uint64_t from = state().version() + 1;
  const bool whole = changes == kEverything;
  transaction.reads = {whole ? std::string(kControlPrefix) : kHeadPrefix};
  for (uint64_t i = 0; !whole && i < changes; ++i) {
    transaction.reads.push_back(StateLog::ChangeKey(from + i));
  }
  const bool logged = !transaction.writes.empty();
  // An answer may be older than one that overtook it, but not than what was seen before it began.
  const auto take = [=, this, floor = seen_](const MetaStore::Outcome& outcome) {
    if (stopped_) return;
    if (!logged && outcome.revision < floor.meta_revision()) {
      return Send(LoggedRead(), changes, done);
    }
    const Result result = outcome.applied ? Result::kApplied : Result::kRefused;
    bool adopted = false;
    try {
      adopted = Adopt(outcome, floor, whole);
    } catch (const Error& error) {
      IndexRoster();
      return Stop(true, fmt::format("cannot use the meta store: {}", error.what()));
    }
    if (adopted) return done(result);
    const uint64_t behind = VersionOf(outcome) - state().version();
    const bool listed = from > 1 && EntryOf(outcome, StateLog::ChangeKey(from)).revision != 0;
    const bool near = listed && changes < behind && behind <= kMostChangesRead;
    Exchange({}, near ? 2 * behind : kEverything,
             [=](Result read) { done(read == Result::kUnknown ? read : result); });
  };
  meta_.Run(std::move(transaction), [=, this](std::optional<MetaStore::Outcome> outcome) {
    if (stopped_) return;
    if (outcome) {
      // The mark of a recovery must not pass for a write that was lost in it.
      if (!outcome->entries.empty()) {
        outcome->revision -= EntryOf(*outcome, kRecoveredKey).revision == outcome->revision;
      }
      return RememberSeal(*outcome, std::bind_front(take, *outcome));
    }
    if (logged) {
      write_failed_at_ = loop_.Steady();
      if (!writes_fail_since_) writes_fail_since_ = write_failed_at_;
    }
    done(Result::kUnknown);
  });
}

bool Control::Adopt(const MetaStore::Outcome& outcome, const pb::Identity& floor, bool whole) {
  RequireAtLeast("revision", outcome.revision, floor.meta_revision());
  RequireAtLeast("seal number", SealOf(outcome).number(), floor.seal_number());
  RequireAtLeast("state version", VersionOf(outcome), floor.state_version());
  const bool reachable_before = silence() < kPatience;
  if (!reachable_before) {
    present_since_ = loop_.Steady();
    writes_fail_since_.reset();
  }
  answered_at_ = loop_.Steady();
  recovered_at_ = EntryOf(outcome, kRecoveredKey).revision;
  answered_revision_ = std::max(answered_revision_, outcome.revision);
  return Follow(outcome, whole);
}

bool Control::Follow(const MetaStore::Outcome& outcome, bool whole) {
  const MetaStore::Entry stamp = EntryOf(outcome, kStampKey);
  const MetaStore::Entry seal_entry = EntryOf(outcome, kSealKey);
  const bool new_state = stamp.revision > stamp_revision_;
  const bool new_seal = seal_entry.revision > seal_revision_;
  if ((stamp.revision <=> stamp_revision_) != (VersionOf(outcome) <=> state().version())) {
    throw Error("it has gone back and on again, or is another cluster's");
  }
  if (new_state || new_seal) writes_fail_since_.reset();
  bool save = false;
  if (new_state) {
    if (!log_.Catch(outcome.entries, VersionOf(outcome), whole)) return false;
    if (state().format() > options_.format) {
      options_.on_misconfigured();
      throw Error("the cluster has gone on to format {}, and this program knows only format {}",
                  state().format(), options_.format);
    }
    if (seen_.cluster() != 0 && seen_.cluster() != state().cluster()) {
      throw Error("it belongs to another cluster than this data folder does");
    }
    stamp_revision_ = stamp.revision;
    save = seen_.cluster() == 0;  // Or the folder could hold data and not yet know whose.
    seen_.set_cluster(state().cluster());
    seen_.set_state_version(state().version());
    IndexRoster();
    const std::string oldest = StateLog::ChangeKey(0);
    const std::string newest = StateLog::ChangeKey(state().version());
    for (const MetaStore::Entry& entry : outcome.entries) {
      if (entry.key >= oldest && entry.key <= newest) recent_changes_[entry.key] = entry.value;
    }
    while (recent_changes_.size() > kChangesRecalled)
      recent_changes_.erase(recent_changes_.begin());
  }
  if (new_seal) {
    seal_ = JoinSeal(SealOf(outcome), outcome.entries);
    seal_pages_.clear();
    for (const MetaStore::Entry& entry : outcome.entries) {
      if (entry.key.starts_with(kSealPagePrefix)) seal_pages_.insert(entry.key);
    }
    seal_revision_ = seal_entry.revision;
    save |= seal_.number() > seen_.seal_number();
    seen_.set_seal_number(std::max(seen_.seal_number(), seal_.number()));
  }
  // Only now is the store known to be this cluster's.
  NoteRevision(outcome.revision);
  if (save) {
    await_save_.emplace_back([] {});
    SaveSeen();
  }
  if (new_state) std::ranges::for_each(on_state_, &Task::operator());
  if (new_seal) std::ranges::for_each(on_seal_, &Task::operator());
  return true;
}

pb::RecallReply Control::Recall(uint64_t after_version) const {
  pb::RecallReply reply;
  const auto add = [&](const std::string& key, const std::string& value, int64_t revision) {
    pb::RecallReply::Entry& entry = *reply.add_entries();
    entry.set_key(key);
    entry.set_value(value);
    entry.set_revision(revision);
  };
  add(kStampKey, std::to_string(state().version()), stamp_revision_);
  for (const auto& [key, value] : SplitSeal(seal_)) add(key, value, seal_revision_);
  for (auto at = recent_changes_.upper_bound(StateLog::ChangeKey(after_version));
       at != recent_changes_.end(); ++at) {
    add(at->first, at->second, 0);
  }
  return reply;
}

void Control::Learn(const pb::RecallReply& recalled) {
  MetaStore::Outcome outcome;
  for (const pb::RecallReply::Entry& entry : recalled.entries()) {
    outcome.entries.push_back({entry.key(), entry.value(), entry.revision()});
    NoteRevision(entry.revision());
  }
  try {
    if (!stopped_ && VersionOf(outcome) > state().version()) Follow(outcome, false);
  } catch (const Error& error) {
    IndexRoster();
    Stop(true, fmt::format("cannot use the meta store: {}", error.what()));
  }
}

bool Control::refuses_writes() const {
  return reachable() && writes_fail_since_ && write_failed_at_ - *writes_fail_since_ >= kPatience &&
         loop_.Steady() - write_failed_at_ < kWriteRetried;
}

void Control::IndexRoster() {
  by_stream_.clear();
  by_stream_.reserve(state().roster_size());
  first_window_ = kEndOfTime;
  for (const pb::Tenure& tenure : state().roster()) {
    by_stream_[tenure.stream()] = &tenure;
    first_window_ = std::min(first_window_, tenure.first_window());
  }
}

const pb::Tenure* Control::TenureOf(StreamId stream) const {
  const auto at = by_stream_.find(stream);
  return at == by_stream_.end() ? nullptr : at->second;
}

}  // namespace stitch
