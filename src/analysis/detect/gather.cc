#include "analysis/detect/gather.h"

#include <cmath>
#include <map>
#include <ranges>

#include "analysis/detect/detect.h"
#include "analysis/detect/harm.h"
#include "analysis/detect/periods.h"

namespace stitch {
namespace {

using enum Incident::Kind;

bool IsOfOneSort(const Incident& a, const Incident& b) {
  return a.kind == b.kind || (!a.of_failures() && !b.of_failures());
}

bool EndsWithin(const Incident& one, const Incident& other) {
  return one.lasted().end <= other.lasted().end + Policy::kLongestLull + other.precision;
}

// The signs of one culprit at one entry tier that make one stretch of time. The first is the
// greatest, and all have the times of the whole.
struct Trouble {
  const Incident& lead() const { return signs[0]; }
  bool ShowsAt(const Traffic& traffic) const {
    return std::ranges::count(signs, traffic, &Incident::traffic) > 0;
  }

  std::vector<Incident> signs;
};

// So many at least, allowing for chance.
double SurelyHarmed(const Incident& sign) {
  const double harmed = std::max(sign.gauge.Harmed(sign.now, sign.usual), 1.0);
  return std::max(harmed - std::sqrt(harmed), 1.0);
}

Window TimeToShow(const Incident& sign) {
  return static_cast<Window>(Policy::kMissedHarm * Length(sign.range) / SurelyHarmed(sign));
}

bool IsOfOneTrouble(const Incident& a, const Incident& b) {
  if (a.traffic.entry != b.traffic.entry || a.traffic.origin != b.traffic.origin ||
      a.site != b.site || !IsOfOneSort(a, b) || a.culprit.has_value() != b.culprit.has_value())
    return false;
  if (a.from_the_start != b.from_the_start && !BeganTogether(a, b)) return false;
  if (!a.culprit) return Overlap(a, b);
  // Among a tier's usual failures, an endpoint's new ones show with blurred ends.
  const auto accounts_for = [](const Incident& part, const Incident& tier) {
    return part.of_failures() && part.traffic.endpoint && !tier.traffic.endpoint &&
           tier.gauge.ShareIn(tier.usual).hits > 0 &&
           part.gauge.Harmed(part.now, part.usual) >=
               Policy::kScatteredShare * tier.gauge.Harmed(tier.now, tier.usual);
  };
  // A gap in which it would have harmed only a few shows no end.
  const Window gap =
      std::clamp(std::max(TimeToShow(a), TimeToShow(b)), Policy::kBrief, Policy::kLongestLull);
  const bool ended_together = a.ended && b.ended && std::abs(*a.ended - *b.ended) <= Policy::kBrief;
  const bool moved = a.host != b.host && a.host != 0 && b.host != 0;
  return a.culprit->tier == b.culprit->tier && a.culprit->kind == b.culprit->kind &&
         (a.traffic == b.traffic && !moved
              ? Meet(Around(a.lasted(), gap), b.lasted())
              : Overlap(a, b) && (BeganTogether(a, b) || ended_together || accounts_for(a, b) ||
                                  accounts_for(b, a)));
}

// The greatest sign dates it, and any whose series is usually empty. In the others a usual request
// may pass for its first or last. And an endpoint may be too quiet to show an end.
void ShareTimes(Trouble& trouble) {
  std::vector<Incident>& signs = trouble.signs;
  std::ranges::stable_sort(signs, std::greater(), &Incident::rank);
  // Long gaps between a few requests may pass for a rhythm.
  if (signs[0].earlier.empty())
    std::erase_if(signs, [](auto& one) { return !one.earlier.empty(); });
  // Nor is a slight or harmless change of the culprit's time, before or after, a part of it.
  std::erase_if(signs, [lead = signs[0]](const Incident& one) {
    return one.kind == kSlow &&
           (one.own_part == 0 || one.gain() < Policy::kGoneShare * lead.gain()) &&
           !Overlap(one, lead);
  });
  const Incident lead = signs[0];
  const auto harmed = [](const Incident& of) { return of.gauge.Harmed(of.now, of.usual); };
  const auto is_exact = [](const Incident& sign) {
    return sign.of_failures() ? sign.gauge.ShareIn(sign.usual).hits == 0
                              : sign.usual.slowest < Policy::kLatencySlack;
  };
  auto dating = signs | std::views::filter([&](const Incident& sign) {
                  if (&sign == &signs[0] || sign.own_part == 0) return &sign == &signs[0];
                  return is_exact(sign) ||
                         (sign.of_failures() ? harmed(sign) >= 2 * harmed(lead)
                                             : sign.test.height >= std::min(Policy::kTwofold,
                                                                            lead.test.height / 2));
                });
  Incident first = lead;
  Window last = lead.lasted().end;
  for (const Incident& sign : dating) {
    const bool goes_on = sign.traffic == lead.traffic && sign.culprit == lead.culprit &&
                         sign.culprit && 2 * sign.gain() >= lead.gain();
    const Window slack = is_exact(sign) || goes_on || sign.kind == kHang ? 0 : Policy::kLongestLull;
    if (sign.lasted().begin + slack < first.lasted().begin) first = sign;
    if (sign.lasted().end - slack > last) last = sign.lasted().end;
  }
  const bool over = std::ranges::none_of(dating, [&](const Incident& sign) {
    const auto outlasts = [&](const Incident& wider) {
      return wider.ended && !wider.traffic.endpoint && !sign.from_the_start &&
             *wider.ended >= sign.range.end;
    };
    return !sign.ended && sign.range.end + Policy::kLull >= last &&
           std::ranges::none_of(signs, outlasts);
  });
  // Where it harms few requests, it may have been there for a while before the first, and after the
  // last. Those that a hang held up came over all of its time, unless they came at once.
  const auto spread = [&](const Incident& sign) {
    const auto older = [&](int eighths) {
      return sign.now.histogram.CountFrom(
          Histogram::BucketOf(StartOf(Length(sign.lasted())) / 8 * eighths));
    };
    return (sign.kind == kHang || sign.first_end != 0) && older(1) > older(7);
  };
  double at_its_start = 0;
  double at_its_end = 0;
  for (const Incident& sign : signs) {
    const double more = SurelyHarmed(sign);
    const bool held_up =
        !sign.of_failures() && sign.now.histogram.Percentile(100) >= Policy::kPlainHang;
    at_its_start = std::max(at_its_start, spread(sign) ? more / Length(sign.lasted())
                                          : held_up    ? INFINITY
                                                       : more / Length(sign.range));
    at_its_end = std::max(at_its_end, held_up ? INFINITY : more / Length(sign.range));
  }
  const auto leeway = [](double rate) {
    return rate * kSecondWindows < Policy::kDatedBy
               ? static_cast<Window>(Policy::kMissedHarm / rate)
               : 0;
  };
  for (Incident& sign : signs) {
    sign.vague_start = sign.earlier.empty() && !sign.from_the_start ? leeway(at_its_start) : 0;
    sign.vague_end = over && sign.earlier.empty() ? leeway(at_its_end) : 0;
    if (first.began) std::tie(sign.began, sign.precision) = std::pair(first.began, first.precision);
    sign.ended = over ? std::optional(last) : std::nullopt;
    if (Meet(sign.range, sign.lasted())) sign.range = Common(sign.range, sign.lasted());
  }
}

std::vector<Trouble> TroublesOf(std::vector<Incident> signs) {
  std::vector<Trouble> troubles;
  for (auto next = signs.begin(); next != signs.end();) {
    const auto first = next++;
    for (auto known = first; known != next; ++known) {
      next = std::stable_partition(next, signs.end(), std::bind_front(IsOfOneTrouble, *known));
    }
    ShareTimes(troubles.emplace_back(Trouble{{first, next}}));
  }
  return troubles;
}

// One cause slows requests in several ways at once, and others then wait for those.
bool ComesOfOneCause(const Trouble& lesser, const Trouble& greater) {
  const Incident &one = lesser.lead(), &other = greater.lead();
  if (one.of_failures() || other.of_failures() || one.traffic.entry != other.traffic.entry ||
      one.traffic.origin != other.traffic.origin || !Overlap(one, other) || !EndsWithin(one, other))
    return false;
  // A few requests that hang move no percentile, so they are no part of a rise.
  if (std::max(one.gauge.percentile, other.gauge.percentile) == 100 && one.kind != other.kind)
    return false;
  const auto is_shared = [&](const Incident& sign) { return greater.ShowsAt(sign.traffic); };
  const auto follows = [&](const Incident& wait, const Incident& cause) {
    return wait.culprit->kind == Kind::kRunqueue
               ? BeganTogether(wait, cause)
               : wait.lasted().begin + Policy::kLongestLull >= cause.lasted().begin;
  };
  const bool together = BeganTogether(one, other) && one.culprit->tier == other.culprit->tier;
  // Whether a greater wait comes of a cause, only its explanation can tell.
  if (!one.only_waits()) return together && !other.only_waits();
  return together || follows(one, other) ||
         (other.only_waits() && follows(other, one) &&
          std::ranges::any_of(lesser.signs, is_shared));
}

void JoinThoseOfOneCause(std::vector<Trouble>& troubles) {
  std::ranges::stable_sort(troubles, std::greater(), [](auto& one) { return one.lead().gain(); });
  std::vector<Trouble> joined;
  for (Trouble& lesser : troubles) {
    const auto greater = std::ranges::find_if(joined, std::bind_front(ComesOfOneCause, lesser));
    if (greater == joined.end()) {
      joined.push_back(std::move(lesser));
      continue;
    }
    const Incident whole = greater->lead();
    if (whole.only_waits() || !lesser.lead().only_waits())
      std::ranges::move(lesser.signs, std::back_inserter(greater->signs));
    for (Incident& sign : greater->signs) {
      std::tie(sign.began, sign.vague_start) = std::pair(whole.began, whole.vague_start);
      std::tie(sign.ended, sign.vague_end) = std::pair(whole.ended, whole.vague_end);
      sign.range = Common(sign.range, sign.lasted());
    }
  }
  troubles = std::move(joined);
}

// Time-outs come of their callee's delay while that lasts, and else of their caller's limit.
std::optional<Window> TurnOfTimeOuts(const Trouble& trouble, std::span<const Trouble> all) {
  const Incident& lead = trouble.lead();
  if (!lead.of_failures() || lead.culprit->kind != Kind::kWait) return std::nullopt;
  const Window end =
      std::ranges::max(trouble.signs, {}, [](auto& one) { return one.range.end; }).range.end;
  std::optional<Window> cut;
  for (const Trouble& delay : all) {
    const Incident& slow = delay.lead();
    if (slow.of_failures() || !HaveOneTier(slow, lead) ||
        slow.traffic.entry != lead.traffic.entry || slow.test.height < Policy::kTwofold)
      continue;
    for (const Window edge : {slow.lasted().begin, slow.ended.value_or(0)}) {
      // A delay that holds up few requests may show for longer elsewhere.
      const auto spans = [&](const Trouble& other) {
        return other.lead().culprit == slow.culprit &&
               Meet(Around(other.lead().lasted(), -Policy::kLull), {edge, edge + 1});
      };
      if (edge >= lead.lasted().begin + Policy::kLongestLull &&
          edge + Policy::kLongestLull <= end && std::ranges::none_of(all, spans))
        cut = edge;
    }
  }
  return cut;
}

// Waits for a CPU or for each other have many causes. Where they have long been steady and then
// multiply, another has come on top.
std::optional<Window> StepInAWait(const Incident& wait, const Series& series) {
  const Scale* scale = series.ShortestOver(wait.lasted());
  if (!wait.only_waits() || scale == nullptr) return std::nullopt;
  const Timeline all = scale->Of(wait.traffic);
  for (const double percentile : {std::min(wait.gauge.percentile, 99.0), 50.0}) {
    const History history(BlocksIn(all, wait.lasted()), Gauge::Latency(percentile));
    for (const Incident& step : history.rises() | std::views::reverse) {
      if (step.test.height >= Policy::kMinorHeight && step.earlier.empty() &&
          Length(step.baseline) >= 2 * Policy::kLongestLull && Length(step.range) >= Policy::kLull)
        return step.began;
    }
  }
  return std::nullopt;
}

// One culprit may have two causes in turn. Each such time is a trouble of its own.
void PartByCause(std::vector<Trouble>& troubles, const Series& series) {
  for (size_t at = 0; at < troubles.size(); ++at) {
    const Incident& lead = troubles[at].lead();
    const std::optional<Window> cut =
        lead.of_failures() ? TurnOfTimeOuts(troubles[at], troubles) : StepInAWait(lead, series);
    if (!cut || !lead.earlier.empty()) continue;
    const auto keep = [](Trouble part, WindowRange time) {
      std::erase_if(part.signs, [&](const Incident& sign) {
        return Length(Common(sign.range, time)) < std::min(Policy::kLull, Length(sign.range));
      });
      for (Incident& sign : part.signs) {
        sign.range = Common(sign.range, time);
        (time.begin > 0 ? sign.began : sign.ended) = time.begin > 0 ? time.begin : time.end;
      }
      return part;
    };
    Trouble earlier = keep(troubles[at], {0, *cut});
    Trouble later = keep(troubles[at], {*cut, INT64_MAX});
    if (earlier.signs.empty() || later.signs.empty()) continue;
    troubles[at--] = std::move(earlier);
    troubles.push_back(std::move(later));
  }
}

// Time of no known kind may be the same cause on a host that has fallen behind. If it takes over
// from one that was as great, it is no new rise.
void DateTheUnknown(std::vector<Trouble>& troubles) {
  for (Trouble& trouble : troubles) {
    const Incident unknown = trouble.lead();
    if (unknown.of_failures() || unknown.culprit->kind != Kind::kUnknown) continue;
    const auto earlier = std::ranges::find_if(troubles, [&](const Trouble& other) {
      const Incident& known = other.lead();
      return known.kind == kSlow && known.traffic.entry == unknown.traffic.entry &&
             known.lasted().begin < unknown.lasted().begin &&
             std::abs(known.lasted().end - unknown.lasted().begin) <= Policy::kBrief &&
             std::abs(std::log(known.gain() / unknown.gain())) < Policy::kTwofold;
    });
    if (earlier == troubles.end()) continue;
    for (Incident& sign : trouble.signs) sign.began = earlier->lead().began;
  }
}

// A dead callee has a series for each of its addresses. Together they may show the moment.
void DateByAllFailures(Incident& part, std::span<const Incident> signs) {
  if (!part.of_failures() || part.own_part < Policy::kLeastPart) return;
  for (const Incident& all : signs) {
    if (all.culprit || all.site || all.kind != part.kind || all.traffic != part.traffic ||
        SurelyHarmed(all) * kSecondWindows < Policy::kDatedBy * Length(all.range))
      continue;
    const Window earlier = part.lasted().begin - all.lasted().begin;
    const Window later = all.lasted().end - part.lasted().end;
    if (earlier >= 0 && earlier < part.vague_start)
      std::tie(part.began, part.vague_start) = std::pair(all.began, 0);
    if (all.ended && later >= 0 && later < part.vague_end)
      std::tie(part.ended, part.vague_end) = std::pair(all.ended, 0);
  }
}

class Gatherer {
 public:
  Gatherer(const Series& series, const Search& search, std::span<const Incident> signs)
      : series_(series), signs_(signs), harm_(series, search, signs) {}

