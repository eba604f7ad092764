#include "cluster/control/control.h"

#include <fmt/core.h>

#include <memory>

#include "base/core/error.h"
#include "base/core/log.h"
#include "cluster/control/gaps.h"
#include "cluster/control/identity.h"
#include "cluster/control/restores.h"
#include "cluster/control/seal_pages.h"

namespace stitch {
namespace {

constexpr const char* kHeadPrefix = "stitch/control/head/";
// Only in the history: the number of the latest seal that the node has shown.
constexpr const char* kShownKey = "shown";
constexpr std::string_view kClaim = "being rebuilt by ";

// Heartbeats tell of changes sooner. The poll finds those of a node that died right after. It is
// a little longer than a window, so that the reads of the seals make it needless.
constexpr Nanos kPollInterval = 550 * kMillisecond;
constexpr Nanos kRememberInterval = kSecond;
constexpr int kMaxAttempts = 20;
constexpr uint64_t kMostChangesRead = 32;
constexpr size_t kChangesRecalled = 8;
// Of a seal. Further pages that it no longer needs are deleted with the next.
constexpr size_t kMostWrites = 64;
// Longer than the pause of any part between two tries of a write.
constexpr Nanos kWriteRetried = 5 * kSecond;

MetaStore::Entry EntryOf(const MetaStore::Outcome& outcome, std::string_view key) {
  return stitch::EntryOf(outcome.entries, key);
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

pb::SealMark MarkOf(const MetaStore::Outcome& outcome) {
  const pb::Seal seal = SealOf(outcome);
  pb::SealMark mark;
  mark.set_number(seal.number());
  mark.set_start(seal.start());
  mark.set_turn(std::max(seal.turn(), seal.number()));
  mark.set_state_version(seal.state_version());
  if (mark.turn() != 0) mark.set_hash(HashBytes(EntryOf(outcome, kSealKey).value));
  return mark;
}

uint64_t GenerationOf(int64_t revision) { return revision >> kRevisionBits; }

Error Stranger() { return Error("it belongs to another cluster than this data folder does"); }

// Whether a state that is read anew has all that a running node has acted on.
bool Continues(const pb::ControlState& found, bool rebuilt, const pb::ControlState& own) {
  const auto is_another = [&](const pb::Tenure& tenure) {
    const pb::Tenure* same = FindById(found.roster(), tenure.id());
    return same ? same->stream() != tenure.stream() : tenure.id() > found.roster_revision();
  };
  if (std::ranges::any_of(own.roster(), is_another)) return false;
  return (!rebuilt || found.rebuilt_from() >= own.version()) &&
         (own.starts().empty() || std::ranges::count(found.starts(), own.starts().rbegin()->id(),
                                                     &pb::ControlState::Start::id) > 0);
}

void AddGeneration(MetaStore::Outcome& outcome) {
  const int64_t base = std::atoll(EntryOf(outcome, kGenerationKey).value.c_str()) << kRevisionBits;
  outcome.revision += base;
  for (MetaStore::Entry& entry : outcome.entries) entry.revision += base;
}

}  // namespace

std::string ClaimOf(uint64_t cluster) { return fmt::format("{}{:016x}", kClaim, cluster); }

Control::Control(Loop& loop, Disk& disk, MetaStore& meta, const NodeOptions& options)
    : loop_(loop), disk_(disk), meta_(meta), options_(options) {}

void Control::Start(const pb::Identity& identity, const Entries& history) {
  seen_ = identity;
  if (const MetaStore::Outcome past{.entries = history}; VersionOf(past) != 0) {
    past_.emplace().Catch(history, VersionOf(past), true);
    registry_.Load(history);
    registry_.Apply(past_->just_registered());
    unshown_ = JoinSeal(SealOf(past), history);
    latest_ = MarkOf(past);
    shown_.ParseFromString(EntryOf(past, kShownKey).value);
    kept_ = shown_;
    seen_.set_state_version(VersionOf(past));
    seen_.set_seal_number(latest_.turn());
    seen_.set_meta_revision(std::ranges::max(history, {}, &MetaStore::Entry::revision).revision);
    generation_ = GenerationOf(seen_.meta_revision());
  }
  // It must not found a new cluster in an empty store.
  if (seen_.cluster() != 0 && seen_.state_version() == 0 && !options_.lone)
    seen_.set_state_version(1);
  Poll();
  Remember();
}

void Control::Stop(bool failed, const std::string& message) {
  if (!std::exchange(stopped_, true)) options_.on_stop(failed, message);
}

void Control::Poll() {
  const Nanos left = kPollInterval - silence();
  if (left <= 0 || answered_at_ == 0) Read([](bool) {});
  loop_.After(left > 0 ? left : kPollInterval, [this] { Poll(); });
}

void Control::Remember() {
  loop_.OnNext(kRememberInterval, [this] { Remember(); });
  if (stopped_ || state().version() == 0) return;
  // While seals follow each other, the next one's write takes that along.
  if (std::exchange(idle_at_, latest_.turn()) == latest_.turn()) NoteChanges({});
  SaveIdentity();
}

void Control::NoteChanges(Entries changed) {
  if (std::exchange(noted_shown_, shown_.turn()) != shown_.turn())
    changed.push_back({kShownKey, shown_.SerializeAsString()});
  if (!changed.empty() && !options_.lone) history_.Note(changed);
}

void Control::SaveIdentity() {
  if (saving_ || !std::exchange(unsaved_, false)) return;
  saving_ = true;
  pb::Identity identity = seen_;
  identity.clear_meta_revision();
  identity.clear_state_version();
  identity.clear_seal_number();
  const auto failed = std::make_shared<bool>();
  loop_.Offload(
      kDiskJob,
      [this, identity, failed] {
        try {
          stitch::SaveIdentity(disk_, identity);
        } catch (const Error&) {
          *failed = true;  // A full disk must not end the node.
        }
      },
      [this, failed] {
        saving_ = false;
        unsaved_ |= *failed;
      });
}

void Control::NoteClockLag(Nanos lag) {
  unsaved_ |= std::abs(lag - seen_.clock_lag()) > kSecond / 10;
  if (unsaved_) seen_.set_clock_lag(lag);
}

void Control::NoteRevision(int64_t revision) {
  seen_.set_meta_revision(std::max(seen_.meta_revision(), revision));
}

void Control::Sync(Done done) {
  Read([this, done = std::move(done)](bool ok) { Confirm(std::bind_front(done, ok)); });
}

void Control::Confirm(Task done) {
  if (past_ || ruins_ || shown_.hash() == latest_.hash()) return done();
  confirm_(std::move(done));
}

void Control::Read(Done done) {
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
  return {.conditions = {{kStampKey, InStore(stamp_revision_)},
                         {kSealKey, InStore(seal_revision_)},
                         {kGenerationKey, InStore(generation_revision_)}}};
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
  const bool changed = updates_.front().change(edit);
  const pb::ControlState& next = changed ? edit.state : state();
  const bool durable = changed && edit.durable && !options_.lone;
  const bool due =
      durable || !std::ranges::all_of(next.roster(), std::bind_front(&Control::IsKept, this));
  const bool seals = due && shown_.hash() == latest_.hash() && MayGoOn();
  // Or streams would stand still if the store went away before a second write.
  if (changed && due && !seals &&
      std::exchange(updates_.front().awaited, latest_.hash()) != latest_.hash())
    return loop_.Post([=, this] { Confirm([finish] { finish(Result::kRefused); }); });
  if (!changed && !seals) return loop_.Post([finish] { finish(Result::kApplied); });
  MetaStore::Transaction transaction = Unchanged();
  if (changed) {
    edit.state.set_registry_digest(registry_.DigestAfter(edit.registry));
    transaction.writes = std::move(edit.registry);
  }
  if (seals) AddSeal(latest_seal(), state().version() + changed, transaction);
  if (changed) {
    transaction.writes.push_back({kStampKey, std::to_string(state().version() + 1)});
    log_.Store(std::move(edit.state), transaction.writes);
  }
  Exchange(std::move(transaction), 1, [=, this, version = state().version() + 1](Result result) {
    if (durable && result == Result::kApplied) {
      Done& done = updates_.front().done;
      done = [=, this](bool) { Confirm([=, this] { done(shown_.state_version() >= version); }); };
    }
    if (seals && result == Result::kApplied) Confirm([] {});
    finish(result);
  });
}

void Control::Register(StateLog::Writes writes, bool durable, Done done) {
  registrations_.push_back({std::move(writes), durable, std::move(done)});
  RunRegistrations();
}

void Control::RunRegistrations() {
  if (registrations_.empty() || std::exchange(registering_, true)) return;
  std::map<std::string, std::optional<std::string>> writes;
  std::vector<Done> waiting;
  bool durable = false;
  do {
    Registration& first = registrations_.front();
    for (auto& [key, value] : first.writes) writes[key] = std::move(value);
    durable |= first.durable;
    waiting.push_back(std::move(first.done));
    registrations_.pop_front();
  } while (!registrations_.empty() &&
           writes.size() + registrations_.front().writes.size() <= Registry::kMostWrites);
  const auto change = [=, this](Edit& edit) {
    for (const auto& [key, value] : writes) {
      if (registry_.WouldChange({key, value})) edit.registry.push_back({key, value});
    }
    edit.durable = durable;
    return !edit.registry.empty();
  };
  Update(change, [=, this](bool ok) {
    for (const Done& done : waiting) done(ok);
    registering_ = false;
    RunRegistrations();
  });
}

void Control::AddSeal(pb::Seal seal, uint64_t version, MetaStore::Transaction& transaction) const {
  seal.set_turn(latest_.turn() + 1);
  seal.set_state_version(version);
  seal.set_nonce(Mix(self(), loop_.Steady()));
  seal.set_start(state().starts().empty() ? 1 : state().starts().rbegin()->id());
  // A write for the state's sake alone leaves the pages that the next seal has written ahead.
  const bool tidies = seal.number() != latest_.number();
  std::set<std::string> unused = seal_pages_;
  for (auto& [key, value] : SplitSeal(std::move(seal))) {
    if (unused.erase(key) == 0) transaction.writes.push_back({key, std::move(value)});
  }
  for (const std::string& key : unused) {
    if (tidies && transaction.writes.size() < kMostWrites)
      transaction.writes.push_back({key, std::nullopt});
  }
}

void Control::MoveSeal(pb::Seal next, uint64_t epoch, uint64_t roster_revision, Done done) {
  const bool undercut = FirstChangedWindow(state(), roster_revision) < next.read_before();
  if (undercut || next.number() != latest_.number() + 1 || shown_.hash() != latest_.hash() ||
      epoch != state().epoch() || !MayGoOn()) {
    return loop_.Post([done] { done(false); });
  }
  MetaStore::Transaction transaction = Unchanged();
  if (const auto pages = PagesToWriteAhead(next, seal_pages_); !pages.empty()) {
    for (const auto& [key, value] : pages) transaction.writes.push_back({key, value});
    return Exchange(std::move(transaction), 1, [=, this, since = seal_revision_](Result result) {
      if (result == Result::kUnknown) return done(false);
      // A later write of the seal may have deleted them, and was read with the pages that it left.
      if (result == Result::kApplied && since == seal_revision_)
        for (const auto& [key, value] : pages) seal_pages_.insert(key);
      MoveSeal(next, epoch, roster_revision, done);
    });
  }
  AddSeal(next, state().version(), transaction);
  Exchange(std::move(transaction), 1, [=, this](Result result) {
    if (result == Result::kRefused) return MoveSeal(next, epoch, roster_revision, done);
    if (result != Result::kApplied) return done(false);
    Confirm([=, this, number = next.number()] { done(shown_.number() >= number); });
  });
}

void Control::Exchange(MetaStore::Transaction transaction, uint64_t changes,
                       std::function<void(Result)> done) {
  if (ruins_ && !transaction.writes.empty()) return loop_.Post([done] { done(Result::kUnknown); });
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
  const bool whole = changes >= kEverything;
  transaction.reads = {whole ? std::string(kControlPrefix) : kHeadPrefix};
  if (changes == kWithRegistry) {
    std::ranges::copy(Registry::kPrefixes, std::back_inserter(transaction.reads));
  }
  for (uint64_t i = 0; !whole && i < changes; ++i) {
    transaction.reads.push_back(StateLog::ChangeKey(from + i));
  }
  const bool logged = !transaction.writes.empty();
  // An answer may be older than one that overtook it, but not than what was seen before it began.
  const auto take = [=, this, floor = seen_, generation = generation_](const auto& outcome) {
    if (generation != generation_) return done(Result::kUnknown);
    const Result result = outcome.applied ? Result::kApplied : Result::kRefused;
    bool adopted = false;
    try {
      StateLog found;
      if (whole && VersionOf(outcome) != 0) found.Catch(outcome.entries, VersionOf(outcome), true);
      if (IsDisplaced(outcome, found.state())) return StartAsNew();
      std::string fault = FaultOfOwner(found.state());
      if (fault.empty()) fault = FaultOf(outcome, floor);
      const bool anew = ruins_ || GenerationOf(outcome.revision) != generation_;
      if ((!fault.empty() && !logged) || ((!fault.empty() || anew) && !whole)) {
        return Send(LoggedRead(), logged || anew ? kEverything : changes, [=](Result read) {
          done(read == Result::kUnknown || !logged ? read : result);
        });
      }
      if (!fault.empty()) {
        NoteRuins({outcome.entries, found.state()}, fault);
        return done(Result::kUnknown);
      }
      // The changes of earlier releases do not list their writes to the registry.
      const bool outdated = whole ? found.state().registry_digest() != registry_.digest()
                                  : from > 1 && state().registry_digest() == 0;
      if (outdated && changes != kWithRegistry && VersionOf(outcome) != 0 &&
          (whole || VersionOf(outcome) > state().version())) {
        return Send({}, kWithRegistry,
                    [=](Result read) { done(read == Result::kUnknown ? read : result); });
      }
      adopted = Adopt(outcome, changes, found.state());
    } catch (const Error& error) {
      IndexRoster();
      return Stop(true, fmt::format("cannot use the meta store: {}", error.what()));
    }
    if (stopped_) return;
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
      AddGeneration(*outcome);
      return take(*outcome);
    }
    if (logged) {
      write_failed_at_ = loop_.Steady();
      if (!writes_fail_since_) writes_fail_since_ = write_failed_at_;
    }
    done(Result::kUnknown);
  });
}

