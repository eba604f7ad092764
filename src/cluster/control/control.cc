#include "cluster/control/control.h"

#include <fmt/core.h>

#include <memory>

#include "base/core/compress.h"
#include "base/core/error.h"
#include "cluster/control/identity.h"

namespace stitch {
namespace {

constexpr uint32_t kStateFormat = 1;
constexpr const char* kAllPrefix = "stitch/control/";
constexpr const char* kStateKey = "stitch/control/state";
constexpr const char* kHeadPrefix = "stitch/control/head/";
constexpr const char* kStampKey = "stitch/control/head/stamp";
constexpr const char* kSealKey = "stitch/control/head/seal";
constexpr size_t kMaxStateBytes = 16 << 20;

// Heartbeats tell of changes sooner. The poll finds those of a node that died right after.
constexpr Nanos kPollInterval = 500 * kMillisecond;
constexpr Nanos kRememberInterval = kSecond;
constexpr int kMaxAttempts = 20;
// Longer than the pause of any part between two tries of a write.
constexpr Nanos kWriteRetried = 5 * kSecond;

std::string DepartureKey(StreamId stream) { return fmt::format("stitch/departed/{:016x}", stream); }

MetaStore::Entry EntryOf(const MetaStore::Outcome& outcome, std::string_view key) {
  const auto at = std::ranges::find(outcome.entries, key, &MetaStore::Entry::key);
  return at == outcome.entries.end() ? MetaStore::Entry{} : *at;
}

pb::ControlState ParseState(const std::string& value) {
  pb::ControlState state;
  if (value.empty()) return state;
  std::string bytes;
  Decompress(value, kMaxStateBytes, bytes);
  if (!state.ParseFromString(bytes) || state.format() != kStateFormat) {
    throw Error("its state has format {}, and this program reads format {}", state.format(),
                kStateFormat);
  }
  return state;
}

// etcd 3.4.20 to 3.4.41 can answer a read from the past when a member was paused. A write goes
// through its log, and cannot be answered so. This one is always refused: no key has revision 1.
MetaStore::Transaction LoggedRead() {
  return {.conditions = {{kStampKey, 1}}, .writes = {{kStampKey, ""}}};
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
  if (silence() >= kPollInterval / 2) Sync();
  loop_.After(kPollInterval, [this] { Poll(); });
}

void Control::Remember() {
  loop_.After(kRememberInterval, [this] { Remember(); });
  SaveSeen();
}

void Control::SaveSeen() {
  if (remembering_ || seen_.meta_revision() == remembered_revision_) return;
  remembering_ = true;
  auto saved = std::make_shared<int64_t>(seen_.meta_revision());
  loop_.Offload(
      Loop::Pool::kDisk,
      [this, saved, identity = seen_] {
        try {
          SaveIdentity(disk_, identity);
        } catch (const Error&) {
          *saved = 0;  // A full disk must not end the node.
        }
      },
      [this, saved] {
        remembering_ = false;
        remembered_revision_ = *saved;
      });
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
  Exchange({}, false, [this, waiting = std::exchange(syncs_, {})](Result result) {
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
  Edit edit{state_};
  if (!updates_.front().change(edit)) return loop_.Post([finish] { finish(Result::kApplied); });
  edit.state.set_format(kStateFormat);
  edit.state.set_version(state_.version() + 1);
  MetaStore::Transaction transaction = Unchanged();
  transaction.writes = {{kStateKey, Compress(edit.state.SerializeAsString())},
                        {kStampKey, std::to_string(edit.state.version())}};
  for (const auto& [stream, departure] : edit.departures) {
    transaction.writes.push_back({DepartureKey(stream), departure.SerializeAsString()});
  }
  Exchange(std::move(transaction), true, finish);
}

void Control::MoveSeal(pb::Seal next, uint64_t epoch, uint64_t roster_revision, Done done) {
  const bool undercut = std::ranges::any_of(state_.roster(), [&](const pb::Tenure& tenure) {
    return tenure.id() > roster_revision && tenure.first_window() < next.read_before();
  });
  if (undercut || next.number() != seal_.number() + 1 || epoch != state_.epoch()) {
    return loop_.Post([done] { done(false); });
  }
  MetaStore::Transaction transaction = Unchanged();
  transaction.writes = {{kSealKey, next.SerializeAsString()}};
  Exchange(std::move(transaction), false, [=, this](Result result) {
    if (result == Result::kRefused) return MoveSeal(next, epoch, roster_revision, done);
    done(result == Result::kApplied);
  });
}

void Control::ReadDepartures(const std::vector<StreamId>& streams,
                             std::function<void(std::optional<Departures>)> done) {
  if (streams.empty()) return done(Departures{});
  const auto middle = streams.begin() + std::min(streams.size(), kMaxDeparturesAtOnce);
  const std::vector<StreamId> first(streams.begin(), middle);
  const std::vector<StreamId> rest(middle, streams.end());
  MetaStore::Transaction transaction;
  for (const StreamId stream : first) transaction.reads.push_back(DepartureKey(stream));
  meta_.Run(std::move(transaction), [=, this](std::optional<MetaStore::Outcome> outcome) {
    if (!outcome) return done(std::nullopt);
    ReadDepartures(rest, [=](std::optional<Departures> found) {
      for (const StreamId stream : first) {
        const MetaStore::Entry entry = EntryOf(*outcome, DepartureKey(stream));
        if (found && entry.revision != 0) (*found)[stream].ParseFromString(entry.value);
      }
      done(std::move(found));
    });
  });
}

void Control::Exchange(MetaStore::Transaction transaction, bool read_state,
                       std::function<void(Result)> done) {
  if (transaction.writes.empty() || answered_revision_ >= seen_.meta_revision()) {
    return Send(std::move(transaction), read_state, std::move(done));
  }
  // A peer has seen more. Only a store that has lost that would take our write, and would then be
  // at the revision that the peer saw, with other contents.
  Send({}, read_state,
       [=](Result read) { done(read == Result::kUnknown ? read : Result::kRefused); });
}

void Control::Send(MetaStore::Transaction transaction, bool read_state,
                   std::function<void(Result)> done) {
  if (stopped_) return;
  transaction.reads = {read_state ? kAllPrefix : kHeadPrefix};
  const bool logged = !transaction.writes.empty();
  // An answer may be older than one that overtook it, but not than what was seen before it began.
  meta_.Run(std::move(transaction), [this, done = std::move(done), logged, read_state,
                                     floor = seen_](std::optional<MetaStore::Outcome> outcome) {
    if (stopped_) return;
    if (!outcome && logged) {
      write_failed_at_ = loop_.Steady();
      if (!writes_fail_since_) writes_fail_since_ = write_failed_at_;
    }
    if (!outcome) return done(Result::kUnknown);
    if (!logged && outcome->revision < floor.meta_revision()) {
      return Send(LoggedRead(), read_state, done);
    }
    const Result result = outcome->applied ? Result::kApplied : Result::kRefused;
    bool adopted = false;
    try {
      adopted = Adopt(*outcome, floor);
    } catch (const Error& error) {
      return Stop(true, fmt::format("cannot use the meta store: {}", error.what()));
    }
    if (adopted) return done(result);
    Exchange({}, true, [=](Result read) { done(read == Result::kUnknown ? read : result); });
  });
}

bool Control::Adopt(const MetaStore::Outcome& outcome, const pb::Identity& floor) {
  RequireAtLeast("revision", outcome.revision, floor.meta_revision());
  const MetaStore::Entry stamp = EntryOf(outcome, kStampKey);
  const MetaStore::Entry seal_entry = EntryOf(outcome, kSealKey);
  pb::Seal seal;
  if (!seal.ParseFromString(seal_entry.value)) throw Error("its seal is damaged");
  RequireAtLeast("seal number", seal.number(), floor.seal_number());
  RequireAtLeast("state version", std::strtoull(stamp.value.c_str(), nullptr, 10),
                 floor.state_version());
  const bool reachable_before = silence() < kPatience;
  if (!reachable_before) present_since_ = loop_.Steady();
  answered_at_ = loop_.Steady();
  answered_revision_ = std::max(answered_revision_, outcome.revision);
  NoteRevision(outcome.revision);

  const bool new_state = stamp.revision > stamp_revision_;
  const bool new_seal = seal_entry.revision > seal_revision_;
  if (new_state || new_seal || !reachable_before) writes_fail_since_.reset();
  if (new_state) {
    const MetaStore::Entry entry = EntryOf(outcome, kStateKey);
    if (entry.revision == 0) return false;
    pb::ControlState state = ParseState(entry.value);
    if (seen_.cluster() != 0 && seen_.cluster() != state.cluster()) {
      throw Error("it belongs to another cluster than this data folder does");
    }
    state_ = std::move(state);
    stamp_revision_ = stamp.revision;
    const bool first_contact = seen_.cluster() == 0;
    seen_.set_cluster(state_.cluster());
    seen_.set_state_version(state_.version());
    if (first_contact) SaveSeen();  // Or the folder could hold data and not yet know whose.
    IndexRoster();
  }
  if (new_seal) {
    seal_ = std::move(seal);
    seal_revision_ = seal_entry.revision;
    seen_.set_seal_number(seal_.number());
  }
  if (new_state) std::ranges::for_each(on_state_, &Task::operator());
  if (new_seal) std::ranges::for_each(on_seal_, &Task::operator());
  return true;
}

bool Control::refuses_writes() const {
  return reachable() && writes_fail_since_ && write_failed_at_ - *writes_fail_since_ >= kPatience &&
         loop_.Steady() - write_failed_at_ < kWriteRetried;
}

void Control::IndexRoster() {
  by_stream_.clear();
  first_window_ = kEndOfTime;
  for (const pb::Tenure& tenure : state_.roster()) {
    by_stream_[tenure.stream()] = &tenure;
    first_window_ = std::min(first_window_, tenure.first_window());
  }
}

const pb::Tenure* Control::TenureOf(StreamId stream) const {
  const auto at = by_stream_.find(stream);
  return at == by_stream_.end() ? nullptr : at->second;
}

}  // namespace stitch