  // Those with a culprit come first. Latency alone tells only of what they leave over: a rise that
  // is spread over many, or results that have no culprits' series.
  std::vector<Incident> Incidents() {
    std::vector<Trouble> named =
        TroublesOf(Signs([](auto& one) { return one.culprit.has_value(); }));
    JoinThoseOfOneCause(named);
    PartByCause(named, series_);
    DateTheUnknown(named);
    Tell(std::move(named));
    Tell(TroublesOf(Signs([](auto& one) { return !one.culprit && !one.site; })));
    Tell(TroublesOf(Signs([](auto& one) { return one.site.has_value(); })));
    return std::move(told_);
  }

 private:
  std::vector<Incident> Signs(const auto& wanted) const {
    std::vector<Incident> some;
    std::ranges::copy_if(signs_, std::back_inserter(some),
                         [&](const Incident& one) { return one.test.is_rise() && wanted(one); });
    return some;
  }

  // A host, an edge or calls that no user made may only show what is told already.
  bool IsTold(const Incident& part) const {
    return part.of_a_part() && std::ranges::any_of(told_, [&](const Incident& whole) {
             const bool alike = part.of_failures()
                                    ? part.kind == whole.kind && part.site && whole.of_a_part() &&
                                          !whole.site && part.site->tier == whole.traffic.entry
                                    : !whole.of_failures() && (part.site || !whole.of_a_part());
             return alike && Overlap(part, whole) && BeganTogether(part, whole) &&
                    EndsWithin(part, whole);
           });
  }

