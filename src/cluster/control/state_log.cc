#include "cluster/control/state_log.h"

#include <fmt/core.h>

#include <set>

#include "base/core/compress.h"
#include "base/core/error.h"
#include "cluster/control/life.h"
#include "cluster/control/registry.h"

namespace stitch {
namespace {

// In format 1 this held the whole state. It now holds only a format, which stops such a program.
constexpr std::string_view kFormatKey = "stitch/control/state";
constexpr std::string_view kTenurePrefix = "stitch/control/tenure/";
constexpr std::string_view kChangePrefix = "stitch/control/change/";
constexpr uint32_t kOneKeyFormat = 1;

constexpr size_t kMaxValueBytes = 256 << 20;
constexpr size_t kMaxWrites = 100;
// A node that is further behind reads everything again.
constexpr uint64_t kKeptChanges = 32;
constexpr uint64_t kDeletedAtOnce = 4;

std::string TenureKey(TenureId id) { return fmt::format("{}{:016x}", kTenurePrefix, id); }

std::string FormatValue(const pb::ControlState& state) {
  pb::ControlState format;
  format.set_format(state.format());
  return Compress(format.SerializeAsString());
}

template <typename Value>
Value Parse(const MetaStore::Entry& entry, bool compressed) {
  std::string bytes;
  if (compressed) Decompress(entry.value, kMaxValueBytes, bytes);
  Value value;
  if (!value.ParseFromString(compressed ? bytes : entry.value)) {
    throw Error("its key {} is damaged", entry.key);
  }
  return value;
}

auto& ListOf(pb::ControlState& state, const pb::Tenure& tenure) {
  return tenure.left_at() == 0 ? *state.mutable_roster() : *state.mutable_former();
}

const pb::Tenure* FindTenure(const pb::ControlState& state, TenureId id) {
  const pb::Tenure* tenure = FindById(state.roster(), id);
  return tenure ? tenure : FindById(state.former(), id);
}

void ListChanges(const pb::ControlState& before, const pb::ControlState& after,
                 pb::StateChange& change) {
  for (const auto* tenures : {&after.roster(), &after.former()}) {
    for (const pb::Tenure& tenure : *tenures) {
      const pb::Tenure* was = FindTenure(before, tenure.id());
      if (was && was->SerializeAsString() == tenure.SerializeAsString()) continue;
      pb::Tenure& changed = *change.add_changed() = tenure;
      if (was && tenure.left_at() == 0) changed.clear_origin();
    }
  }
  for (const auto* tenures : {&before.roster(), &before.former()}) {
    for (const pb::Tenure& tenure : *tenures) {
      if (!FindTenure(after, tenure.id())) change.add_removed(tenure.id());
    }
  }
}

}  // namespace

std::string StateLog::ChangeKey(uint64_t version) {
  return fmt::format("{}{:016x}", kChangePrefix, version);
}

bool StateLog::Catch(const std::vector<MetaStore::Entry>& entries, uint64_t version, bool whole) {
  std::vector<pb::StateChange> changes;
  uint64_t hash = hash_;
  for (uint64_t next = state_.version() + 1; !whole && next <= version; ++next) {
    const auto entry = std::ranges::find(entries, ChangeKey(next), &MetaStore::Entry::key);
    if (entry == entries.end() || oldest_kept_ == 0) return false;
    const uint64_t parent = changes.emplace_back(Parse<pb::StateChange>(*entry, true)).parent();
    if (std::exchange(hash, HashBytes(entry->value)) != parent && parent != 0) return false;
  }
  hash_ = hash;
  just_left_.clear();
  just_registered_.clear();
  if (whole) Load(entries);
  for (pb::StateChange& change : changes) Apply(std::move(change));
  if (state_.version() != version) throw Error("its state lacks version {}", version);
  return true;
}

// A tenure's key may be newer than a change that is still kept, but then a later change follows.
void StateLog::Load(const std::vector<MetaStore::Entry>& entries) {
  const pb::ControlState before = std::exchange(state_, {});
  unstored_.clear();
  oldest_kept_ = 0;
  for (const MetaStore::Entry& entry : entries) {
    if (entry.key == kFormatKey) {
      state_ = Parse<pb::ControlState>(entry, true);
      std::ranges::for_each(*state_.mutable_roster(), ReadOldStage);
    } else if (entry.key.starts_with(kTenurePrefix)) {
      auto tenure = Parse<pb::Tenure>(entry, false);
      ReadOldStage(tenure);
      auto& list = ListOf(state_, tenure);
      InsertById(list, std::move(tenure));
    }
  }
  for (const MetaStore::Entry& entry : entries) {
    if (!entry.key.starts_with(kChangePrefix)) continue;
    Apply(Parse<pb::StateChange>(entry, true));
    hash_ = HashBytes(entry.value);
  }
  just_left_.clear();
  for (const pb::Tenure& tenure : before.roster()) {
    if (!FindById(state_.roster(), tenure.id())) just_left_.push_back(tenure);
  }
}

void StateLog::Apply(pb::StateChange change) {
  const uint64_t version = change.head().version();
  std::set<TenureId> leaving(change.removed().begin(), change.removed().end());
  EraseIf(*state_.mutable_former(), [&](const auto& t) { return leaving.contains(t.id()); });
  for (const TenureId id : change.removed()) unstored_.try_emplace(id, version);
  for (pb::Tenure& tenure : *change.mutable_changed()) {
    ReadOldStage(tenure);
    unstored_.try_emplace(tenure.id(), version);
    pb::Tenure* was = FindById(*state_.mutable_roster(), tenure.id());
    if (tenure.left_at() != 0) {
      leaving.insert(tenure.id());
    } else if (was && was->has_origin()) {
      tenure.mutable_origin()->Swap(was->mutable_origin());
    }
    auto& list = ListOf(state_, tenure);
    InsertById(list, std::move(tenure));
  }
  for (const TenureId id : leaving) {
    if (const pb::Tenure* tenure = FindById(state_.roster(), id)) just_left_.push_back(*tenure);
  }
  if (!leaving.empty()) {
    EraseIf(*state_.mutable_roster(), [&](const auto& t) { return leaving.contains(t.id()); });
  }
  for (const TenureId id : change.stored()) unstored_.erase(id);
  for (const pb::StateChange::Write& write : change.registry()) {
    just_registered_.push_back({write.key()});
    if (write.has_value()) just_registered_.back().value = write.value();
  }
  pb::ControlState& head = *change.mutable_head();
  head.mutable_roster()->Swap(state_.mutable_roster());
  head.mutable_former()->Swap(state_.mutable_former());
  state_.Swap(&head);
  oldest_kept_ = change.oldest_kept();
}

void StateLog::Store(pb::ControlState next, Writes& writes) const {
  const uint64_t version = state_.version() + 1;
  next.set_version(version);
  next.set_format(std::max(next.format(), kOneKeyFormat + 1));
  const bool first = oldest_kept_ == 0;
  if (first) writes.push_back({std::string(kFormatKey), FormatValue(next)});
  pb::StateChange change;
  ListChanges(first ? pb::ControlState::default_instance() : state_, next, change);
  for (const auto& [key, value] : writes) {
    if (!Registry::Owns(key)) continue;
    pb::StateChange::Write& listed = *change.add_registry();
    listed.set_key(key);
    if (value) listed.set_value(*value);
  }

  // The keys that have waited longest go first, since they keep old changes alive.
  std::map<TenureId, uint64_t> unstored = unstored_;
  for (const pb::Tenure& tenure : change.changed()) unstored.try_emplace(tenure.id(), version);
  for (const TenureId id : change.removed()) unstored.try_emplace(id, version);
  std::vector<std::pair<TenureId, uint64_t>> queue(unstored.begin(), unstored.end());
  std::ranges::sort(queue, {},
                    [](const auto& entry) { return std::pair(entry.second, entry.first); });
  uint64_t needed = version - std::min(version, kKeptChanges);
  for (const auto& [id, since] : queue) {
    if (writes.size() + kDeletedAtOnce + 1 >= kMaxWrites) {
      needed = std::min(needed, since);
      break;
    }
    const pb::Tenure* tenure = FindTenure(next, id);
    writes.push_back(
        {TenureKey(id), tenure ? std::optional(tenure->SerializeAsString()) : std::nullopt});
    change.add_stored(id);
  }

  uint64_t oldest = first ? version : oldest_kept_;
  for (; oldest < std::min(needed, oldest_kept_ + kDeletedAtOnce); ++oldest) {
    writes.push_back({ChangeKey(oldest), std::nullopt});
  }
  change.set_oldest_kept(oldest);
  change.set_parent(hash_);
  next.clear_roster();
  next.clear_former();
  *change.mutable_head() = std::move(next);
  writes.push_back({ChangeKey(version), Compress(change.SerializeAsString())});
}

std::map<std::string, std::string> StateLog::Spread(pb::ControlState state) {
  std::map<std::string, std::string> keys{{std::string(kFormatKey), FormatValue(state)}};
  for (const auto* tenures : {&state.roster(), &state.former()}) {
    for (const pb::Tenure& tenure : *tenures)
      keys[TenureKey(tenure.id())] = tenure.SerializeAsString();
  }
  state.clear_roster();
  state.clear_former();
  pb::StateChange change;
  change.set_oldest_kept(state.version());
  *change.mutable_head() = std::move(state);
  keys[ChangeKey(change.oldest_kept())] = Compress(change.SerializeAsString());
  return keys;
}

}  // namespace stitch
