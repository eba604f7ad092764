#include "analysis/explain/gains.h"

#include <algorithm>
#include <functional>
#include <set>

#include "analysis/explain/usual.h"

namespace stitch {
namespace {

// A lock or peer that usually has this part of another's time may be one of a set with it.
constexpr double kLikeName = 0.25;

using Entries = std::vector<Amounts::value_type*>;

double TimeOf(const Entries& entries) {
  double time = 0;
  for (const auto* entry : entries) time += entry->second.ns;
  return time;
}

// Takes up to `loss` from the entries in proportion, and returns what is left of it.
double Take(double loss, const Entries& entries) {
  const double total = TimeOf(entries);
  if (total <= 0 || loss <= 0) return loss;
  for (auto* entry : entries) entry->second.Scale(std::max(1 - loss / total, 0.0));
  return std::max(loss - total, 0.0);
}

// Takes usual time out of a request's. The same time may be under one thread in one period and
// under another, or its host or tier, in the other. So it goes to ever less like owners.
class Subtraction {
 public:
  // The `lasting` locks and peers are still there, so no new one has taken their place.
  Subtraction(Amounts now, const Habits& habits, std::set<WaitName> lasting = {})
      : now_(std::move(now)), habits_(habits), lasting_(std::move(lasting)) {
    for (auto& entry : now_) hosts_[GroupOf(entry.first)][entry.first.host].push_back(&entry);
  }

  void Subtract(Amounts before) {
    TakeFromEqual(before, std::identity());
    TakeFromEqual(before, SameHolder);
    TakeFromEqual(before, SameName);
    std::map<Owner, double> losses;
    for (const auto& [owner, amount] : before) {
      Owner from = SameHolder(owner);
      from.felt = {};
      from.reason = owner.reason;
      if (amount.ns > 0) losses[from] += amount.ns;
    }
    for (auto& [from, loss] : losses) loss = TakeUsualNamesFirst(loss, Like(from, from.host));
    for (const auto& [from, loss] : losses) {
      if (from.host.empty()) {
        TakeUsualNamesFirst(loss, Like(from, std::nullopt));
      } else {
        TakeFromPeers(TakeUsualNamesFirst(loss, Like(from, "")), from);
      }
    }
  }

  // One endpoint's requests may take several ways, and the slowest need not have taken the way that
  // they take now. So no place gains more than it has beyond its usual mean.
  void LeaveOutMeans(const Amounts& whole, const Habits& slow) {
    std::map<Place, std::pair<Entries, double>> places;
    for (auto& entry : now_) {
      if (entry.first.felt.known() || entry.first.host.empty()) continue;
      auto& [entries, time] = places[PlaceOf(entry.first)];
      entries.push_back(&entry);
      time += whole.at(entry.first).ns;
    }
    for (const auto& [place, there] : places) {
      const auto& [entries, time] = there;
      TakeUsualNamesFirst(TimeOf(entries) - time + habits_.CostFor(slow, place), entries);
    }
  }

  const Amounts& left() const { return now_; }

 private:
  static Owner SameName(const Owner& owner) {
    return {.route = owner.route,
            .host = owner.host,
            .lock = owner.kind == Kind::kLock ? owner.lock : 0,
            .label = owner.label,
            .kind = owner.kind,
            .felt = owner.felt};
  }

  static Owner SameHolder(const Owner& owner) {
    Owner like = SameName(owner);
    like.holder = owner.holder;
    return like;
  }

  bool MayBeSameWork(const Owner& from, const Owner& to) const {
    const auto is_named = [](const Owner& owner) {
      return NameOf(owner) != WaitName(GroupOf(owner), "", 0);
    };
    return !is_named(from) || !is_named(to) || !lasting_.contains(NameOf(from)) ||
           (!from.holder.empty() && from.holder == to.holder) ||
           habits_.OfName(to) >= kLikeName * habits_.OfName(from);
  }

  // On one host, or on any.
  Entries Like(const Owner& from, std::optional<std::string_view> on) {
    Entries like;
    for (const auto& [host, entries] : hosts_[GroupOf(from)]) {
      if (on.value_or(host) != host) continue;
      std::ranges::copy_if(entries, std::back_inserter(like),
                           [&](const auto* entry) { return MayBeSameWork(from, entry->first); });
    }
    return like;
  }