  void Tell(std::vector<Trouble> troubles) {
    const size_t known = told_.size();
    std::ranges::stable_sort(troubles, {}, [](const Trouble& one) {
      return std::pair(one.lead().of_a_part(), -one.lead().rank);
    });
    const auto measure = [&](const Trouble& trouble, const std::vector<const Trouble*>& real) {
      std::vector<const Incident*> others;
      for (const Incident& sign : signs_) {
        // Callers may get over a callee's errors, and are then often quicker.
        if (sign.kind >= kStop || (sign.site && sign.of_failures() &&
                                   trouble.lead().kind == kSlow && !trouble.lead().site))
          others.push_back(&sign);
      }
      for (const Incident& sign : beside_) others.push_back(&sign);
      for (const Trouble* other : real) {
        if (other == &trouble) continue;
        for (const Incident& sign : other->signs) others.push_back(&sign);
      }
      return IsTold(trouble.lead()) ? std::nullopt : harm_.Measure(trouble.signs, others);
    };
    std::vector<const Trouble*> real;
    real.reserve(troubles.size());
    for (const Trouble& trouble : troubles) real.push_back(&trouble);
    // What does no harm is neither another's rival nor kept out of its baseline.
    for (const bool again : {false, true}) {
      if (again && real.size() == troubles.size()) break;
      told_.resize(known);
      const std::vector<const Trouble*> all = std::exchange(real, {});
      for (const Trouble& trouble : troubles) {
        if (std::optional<Incident> incident = measure(trouble, all)) {
          DateByAllFailures(*incident, signs_);
          told_.push_back(std::move(*incident));
          real.push_back(&trouble);
        }
      }
    }
    for (const Trouble* trouble : real)
      beside_.insert(beside_.end(), trouble->signs.begin(), trouble->signs.end());
  }