std::string Control::FaultOf(const MetaStore::Outcome& outcome, const pb::Identity& floor) const {
  const auto lacks = [](const char* what, uint64_t found, uint64_t seen) {
    return found < seen ? fmt::format("its {} is {}, after {} was seen", what, found, seen) : "";
  };
  const MetaStore::Entry stamp = EntryOf(outcome, kStampKey);
  if (stamp.revision != 0 && VersionOf(outcome) == 0) return "it is being rebuilt";
  if (outcome.revision < floor.meta_revision())
    return lacks("revision", outcome.revision, floor.meta_revision());
  // A rebuild has all that most members had, so whatever it lacks was never shown.
  if (GenerationOf(outcome.revision) > generation_) return "";
  const pb::SealMark seal = MarkOf(outcome);
  if (seal.turn() < floor.seal_number()) return lacks("seal", seal.turn(), floor.seal_number());
  if (VersionOf(outcome) < floor.state_version())
    return lacks("state", VersionOf(outcome), floor.state_version());
  const bool forked = (seal.turn() == latest_.turn() && seal.hash() != latest_.hash()) ||
                      (state().version() != 0 && (stamp.revision <=> stamp_revision_) !=
                                                     (VersionOf(outcome) <=> state().version()));
  return forked && !gives_way_ ? "it has gone on from an earlier point" : "";
}

