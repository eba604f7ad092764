#include "analysis/explain/failure_judge.h"

#include <algorithm>
#include <cmath>
#include <functional>
#include <set>

#include "analysis/explain/contrast.h"
#include "analysis/explain/shares.h"

namespace stitch {
namespace {

constexpr double kNearlyAll = 0.8;

constexpr double kMost = 0.6;
constexpr double kLeastPart = 0.2;
constexpr double kFew = 0.1;
constexpr double kBeyondChance = 4.5;  // Three standard deviations.
constexpr double kLeastSound = 5;
constexpr double kEdges = 0.05;  // A range has whole windows, and so a few requests from beside it.

constexpr double kNoChange = 2;  // Up to so many times as often as before.

bool HasSameTarget(const CallKey& a, const CallKey& b) {
  return a.caller == b.caller && a.callee == b.callee && a.peer == b.peer;
}
bool IsSameCall(const CallKey& a, const CallKey& b) {
  return HasSameTarget(a, b) && a.operation == b.operation;
}
bool HasSameTrouble(const CallKey& a, const CallKey& b) {
  return IsSameCall(a, b) && a.fate == b.fate && a.code == b.code;
}
bool IsPassedOn(const CallKey& call, const CallKey& caller) {
  return call.fate == Fate::kRefused && call.code == caller.code;
}
bool HasFailedCaller(const CallKey& key) {
  return key.caller_fate >= Fate::kRefused && key.caller_fate != Fate::kTold;
}
// It turns down the sender's key, size or rate, whatever is asked.
bool IsAboutTheSender(Code code) {
  return IsTooMany(code) || code == 401 || code == 413 || code == MakeCode(CodeFamily::kGrpc, 16);
}
std::string_view NameOf(const CallKey& key) { return key.callee.empty() ? key.peer : key.callee; }

// For each like call. Calls that no hop served may be all that are known by that address, so those
// count for each request.
double RateOf(const Profile::Endpoint& period, const CallKey& call, const auto& has_it,
              const auto& is_like) {
  const bool unserved = call.callee.empty() && call.fate == Fate::kDropped;
  return Part(CountIf(period.table, has_it),
              unserved ? period.latencies.Count() : CountIf(period.table, is_like));
}

// The time that one of the `caller`'s hops spent on such calls. With no caller, one such call.
double UsualTime(const CallTable& table, const CallKey& call, const CallKey* caller) {
  double ns = 0;
  for (const auto& [key, sums] : table) {
    if (HasSameTarget(key, call)) ns += sums.ns - (caller != nullptr ? sums.overlapped : 0);
  }
  const auto counts = [&](const CallKey& key) {
    return HasSameTarget(key, caller != nullptr ? *caller : call);
  };
  return Part(ns, CountIf(table, counts));
}

}  // namespace

FailureJudge::Sign::Sign(const Trail& trail, size_t index)
    : call(trail[index].call), mended(trail[index].mended) {
  for (const size_t at : SuspectsOf(trail, index))
    passes_on |= trail[at].trouble() == Trouble::kFailure && trail[at].mended == 0;
}

void FailureJudge::Trace(const FailureTable::value_type& row, size_t index, double failures,
                         Visit visit) {
  const Trail& trail = row.first;
  if (index == 0 || !IsLeftTooSoon(trail[index].call))
    return HandDown(row, index, failures, {}, visit);
  size_t caller = index - 1;
  while (caller > 0 && trail[caller].depth >= trail[index].depth) --caller;
  const Suspect impatient{{.callee = trail[caller].call.callee}};
  visit({impatient, row.second.lines[caller], failures});
}

void FailureJudge::HandDown(const FailureTable::value_type& row, size_t index, double failures,
                            Rival rival, Visit visit) {
  const Trail& trail = row.first;
  const Suspect& hop = trail[index];
  Rival own = rival;
  std::vector<std::tuple<std::array<int, 7>, size_t, Rival::Doubt>> guilty;
  const auto is_cut_short = [&](size_t at) {
    return !trail[at].slow && IsLeftTooSoon(trail[at].call);
  };
  const std::vector<size_t> suspects = SuspectsOf(trail, index);
  for (const size_t at : suspects) {
    const Suspect& suspect = trail[at];
    // Where a time limit is too short, the last try decides.
    const auto decides = [&](size_t later) {
      return later < at && trail[later].mended == 0 && !trail[later].slow &&
             IsSameCall(trail[later].call, suspect.call) &&
             (is_cut_short(later) || is_cut_short(at));
    };
    if (std::ranges::any_of(suspects, decides)) continue;
    const Guilt guilt = Judge(row, index, at);
    if (guilt.doubt == Rival::kNewCallee) {
      own = {guilt.doubt, NameOf(suspect.call), suspect.call.code};
    } else if (suspect.call.fate == Fate::kUnseen && !suspect.slow && own == rival) {
      own = {Rival::kUnseenStatus, NameOf(suspect.call)};
    }
    if (!guilt.stands) continue;
    // Of several that it could not do without, one whose refusal it passed on has it, or else one
    // that has changed. Then comes one after which it did not go on, one that it ended like, one
    // that is known to be enough, and last the one that failed first.
    bool is_new = false;
    for (size_t below = at;
         below < trail.size() && (below == at || trail[below].depth > suspect.depth); ++below)
      is_new |= trail[below].slow ||
                (trail[below].trouble() != Trouble::kNone && IsNew(trail[below].call));
    const bool alike = suspect.trouble() == hop.trouble() || IsNotFound(suspect.call.code);
    const std::array<int, 7> rank = {!guilt.last_resort,
                                     IsPassedOn(suspect.call, hop.call),
                                     is_new,
                                     !suspect.went_on,
                                     !suspect.slow,
                                     alike,
                                     guilt.need};
    guilty.emplace_back(rank, at, guilt.doubt);
  }
  if (guilty.empty()) return visit({hop, row.second.lines[index], failures, own});

  const auto [rank, at, doubt] = std::ranges::max(guilty);
  for (const auto& [its_rank, other, its_doubt] : guilty) {
    if (other == at || !std::equal(rank.begin(), rank.end() - 1, its_rank.begin()) ||
        is_cut_short(other))
      continue;
    HandDown(row, other, failures, rival, [&](Origin origin) {
      origin.second = true;
      visit(origin);
    });
  }
  if (is_cut_short(at)) return visit({hop, row.second.lines[index], failures, own});
  if (doubt == Rival::kMayIgnoreIt && !trail[at].went_on) {
    // The nearest caller will do, but a plainer doubt further up stays.
    if (!HeedsIt(hop.call, trail[at].call) &&
        (rival.doubt == Rival::kNone || rival.doubt == Rival::kFailsWithIt))
      rival = {Rival::kFailsWithIt, hop.call.callee};
  } else if (doubt != Rival::kNone) {
    rival = {doubt, hop.call.callee};
  }
  HandDown(row, at, failures, rival, visit);
}

// Whether the hops that serve `caller` are seen to react to that call's failure: they pass its
// refusal on, or leave out calls that they usually make.
bool FailureJudge::HeedsIt(const CallKey& caller, const CallKey& call) const {
  if (IsPassedOn(call, caller)) return true;
  const auto per_hop = [&](const Profile::Endpoint& period, const CallKey& other) {
    const auto is_made = [&](const CallKey& key) {
      return IsSameCall(key, other) && key.caller_fate != Fate::kTold;
    };
    return Part(CountIf(period.table, is_made), CountIf(period.table, [&](const CallKey& key) {
                  return HasSameTarget(key, caller);
                }));
  };
  std::set<std::string_view> left_out;
  for (const auto& [other, sums] : before_.table) {
    if (other.caller == call.caller && !HasSameTarget(other, call) &&
        per_hop(before_, other) >= kLeastPart &&
        per_hop(now_, other) < kFew * per_hop(before_, other))
      left_out.insert(NameOf(other));
  }
  // A traced callee that is dead is known only by its address, so it is one of those.
  const bool is_one =
      call.callee.empty() && CountIf(before_.table, std::bind_front(HasSameTarget, call)) == 0;
  return left_out.size() > (is_one ? 1 : 0);
}

FailureJudge::Guilt FailureJudge::Judge(const FailureTable::value_type& row, size_t caller,
                                        size_t index) {
  const auto& [trail, sums] = row;
  const Suspect& suspect = trail[index];
  if (suspect.slow) {  // It must have most of the time that its caller has gained.
    const CallKey& above = trail[caller].call;
    const double gain =
        Part(sums.lines[caller].ns, sums.count) - UsualTime(before_.table, above, {});
    const double its =
        Part(sums.lines[index].ns, sums.count) - UsualTime(before_.table, suspect.call, &above);
    return {gain > 0 && 2 * its > gain};
  }
  if (suspect.trouble() == Trouble::kNone) {  // Only its own calls can speak against it.
    return {std::ranges::any_of(SuspectsOf(trail, index),
                                [&](size_t below) { return Judge(row, index, below).stands; })};
  }
  const auto [known, added] = guilts_.try_emplace({trail[caller].call, {trail, index}});
  if (added) known->second = Weigh(trail[caller], known->first.second);
  return known->second;
}

FailureJudge::Guilt FailureJudge::Weigh(const Suspect& caller, const Sign& suspect) const {
  const CallKey& call = suspect.call;
  const Use use = UseOf(call);
  if (use == Use::kHearsOfFailures) return {};
  if (use == Use::kNew && IsAboutTheSender(call.code)) return {.doubt = Rival::kNewCallee};
  const Hops before = Count(before_, caller, suspect);
  Hops hops = Count(now_, caller, suspect);
  const bool was_got_over = before.sound_with > before.failed_with;
  if (was_got_over && !IsNew(call) && suspect.mended == 0) return {};
  Guilt guilt{.stands = true, .last_resort = suspect.mended > 0 || use == Use::kNew};
  if (use == Use::kNew) {
    guilt.doubt = Rival::kOnlyReports;
  } else if (hops.sound_with == 0 && hops.sound <= kEdges * hops.failed_with &&
             before.failed_with == 0) {
    guilt.doubt = Rival::kMayIgnoreIt;
  }
  if (hops.failed_with == 0) {
    hops = before;
  } else if (hops.sound == 0 && was_got_over) {
    std::tie(hops.sound, hops.sound_with) = std::pair(before.sound, before.sound_with);
  }
  const Hops alone = Count(now_, caller, suspect, true);
  const Hops earlier = lead_up_ != nullptr ? Count(*lead_up_, caller, suspect, true) : Hops();
  const double need =
      alone.failed_with + earlier.failed_with - alone.sound_with - earlier.sound_with;
  // A dead callee is known only by its addresses, and each has a part of the calls.
  const bool in_most = hops.failed_with >= kMost * hops.failed ||
                       (call.outcome == Outcome::kRefused && hops.sound_with == 0);
  guilt.need = need <= -kLeastSound ? -1 : need >= kLeastSound || in_most;
  if (earlier.failed_with - earlier.sound_with >= kLeastSound && guilt.need > 0) guilt.need = 2;
  if (hops.sound == 0 && guilt.need < 0) return {};
  // A hop that comes to refuse with its callee's new code passes that on.
  if (hops.sound_with == 0 || (IsPassedOn(call, caller.call) && suspect.mended == 0 && IsNew(call)))
    return guilt;
  // A hop that has had its answer in the end fails for the tries before only if no other gets by.
  if (suspect.mended > 0) return hops.sound_with < kFew * hops.failed_with ? guilt : Guilt();
  // An error that is new, and in every failure, needs less to speak for it, and nothing more if the
  // failing hops left their other calls at once.
  const auto is_cancelled = [&](const CallKey& key) {
    return key.caller == call.caller && key.caller_fate == Fate::kTold;
  };
  const bool in_all = hops.failed_with == hops.failed;
  if (in_all && IsNew(call) && CountIf(now_.table, is_cancelled) >= kNearlyAll * hops.failed)
    return guilt;
  const double bar = !IsNew(call) || hops.failed_with < (1 - kFew) * hops.failed ? kBeyondChance
                     : in_all                                                    ? 1
                              : kBeyondChance / 2;
  if (hops.sound >= kLeastSound && (hops.StandsOut(bar) || alone.StandsOut(bar))) return guilt;
  // So few may be chance, as when only one of two like calls is needed.
  const bool few = hops.sound < kLeastSound ||
                   hops.sound_with < std::min(kLeastSound, kEdges * hops.failed_with);
  return few && IsNew(call) ? Guilt{true, hops.sound < kLeastSound, Rival::kMayIgnoreIt, guilt.need}
                            : Guilt();
}

bool FailureJudge::Hops::StandsOut(double bar) const {
  return Contrast(failed_with, failed, sound_with, sound) > bar;
}

FailureJudge::Hops FailureJudge::Count(const Profile::Endpoint& period, const Suspect& caller,
                                       const Sign& suspect, bool alone) {
  const bool unseen = caller.call.fate == Fate::kUnseen;
  const auto serves_it = [&](const CallKey& key) {
    return unseen ? HasSameTarget(key, caller.call) : IsSameCall(key, caller.call);
  };
  Hops hops{.sound = CountIf(period.table, [&](const CallKey& key) {
              return serves_it(key) && key.fate < Fate::kRefused && !IsNotFound(key.code) &&
                     !(unseen && HasFailedCaller(key));
            })};
  for (const auto& [trail, sums] : period.failures) {
    for (size_t index = 0; index < trail.size(); ++index) {
      const Suspect& hop = trail[index];
      const bool sound = index == 0 && hop.trouble() == Trouble::kNone;
      if (hop.slow || !serves_it(hop.call) || (!sound && hop.trouble() != caller.trouble()))
        continue;
      bool met = false;
      bool met_another = false;
      for (const size_t at : SuspectsOf(trail, index)) {
        const Suspect& its = trail[at];
        if (its.slow || !HasSameTrouble(its.call, suspect.call) ||
            Sign(trail, at).passes_on != suspect.passes_on) {
          met_another |= its.trouble() >= hop.trouble() && its.trouble() != Trouble::kNone &&
                         its.mended == 0 && (its.trouble() == Trouble::kFailure || !sound);
        } else {
          met |= its.mended == 0 ? suspect.mended == 0 || sound
                                 : suspect.mended > 0 && its.mended >= suspect.mended;
        }
      }
      if (alone && met_another) {
        hops.sound -= sound ? sums.count : 0;
        continue;
      }
      if (!sound) hops.failed += sums.count;
      if (met) (sound ? hops.sound_with : hops.failed_with) += sums.count;
    }
  }
  hops.sound = std::max(hops.sound, hops.sound_with);
  return hops;
}

// An error tracker is called by hops that fail whatever it answers.
FailureJudge::Use FailureJudge::UseOf(const CallKey& call) const {
  const auto to_it = [&](const CallKey& key) { return HasSameTarget(key, call); };
  const bool was_called = CountIf(before_.table, to_it) > 0;
  const auto answered = [&](const CallKey& key) {
    return (was_called ? to_it(key) : IsSameCall(key, call)) &&
           TroubleOf(key.fate) == Trouble::kNone && !IsNotFound(key.code);
  };
  // In the range, hops may fail for their next call to it.
  const CallTable& table = was_called ? before_.table : now_.table;
  const double in_vain =
      CountIf(table, [&](const CallKey& key) { return answered(key) && HasFailedCaller(key); });
  // Amid another outage, every call is in vain.
  const bool in_outage = was_called && 2 * before_.failed > before_.latencies.Count();
  if (in_vain > 0 && in_vain >= kNearlyAll * CountIf(table, answered) && !in_outage)
    return Use::kHearsOfFailures;
  // What gives no answer at an address may be a known callee that has moved.
  const auto helps = [&](const CallKey& key) {
    return key.caller_fate < Fate::kRefused &&
           (to_it(key) ||
            (key.caller == call.caller && call.callee.empty() && call.fate == Fate::kDropped));
  };
  if (before_.table.empty() || CountIf(now_.table, helps) + CountIf(before_.table, helps) > 0)
    return Use::kHelps;
  return was_called && TroubleOf(call) == Trouble::kRefusal ? Use::kHearsOfFailures : Use::kNew;
}

bool FailureJudge::IsNew(const CallKey& call) const {
  const auto has_it = [&](const CallKey& key) { return HasSameTrouble(key, call); };
  const auto is_like = [&](const CallKey& key) { return IsSameCall(key, call); };
  return RateOf(now_, call, has_it, is_like) > kNoChange * RateOf(before_, call, has_it, is_like);
}

// Whether calls that were given up would have taken as long before. Their limit is then too short,
// which is the caller's doing.
bool FailureJudge::IsLeftTooSoon(const CallKey& call) const {
  if (!IsGivenUp(call) || call.caller.empty()) return false;
  Histogram waits;
  for (const auto& [key, sums] : now_.table) {
    if (IsSameCall(key, call) && IsGivenUp(key) && key.caller_fate != Fate::kTold)
      waits += sums.latencies;
  }
  const int limit = Histogram::BucketOf(waits.Percentile(50));
  const auto share = [&](const CallTable& table) {
    double as_long = 0;
    for (const auto& [key, sums] : table) {
      if (IsSameCall(key, call))
        as_long += IsGivenUp(key) ? sums.calls : sums.latencies.CountFrom(limit + 1);
    }
    return Part(as_long, CountIf(table, [&](const CallKey& key) { return IsSameCall(key, call); }));
  };
  return limit > 0 && kNoChange * share(before_.table) >= share(now_.table);
}

bool FailureJudge::HasChanged(const CallKey& call) {
  const Trouble trouble = TroubleOf(call);
  if (trouble == Trouble::kRefusal && !call.caller.empty()) {
    const Use use = UseOf(call);
    if (use == Use::kHearsOfFailures || (use == Use::kNew && IsAboutTheSender(call.code)))
      return false;
  }
  const auto to_it = [&](const CallKey& key) { return HasSameTarget(key, call); };
  const auto is_ill = [&](const CallKey& key) { return to_it(key) && TroubleOf(key) == trouble; };
  if ((1 - kLeastPart) * RateOf(now_, call, is_ill, to_it) <= RateOf(before_, call, is_ill, to_it))
    return false;
  if (const double usual = CountIf(before_.table, is_ill);
      usual > 0 && !call.callee.empty() &&
      Contrast(CountIf(now_.table, is_ill), CountIf(now_.table, to_it), usual,
               CountIf(before_.table, to_it)) < kBeyondChance)
    return false;
  // A limit that is too short is news here only if its callers are seen to do without the answer.
  const auto got_over = [&](const CallKey& key) {
    return IsSameCall(key, call) && IsGivenUp(key) && key.caller_fate < Fate::kRefused;
  };
  const auto succeeds = [](const CallKey& key) {
    return key.caller.empty() && key.fate == Fate::kFine;
  };
  return !IsLeftTooSoon(call) ||
         (CountIf(now_.table, got_over) > 0 && CountIf(now_.table, succeeds) > 0);
}

}  // namespace stitch