  const Series& series_;
  std::span<const Incident> signs_;
  Harm harm_;
  std::vector<Incident> told_;
  std::vector<Incident> beside_;  // The signs of those, up to the last call of Tell.
};

// Each keeps the part of its range that the question is about.
void Rank(const Series& series, const Search& search, std::vector<Incident>& incidents) {
  const WindowRange range = search.range;
  for (Incident& each : incidents) {
    const Window age = each.kind == kHang ? 0 : range.begin - each.lasted().begin;
    const bool rests =
        !each.ended && !each.earlier.empty() && each.range.end + Policy::kLongestLull <= range.end;
    const auto took_over = [&](const Incident& next) {
      return !next.ended && next.kind == each.kind && next.traffic.entry == each.traffic.entry &&
             std::abs(next.lasted().begin - each.lasted().end) <= Policy::kBrief;
    };
    const bool over =
        each.ended &&
        (!search.cut_off || (each.of_failures() && std::ranges::any_of(incidents, took_over)));
    each.rank *= (rests && search.of_now ? Policy::kBetweenTimes : 1) *
                 (each.traffic.endpoint ? Policy::kOfEndpoint : 1) *
                 (!each.of_users() ? Policy::kOfAPart : 1) * (over ? Policy::kOver : 1) *
                 (age > 60 * kMinuteWindows ? Policy::kVeryOld
                  : age > Policy::kLookBack ? Policy::kOld
                                            : 1);
    each.vague_end = std::clamp<Window>(range.end - each.lasted().end, 0, each.vague_end);
    const Window whole = Length(each.range);
    each.range =
        Common(each.range,
               search.of_now ? WindowRange{each.range.end - kMinuteWindows, range.end} : range);
    const Scale* scale = series.ShortestWithSites(each.range);
    if (each.site && each.kind == kSlow && scale != nullptr && Length(each.range) < whole)
      each.now = SumOf(scale->At(*each.site, each.range));
  }
  std::erase_if(incidents, [](const Incident& each) {
    return each.site && each.kind == kSlow &&
           each.gauge.Level(each.now) < each.gauge.Level(each.usual) + Policy::kLeastHeight;
  });
  const auto requests = [&](const Incident& of) {
    return series.total.Of(of.traffic.entry).Count();
  };
  for (Incident& part : incidents) {
    for (const Incident& main : incidents) {
      if (!main.of_users() || !Meet(main.lasted(), part.lasted()) || &main == &part) continue;
      // Probes are quick, so an incident that they share with the main traffic multiplies them
      // more.
      const bool probes = main.test.height >= Policy::kTwofold && main.kind == part.kind &&
                          requests(part) < Policy::kMinorEntry * requests(main);
      const bool slight = main.kind == kHang && part.kind == kSlow &&
                          (part.gain() < Policy::kGreatRise || part.beside_a_hang);
      // A small part's rise may show in the whole only now and then.
      Window shown = 0;
      for (const Incident& other : incidents) {
        if (other.of_users() && other.kind == part.kind &&
            other.traffic.entry == main.traffic.entry)
          shown += EndsWithin(part, other) && Overlap(other, part) ? Length(part.lasted())
                   : other.culprit ? Length(Common(other.lasted(), part.lasted()))
                                   : 0;
      }
      if (part.site && main.kind == part.kind && main.traffic.entry == part.traffic.entry &&
          2 * shown < Length(part.lasted())) {
        part.rank = std::max(part.rank, main.rank * 2);
      } else if (probes || !part.of_users() || slight) {
        part.rank = std::min(part.rank, main.rank / 2);
      }
    }
  }
  // On a busy machine there are always waits. One that is over, or old, comes after what is new.
  for (Incident& wait : incidents) {
    for (const Incident& news : incidents) {
      const auto is_old = [&](const Incident& of) {
        return of.ended || of.lasted().begin + Policy::kLookBack < range.end;
      };
      if (search.of_now && wait.only_waits() && wait.kind == kSlow && is_old(wait) &&
          !is_old(news) && !news.only_waits() && (news.of_users() || news.kind == kHang))
        wait.rank = std::min(wait.rank, news.rank / 2);
      // Nor does a slight rise at the front hide what hangs behind it.
      if (news.kind == kHang && !news.ended && wait.kind == kSlow &&
          wait.gain() < Policy::kGreatRise)
        wait.rank = std::min(wait.rank, news.rank / 2);
    }
  }
  std::ranges::stable_sort(incidents, std::greater(), [](const Incident& each) {
    return std::tuple(each.rank, each.of_users(), each.test.height);
  });
}

}  // namespace

bool HaveOneTier(const Incident& a, const Incident& b) {
  return a.culprit && b.culprit && a.culprit->tier == b.culprit->tier;
}

// Failures have no causes, so a rise tells them, unless it has little of their time.
bool ComeTogether(const Incident& rise, const Incident& failing) {
  const bool brief =
      rise.ended && Policy::kOften * Length(rise.lasted()) < Length(failing.lasted());
  return !rise.of_failures() && Overlap(rise, failing) && rise.of_a_part() <= failing.of_a_part() &&
         (failing.site || rise.traffic.entry == failing.traffic.entry) &&
         (HaveOneTier(rise, failing) ? !failing.from_the_start
                                     : BeganTogether(rise, failing) && !brief);
}

std::vector<Incident> Gather(const Series& series, const Search& search,
                             std::vector<Incident> signs) {
  for (Incident& sign : signs) sign.behind_the_front = search.front.IsBehind(sign.traffic);
  std::vector<Incident> incidents = Gatherer(series, search, signs).Incidents();
  std::erase_if(incidents, [&](const Incident& each) {
    return each.began && each.lasted().end <= search.range.begin;
  });
  Rank(series, search, incidents);
  return incidents;
}

}  // namespace stitch