std::string Control::FaultOfOwner(const pb::ControlState& found) const {
  if (found.version() == 0 || seen_.cluster() == 0 || seen_.cluster() == found.cluster()) return "";
  if (!IsBlank(found) || found.format() > options_.format) throw Stranger();
  return "a stitcher with an empty folder has begun a new cluster in it";
}

bool Control::IsDisplaced(const MetaStore::Outcome& outcome, const pb::ControlState& found) const {
  if (options_.lone || known_state().version() == 0 || !IsBlank(known_state())) return false;
  const std::string stamp = EntryOf(outcome, kStampKey).value;
  if (stamp.starts_with(kClaim)) return stamp != ClaimOf(seen_.cluster());
  return found.version() != 0 && found.cluster() != seen_.cluster();
}

void Control::StartAsNew() {
  if (std::exchange(displaced_, true)) return;
  const auto error = std::make_shared<std::string>();
  const auto forget = [this, error] {
    try {
      RemoveIdentity(disk_);
    } catch (const Error& failure) {
      *error = failure.what();
    }
  };
  loop_.Offload(kDiskJob, forget, [this, error] {
    if (!error->empty()) return Stop(true, fmt::format("cannot use the data folder: {}", *error));
    options_.on_damage();
    Stop(true,
         "this stitcher has no data, and is to join the cluster that etcd now has, so it starts "
         "again");
  });
}