  void TakeFromEqual(Amounts& before, const auto& key_of) {
    std::map<Owner, Entries> equal;
    for (auto& entry : now_) equal[key_of(entry.first)].push_back(&entry);
    for (auto& [owner, amount] : before) amount.ns = Take(amount.ns, equal[key_of(owner)]);
  }

  // Each lock or peer gives as much as it usually has, and only then does a new one give any.
  double TakeUsualNamesFirst(double loss, const Entries& entries) const {
    if (loss <= 0) return 0;
    std::map<std::pair<std::string_view, uint64_t>, Entries> by_name;
    for (auto* entry : entries)
      by_name[{entry->first.label, SameName(entry->first).lock}].push_back(entry);
    double usual = 0;
    for (const auto& [name, named] : by_name) usual += habits_.OfName(named[0]->first);
    if (usual <= 0) return Take(loss, entries);
    double left = 0;
    for (const auto& [name, named] : by_name)
      left += Take(loss * habits_.OfName(named[0]->first) / usual, named);
    return Take(left, entries);
  }

  // The slowest requests have left the host of `from`. Another does the same work only as far as
  // its requests always spent as much there: one shard's usual lock says nothing of another's.
  void TakeFromPeers(double loss, const Owner& owner) {
    if (loss <= 0) return;
    const Place from = PlaceOf(owner);
    std::map<std::string_view, Entries> peers;
    double total = 0;
    for (auto* entry : Like(owner, std::nullopt)) {
      if (LastTier(entry->first.route) != from.tier) continue;
      peers[entry->first.host].push_back(entry);
      total += entry->second.ns;
    }
    if (total <= 0) return;
    const double there = habits_.PerHop(from);
    for (const auto& [host, entries] : peers) {
      const double here = habits_.PerHop({from.tier, host, from.kind});
      const double alike = there > 0 ? std::min(here / there, 1.0) : 0;
      TakeUsualNamesFirst(loss * alike * TimeOf(entries) / total, entries);
    }
  }

  Amounts now_;
  const Habits& habits_;
  std::set<WaitName> lasting_;
  std::map<Group, std::map<std::string_view, Entries>> hosts_;
};

// On a busy machine, the slowest requests of any period have waited for a CPU here or there. If
// the gains exceed the rise, such waits as are small and have not even doubled give way first.
void LeaveOutMovedNoise(const Amounts& tail, double excess, Amounts& gains) {
  constexpr double kSmallPart = 0.25;
  std::map<Group, std::pair<Entries, double>> waits;  // With their usual time.
  for (auto& entry : gains) {
    if (entry.first.kind == Kind::kRunqueue) waits[GroupOf(entry.first)].first.push_back(&entry);
  }
  for (const auto& [owner, amount] : tail) waits[GroupOf(owner)].second += amount.ns;
  Entries noise;
  for (const auto& [group, wait] : waits) {
    if (TimeOf(wait.first) <= wait.second)
      noise.insert(noise.end(), wait.first.begin(), wait.first.end());
  }
  if (TimeOf(noise) < kSmallPart * Total(gains)) Take(excess, noise);
}

}  // namespace

Amounts Gains(const Typical& typical, const Profile& range, const Profile& baseline,
              double percentile) {
  const Amounts tail = TypicalAround(baseline, percentile).amounts;
  const Usual usual = UsualFor(typical, range, baseline, tail, percentile);
  std::set<WaitName> lasting;
  for (const auto& [index, band] : range.bands) {
    for (const auto& row : band.rows) lasting.insert(NameOf(row.owner));
  }
  Subtraction slower(typical.amounts, usual.habits, std::move(lasting));
  slower.Subtract(usual.amounts);
  slower.LeaveOutMeans(typical.amounts, usual.slow);
  Amounts gains = slower.left();

  if (const double rest = Total(typical.amounts) - Total(tail) - Total(gains); rest > 0) {
    const Habits none;
    Subtraction moved(typical.amounts, none);
    moved.Subtract(tail);
    Amounts more = moved.left();
    for (auto& [owner, amount] : more) amount.ns = std::max(amount.ns - gains[owner].ns, 0.0);
    const double part = rest / std::max(Total(more), rest);
    for (auto& [owner, amount] : gains) {
      const double ns = amount.ns + part * more[owner].ns;
      amount = typical.amounts.at(owner);
      amount.Scale(ns / std::max(amount.ns, 1.0));
    }
  } else {
    LeaveOutMovedNoise(tail, -rest, gains);
  }
  std::erase_if(gains, [](const auto& entry) { return entry.second.ns <= 0; });
  return gains;
}

}  // namespace stitch
