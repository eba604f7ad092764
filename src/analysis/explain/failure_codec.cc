#include "analysis/explain/failure_codec.h"

#include <ranges>

#include "base/core/error.h"

namespace stitch {
namespace {

// Each failed call that was stored knows its caller's fate, but not which hop that was. So each
// failed hop is dealt one such call while they last, and first those that no sound hop has.
class TrailDealer {
 public:
  TrailDealer(const CallTable& calls, FailingHosts hosts)
      : calls_(calls), hosts_(std::move(hosts)) {
    for (const Row& row : calls) left_[&row] = row.second.calls;
  }

  void DealAll(FailureTable& table) {
    for (const Row& row : calls_) {
      const CallKey& key = row.first;
      const bool is_sound =
          TroubleOf(key) == Trouble::kNone && key.caller_fate != Fate::kTold && !PassesOn(key);
      if (key.callee.empty() && !key.caller.empty()) continue;
      while ((is_sound || key.caller.empty()) && left_[&row] > 0) {
        std::vector<const Row*> rows = {&row};
        while (const Row* next = NextAfter(rows)) rows.push_back(next);
        if (is_sound && rows.size() == 1) break;
        Deal(rows, table);
      }
    }
  }

 private:
  using Row = CallTable::value_type;

  static bool PassesOn(const CallKey& key) {
    return key.fate == Fate::kUnseen && TroubleOf(key.caller_fate) != Trouble::kNone &&
           key.outcome == Outcome::kReplied;
  }

  const Row* NextAfter(std::span<const Row* const> rows) {
    const CallKey& caller = rows.back()->first;
    const Fate fate = PassesOn(caller) ? caller.caller_fate : caller.fate;
    const std::string route = CalleeRoute(caller);
    const Row* best = nullptr;
    std::tuple<bool, bool, uint64_t> most;
    for (auto row = calls_.lower_bound({route}); row != calls_.end() && row->first.caller == route;
         ++row) {
      CallKey key = row->first;
      if (caller.callee.empty() || left_[&*row] == 0 || key.caller_fate == Fate::kTold ||
          TroubleOf(key.caller_fate) != TroubleOf(fate) ||
          (TroubleOf(key) == Trouble::kNone && !PassesOn(key)))
        continue;
      key.caller_fate = Fate::kFine;
      const std::tuple rank(!calls_.contains(key) || PassesOn(row->first), key.fate >= Fate::kError,
                            left_[&*row]);
      if (best == nullptr || rank > most) std::tie(best, most) = std::pair(&*row, rank);
    }
    return best;
  }

  void Deal(std::span<const Row* const> rows, FailureTable& table) {
    TrailSums sums{.count = UINT64_MAX,
                   .example = rows.back()->second.example,
                   .latest = rows.back()->second.latest};
    for (const Row* row : rows) sums.count = std::min(sums.count, left_[row]);
    Trail trail;
    for (const Row* row : rows) {
      left_[row] -= sums.count;
      trail.push_back({row->first, static_cast<uint8_t>(trail.size())});
      trail.back().call.caller_fate = Fate::kFine;
      sums.lines.push_back({.hosts = TakeHosts(row->first, sums.count)});
    }
    table[trail] += sums;
  }

  std::map<std::string_view, uint64_t> TakeHosts(const CallKey& key, uint64_t count) {
    const std::string place =
        key.caller.empty() && key.fate >= Fate::kError ? std::string(key.callee) : CalleeRoute(key);
    std::map<std::string_view, uint64_t> taken;
    for (auto at = hosts_.lower_bound({place, ""});
         key.fate >= Fate::kRefused && at != hosts_.end() && at->first.first == place; ++at) {
      const uint64_t some = std::min(count, at->second);
      if (some > 0) taken[at->first.second] += some;
      at->second -= some;
      count -= some;
    }
    if (count > 0) taken[""] += count;
    return taken;
  }

  const CallTable& calls_;
  FailingHosts hosts_;
  std::map<const Row*, uint64_t> left_;
};

}  // namespace

void EncodeFailures(const FailureTable& table, NumberOfName number, WireWriter& out) {
  for (const auto& [trail, sums] : Bounded(table)) {
    out.Varint(sums.count);
    out.Signed(sums.latest);
    out.Varint(sums.example.ns);
    out.Signed(WrappingDifference(sums.example.id.window, sums.latest));
    out.Fixed(sums.example.id.hash);
    out.Varint(trail.size());
    for (size_t at = 0; const Suspect& suspect : trail) {
      const TrailSums::Line& line = sums.lines[at++];
      EncodeKey(suspect.call, number, out);
      out.Fixed(suspect.depth);
      out.Fixed<uint8_t>(suspect.mended << 2 | suspect.slow << 1 | suspect.went_on);
      out.Varint(line.ns);
      out.Varint(line.hosts.size());
      for (const auto& [host, count] : line.hosts) {
        out.Varint(number(host));
        out.Varint(count);
      }
      out.Varint(line.hindrances.size());
      for (const auto& [hindrance, count] : line.hindrances) {
        out.Fixed(hindrance.first);
        out.Varint(number(hindrance.second));
        out.Varint(count);
      }
    }
  }
}

void MergeFailures(WireReader in, NameOfNumber name, FailureTable& table) {
  while (!in.done()) {
    TrailSums sums{.count = in.Varint()};
    sums.latest = in.Signed();
    sums.example = {static_cast<Nanos>(in.Varint()),
                    {WrappingSum(in.Signed(), sums.latest), in.Fixed<uint64_t>()}};
    Trail trail(in.Count());
    if (trail.empty()) throw Error("a summary's failures are damaged");
    for (Suspect& suspect : trail) {
      suspect = {DecodeKey(in, name), in.Fixed<uint8_t>()};
      const auto flags = in.Fixed<uint8_t>();
      std::tie(suspect.mended, suspect.slow, suspect.went_on) =
          std::tuple(flags >> 2, (flags & 2) != 0, (flags & 1) != 0);
      TrailSums::Line& line = sums.lines.emplace_back();
      line.ns = static_cast<Nanos>(in.Varint());
      for (size_t left = in.Count(); left > 0; --left) {
        const std::string_view host = name(in.Varint());
        line.hosts[host] += in.Varint();
      }
      for (size_t left = in.Count(); left > 0; --left) {
        const Hindrance hindrance{in.Fixed<Reason>(), name(in.Varint())};
        if (static_cast<size_t>(hindrance.first) >= kReasonNames.size())
          throw Error("a summary's failures are damaged");
        line.hindrances[hindrance] += in.Varint();
      }
    }
    table[std::move(trail)] += sums;
  }
}

void MergeFailures(const CallTable& calls, FailingHosts hosts, FailureTable& table) {
  const auto has_trouble = [](const CallKey& key) { return TroubleOf(key) != Trouble::kNone; };
  if (std::ranges::any_of(calls | std::views::keys, has_trouble))
    TrailDealer(calls, std::move(hosts)).DealAll(table);
}

}  // namespace stitch