void Control::NoteRuins(Ruins ruins, const std::string& fault) {
  if (seen_.cluster() != 0 && (known_state().version() == 0 || options_.lone)) {
    throw Error("it has gone back, and this folder's copy is missing or damaged: {}", fault);
  }
  if (!ruins_)
    Log("the meta store has gone back, and is rebuilt once most stitchers agree: {}", fault);
  ruins.since = ruins_ ? ruins_->since : loop_.Steady();
  ruins_ = std::move(ruins);
}

bool Control::Adopt(const MetaStore::Outcome& outcome, uint64_t changes,
                    const pb::ControlState& found) {
  if (const uint64_t generation = GenerationOf(outcome.revision);
      generation != generation_ || gives_way_ ||
      (state().version() != 0 && found.version() > state().version())) {
    if (state().version() != 0 &&
        (gives_way_ || !Continues(found, generation != generation_, state()))) {
      options_.on_damage();
      Stop(true,
           "the cluster has gone on without a change that only this stitcher had read, so it "
           "starts again");
      return true;
    }
    if (std::exchange(generation_, generation) != generation || gives_way_)
      seen_.set_seal_number(0);
    gives_way_ = false;
  }
  ruins_.reset();
  const bool reachable_before = silence() < kPatience;
  if (answered_at_ == 0 || silence() > kLongestBreak) unbroken_since_ = loop_.Steady();
  if (!reachable_before) {
    present_since_ = loop_.Steady();
    writes_fail_since_.reset();
  }
  answered_at_ = loop_.Steady();
  generation_revision_ = EntryOf(outcome, kGenerationKey).revision;
  answered_revision_ = std::max(answered_revision_, outcome.revision);
  return Follow(outcome, changes);
}

bool Control::Follow(const MetaStore::Outcome& outcome, uint64_t changes) {
  const bool whole = changes >= kEverything;
  const MetaStore::Entry stamp = EntryOf(outcome, kStampKey);
  const MetaStore::Entry seal_entry = EntryOf(outcome, kSealKey);
  const bool new_state = stamp.revision > stamp_revision_;
  const bool new_seal = seal_entry.revision > seal_revision_;
  if (new_state || new_seal) writes_fail_since_.reset();
  Entries changed;
  if (new_state) {
    const std::string oldest = StateLog::ChangeKey(whole ? 0 : state().version() + 1);
    if (!log_.Catch(outcome.entries, VersionOf(outcome), whole)) return false;
    if (state().format() > options_.format) {
      options_.on_misconfigured();
      throw Error("the cluster has gone on to format {}, and this program knows only format {}",
                  state().format(), options_.format);
    }
    if (seen_.cluster() != 0 && seen_.cluster() != state().cluster()) {
      throw Stranger();
    }
    if (changes == kWithRegistry) registry_.Load(outcome.entries);
    registry_.Apply(log_.just_registered());
    stamp_revision_ = stamp.revision;
    unsaved_ |= seen_.cluster() == 0;  // Or the folder could hold data and not yet know whose.
    seen_.set_cluster(state().cluster());
    seen_.set_state_version(state().version());
    IndexRoster();
    if (whole) recent_changes_.clear();
    changed.push_back(stamp);
    const std::string newest = StateLog::ChangeKey(state().version());
    for (const MetaStore::Entry& entry : outcome.entries) {
      if (entry.key < oldest || entry.key > newest) continue;
      recent_changes_[entry.key] = entry.value;
      changed.push_back(entry);
    }
    while (recent_changes_.size() > kChangesRecalled)
      recent_changes_.erase(recent_changes_.begin());
  }
  const bool first = past_ || (new_state && seal_revision_ == 0);
  if (new_seal || past_) FollowSeal(outcome, changed);
  past_.reset();
  // Only now is the store known to be this cluster's.
  NoteRevision(outcome.revision);
  bool moved = ShowIfKept();
  // A node that starts has no earlier seal to go by. It answers nothing until this one is shown.
  if (first && unshown_) {
    seal_ = *std::exchange(unshown_, {});
    moved = true;
  }
  whole && !options_.lone ? history_.Note() : NoteChanges(std::move(changed));
  SaveIdentity();
  if (new_state) std::ranges::for_each(on_state_, &Task::operator());
  if (moved) std::ranges::for_each(on_seal_, &Task::operator());
  return true;
}

void Control::FollowSeal(const MetaStore::Outcome& outcome, Entries& changed) {
  std::set<std::string> kept_pages;
  for (const pb::Seal::Page& page : latest_seal().pages()) kept_pages.insert(KeyOf(page));
  unshown_ = JoinSeal(SealOf(outcome), outcome.entries);
  seal_.set_read_before(std::max(seal_.read_before(), unshown_->read_before()));
  latest_ = MarkOf(outcome);
  seal_pages_.clear();
  for (const MetaStore::Entry& entry : outcome.entries) {
    const bool is_page = entry.key.starts_with(kSealPagePrefix);
    if (is_page) seal_pages_.insert(entry.key);
    if (is_page ? !kept_pages.contains(entry.key) : entry.key == kSealKey) changed.push_back(entry);
  }
  seal_revision_ = EntryOf(outcome, kSealKey).revision;
  seen_.set_seal_number(std::max(seen_.seal_number(), latest_.turn()));
  // A lone node's store is on its own disk, and earlier releases showed every seal.
  if (options_.lone || latest_.start() == 0) kept_ = latest_;
}

void Control::Show(const pb::SealMark& kept) {
  if (kept.turn() >= kept_.turn()) kept_ = kept;
  if (!past_ && ShowIfKept()) std::ranges::for_each(on_seal_, &Task::operator());
}

bool Control::ShowIfKept() {
  if (kept_.hash() != latest_.hash() || (!unshown_ && shown_.hash() == latest_.hash()))
    return false;
  if (unshown_) seal_ = *std::exchange(unshown_, {});
  shown_ = latest_;
  return true;
}

Entries Control::Keys() const {
  Entries keys{{kStampKey, std::to_string(state().version()), stamp_revision_},
               {kShownKey, shown_.SerializeAsString()}};
  for (auto& [key, value] : StateLog::Spread(state())) keys.push_back({key, std::move(value)});
  for (auto& [key, value] : SplitSeal(latest_seal()))
    keys.push_back({key, std::move(value), seal_revision_});
  for (const auto& [key, value] : registry_.keys()) keys.push_back({key, value});
  return keys;
}

pb::Memory Control::Describe() const {
  pb::Memory memory;
  memory.set_node(self());
  memory.set_lost(ruins_.has_value());
  memory.set_on_copy(on_copy_ && past_);
  memory.set_generation(generation_);
  memory.set_version(known_state().version());
  *memory.mutable_latest() = latest_;
  *memory.mutable_shown() = shown_;
  *memory.mutable_starts() = known_state().starts();
  *memory.mutable_proof() = SignSeal(known_state(), shown_, StartOf(latest_seal().sealed_before()));
  return memory;
}

void Control::Require(const pb::Memory& other) {
  NoteRevision(static_cast<int64_t>(other.generation()) << kRevisionBits);
  seen_.set_state_version(std::max(seen_.state_version(), other.version()));
  seen_.set_seal_number(std::max(seen_.seal_number(), other.latest().turn()));
}

void Control::GiveWayTo(const pb::Memory& other) {
  gives_way_ = true;
  seen_.set_meta_revision(static_cast<int64_t>(other.generation()) << kRevisionBits);
  seen_.set_state_version(other.version());
  seen_.set_seal_number(other.shown().turn());
}

pb::RecallReply Control::Recall(uint64_t after_version) const {
  Entries entries{{kStampKey, std::to_string(state().version()), stamp_revision_}};
  if (state().version() == 0 || ruins_) return {};
  for (auto& [key, value] : SplitSeal(latest_seal()))
    entries.push_back({key, std::move(value), seal_revision_});
  for (auto at = recent_changes_.upper_bound(StateLog::ChangeKey(after_version));
       at != recent_changes_.end(); ++at) {
    entries.push_back({at->first, at->second});
  }
  return PackEntries(entries);
}

void Control::Learn(const pb::RecallReply& recalled) {
  MetaStore::Outcome outcome{.entries = UnpackEntries(recalled)};
  for (const MetaStore::Entry& entry : outcome.entries)
    outcome.revision = std::max(outcome.revision, entry.revision);
  NoteRevision(outcome.revision);
  if (stopped_ || ruins_ || state().registry_digest() == 0 ||
      GenerationOf(outcome.revision) != generation_)
    return;
  try {
    if (FaultOf(outcome, {}).empty()) Follow(outcome, 0);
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
