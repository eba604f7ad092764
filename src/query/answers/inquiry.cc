#include "query/answers/inquiry.h"

#include <functional>
#include <ranges>

#include "analysis/detect/compare.h"
#include "analysis/detect/periods.h"
#include "query/answers/finding_text.h"
#include "query/answers/glossary.h"
#include "query/answers/reading.h"
#include "query/answers/sentence.h"
#include "query/answers/silences.h"
#include "query/answers/words.h"

namespace stitch {
namespace {

using enum Incident::Kind;

constexpr size_t kMostOthers = 3;  // Beyond these, each further entry tier has one.
constexpr size_t kMostExamined = 2 * (1 + kMostOthers);  // Some only repeat a cause.
constexpr size_t kMostPassedOver = 16;
constexpr double kTail = 99.9;

constexpr double kNamedShare = 0.25;  // A sentence has such a cause.

bool HasCause(const Finding& finding, const Owner& owner, double share = Policy::kGoneShare) {
  const auto is_it = [&](const Cause& cause) {
    return cause.share >= share && MayBeOne(cause.owner, owner);
  };
  return std::ranges::any_of(finding.verdict.causes, [&](const Cause& cause) {
    return is_it(cause) || std::ranges::any_of(cause.via, is_it);
  });
}

// Where messages cannot be read, what is left over of a connection's traffic passes for calls of no
// request. Their time runs from one guess to the next, through waits that are for nothing.
bool IsOnlyBetweenMessages(const Finding& finding) {
  if (finding.about.traffic.origin == Origin::kOutside || finding.verdict.causes.empty())
    return false;
  const Cause& first = finding.verdict.causes[0];
  const Kind kind = first.owner.kind;
  return (kind == Kind::kWait || kind == Kind::kUnknown) && first.tier() == finding.entry() &&
         first.owner.reason == Reason::kNone && 2 * first.doubtful > first.ns;
}

// It is mostly lost to a crowd on the CPUs that no neighbour, new code or load has brought about.
bool IsOnlyACrowd(const Finding& finding) {
  const Verdict& verdict = finding.verdict;
  if (!finding.rose() || verdict.hang.requests > 0 || ChangeOf(finding) != "slower") return false;
  double waits = 0, all = 0;
  for (const Cause& cause : verdict.causes) {
    const double share = IsOfABusyMachine(cause) ? cause.share : 0;
    all += share;
    waits += cause.owner.kind == Kind::kCpu ? 0 : share;
  }
  return waits >= Policy::kRivalShare && all >= 1 - Policy::kRivalShare;
}

// That leaves nothing to fix, so it comes after what does, unless that is over or far less.
void PutCrowdsLast(std::vector<Finding>& told) {
  if (told.empty() || told[0].failing || !IsOnlyACrowd(told[0])) return;
  const Finding& crowd = told[0];
  const auto cause = std::ranges::find_if(told, [&](const Finding& other) {
    return other.rose() && other.about.of_users() && !other.about.only_waits() &&
           other.OwnShare() >= kNamedShare && !IsOfABusyMachine(other.verdict.causes[0]) &&
           (!other.about.ended || (crowd.about.ended && Overlap(other.about, crowd.about))) &&
           other.verdict.rise >= Policy::kGoneShare * crowd.verdict.rise;
  });
  if (cause != told.end()) std::rotate(told.begin(), cause, cause + 1);
}

// Any machine has busy moments, in which a few requests lose a little time in many ways at once,
// most of all in waits for a CPU. They are true rises, but have no culprit. Nor has a longer one
// that is slight and as scattered.
bool IsBlip(const Finding& finding) {
  const Verdict& verdict = finding.verdict;
  const bool brief = Length(finding.about.range) <= Policy::kBrief;
  if (finding.rose() && IsOnlyBetweenMessages(finding)) return true;
  if (IsOnlyACrowd(finding) && verdict.rise < verdict.baseline.latency) return true;
  if (!finding.rose() || verdict.rise >= Policy::kGreatRise) return false;
  if (verdict.causes.empty()) return brief;
  const Cause& first = verdict.causes[0];
  if (!brief)
    return finding.about.test.height < Policy::kTwofold && first.share < Policy::kScatteredShare;
  return first.share < Policy::kPlainShare || first.owner.kind == Kind::kRunqueue ||
         first.owner.doing == Kind::kRunqueue || first.owner.kind == Kind::kUnknown;
}

// Whether `told` has the time of `one`, so that it need not be told if it has no other cause.
bool Covers(const Incident& told, const Incident& one) {
  const WindowRange near =
      Around(told.lasted(), Policy::kLongestLull + std::max(told.precision, one.precision));
  return (told.traffic.entry == one.traffic.entry || told.of_a_part() || one.of_a_part()) &&
         Overlap(told, one) &&
         (one.of_a_part() || Length(Common(near, one.range)) == Length(one.range));
}

// A culprit that is named beside another has no time of its own if it came with that one.
bool CameWith(const Incident& one, const Incident& told) {
  return !told.culprit || one.of_a_part() ||
         (BeganTogether(one, told) && one.lasted().begin + Policy::kBrief >= told.lasted().begin &&
          one.lasted().end <= told.lasted().end + Policy::kLull + told.precision);
}

// Its own culprit may be named beside another that began with it. Or the explanation leads from its
// culprit on to one that is told.
bool RepeatsRise(const Finding& one, const Finding& told) {
  if (!told.rose() || !Covers(told.about, one.about) || told.verdict.causes.empty()) return false;
  const std::vector<Cause>& causes = one.verdict.causes;
  const auto own = std::ranges::find_if(causes, [&](const Cause& cause) {
    return cause.share >= kNamedShare && CulpritKey::OfTime(cause.owner) == one.about.culprit;
  });
  if (own == causes.end()) return causes.empty() || HasCause(told, causes[0].owner);
  return HasCause(told, own->owner, kNamedShare) &&
         (CameWith(one.about, told.about) || told.about.culprit == one.about.culprit);
}

// Its explanation leads with the culprit of one of `all`. And its own has no part in that, or only
// for a moment, or the other is told in the same words.
bool IsAnothers(const Finding& one, std::span<const Incident> all) {
  const Incident& about = one.about;
  const std::vector<Cause>& causes = one.verdict.causes;
  if (!about.culprit || about.kind != kSlow || causes.empty()) return false;
  const bool has_a_part = std::ranges::any_of(causes, [&](const Cause& cause) {
    return cause.share >= Policy::kGoneShare && CulpritKey::OfTime(cause.owner) == about.culprit;
  });
  return std::ranges::any_of(all, [&](const Incident& other) {
    // A wait is told in place of a cause that shows for only a part of its time.
    if (about.only_waits() &&
        Length(Common(other.lasted(), about.range)) < Policy::kPlainShare * Length(about.range))
      return false;
    const bool alike = other.kind == kSlow && other.traffic == about.traffic &&
                       other.range.begin == about.range.begin &&
                       other.range.end == about.range.end && other.began <= about.began;
    return other.culprit == CulpritKey::OfTime(causes[0].owner) && other.culprit != about.culprit &&
           other.traffic.entry == about.traffic.entry && Overlap(other, about) &&
           (other.lasted().end + Policy::kLongestLull >= about.lasted().end || about.ended) &&
           (alike || !has_a_part || Length(about.range) <= Policy::kBrief);
  });
}

bool RepeatsFailures(const Finding& one, const Finding& told) {
  const Incident& failing = *one.failing;
  if (!told.failing || !Covers(*told.failing, failing) ||
      (!failing.site && told.failing->kind != failing.kind))
    return false;
  const std::vector<Culprit>& culprits = one.failures->culprits;
  const auto is_own = [&](const Culprit& each) {
    const std::string_view name = each.tier.empty() ? each.peer : each.tier;
    return failing.culprit && failing.culprit->tier == CulpritKey::OfFailures(name, {}).tier;
  };
  return std::ranges::all_of(culprits, [&](const Culprit& each) {
    return is_own(each) ? told.failures->Names(each) && CameWith(failing, *told.failing)
                        : told.failures->Names(each) || (failing.site && &each != &culprits[0]);
  });
}

// A host's curve runs on from one culprit's failures into the next one's.
bool IsToldInParts(const Finding& one, std::span<const Finding> told) {
  if (!one.failing || !one.failing->site || one.failures->culprits.size() < 2) return false;
  return std::ranges::all_of(one.failures->culprits, [&](const Culprit& each) {
    return std::ranges::any_of(told, [&](const Finding& other) {
      return other.failing && Overlap(*other.failing, *one.failing) && other.failures->Names(each);
    });
  });
}

// The requests are no slower after all, or only slower than while their culprit turned them down.
// Or the endpoints came in other proportions, and by too little to tell.
bool IsNoChange(const Finding& finding) {
  return finding.rose() && finding.verdict.hang.requests == 0 &&
         (finding.no_slower || (finding.verdict.range.requests > 0 && finding.verdict.rise <= 0) ||
          (finding.about.of_the_mix && !finding.verdict.mix));
}

// Calls were left when others failed, or only report on those. Or another incident's retries meet
// more of the usual errors.
bool IsOnlyAnEcho(const Finding& finding, std::span<const Incident> all) {
  const Incident& failing = *finding.failing;
  const auto is_beside = [&](const Incident& other) {
    return other.of_users() && other.culprit && !HaveOneTier(other, failing) &&
           Overlap(other, failing);
  };
  if (failing.site && failing.site->sort != Site::kHost && finding.failures->culprits.empty() &&
      (Length(failing.baseline) < Policy::kLongestLull ||
       failing.gauge.Harmed(failing.now, failing.usual) < Policy::kLeastRequests))
    return true;
  // The sum of a tier's calls has those that it left, and the failing callee's own edge tells more.
  const auto is_an_edge = [&](const Incident& other) {
    return other.site && other.site->sort != Site::kCalls && other.kind == failing.kind &&
           BeganTogether(other, failing);
  };
  if (failing.site && failing.site->sort == Site::kCalls && finding.failures->culprits.empty() &&
      std::ranges::any_of(all, is_an_edge))
    return true;
  return finding.failures->only_an_echo &&
         (failing.site ? failing.site->sort != Site::kHost || failing.kind == kRefusals
                       : std::ranges::any_of(all, is_beside));
}

// A rise and the failures that come with it have one sentence, in the place of the greater. In
// a list they must also end together, since an incident is stored soon after its end.
void PairFailures(std::vector<Finding>& told, bool lists) {
  for (const bool by_tier : {true, false}) {
    for (size_t at = 0; at < told.size();) {
      const auto failures = told.begin() + at;
      const auto rise = std::ranges::find_if(told, [&](const Finding& other) {
        return failures->about.of_failures() && !other.failing &&
               ComeTogether(other.about, failures->about) &&
               (!lists || std::abs(other.about.lasted().end - failures->about.lasted().end) <
                              Policy::kLookBack) &&
               (!by_tier || HaveOneTier(other.about, failures->about));
      });
      at += rise == told.end() ? 1 : 0;
      if (rise == told.end()) continue;
      std::tie(rise->failing, rise->failures) = std::pair(failures->failing, failures->failures);
      rise->failures_first = failures < rise && rise->verdict.hang.requests == 0;
      if (failures < rise) std::swap(*failures, *rise);
      told.erase(std::max(rise, failures));
    }
  }
}

// A range that has both would pass one off as the other.
bool HasTwoInTurn(const std::vector<Finding>& events) {
  return std::ranges::any_of(events, [&](const Finding& other) {
    const Finding& first = events[0];
    return other.entry() == first.entry() && !Meet(other.about.lasted(), first.about.lasted()) &&
           other.about.culprit != first.about.culprit;
  });
}

// One cause may show at several entry tiers, or in several stretches.
void PutRepeatsLast(const Finding& finding, std::vector<Finding>& others) {
  const auto repeats = [](const Finding& one, const Finding& told, bool at_any_time) {
    const bool fails_so = !one.failures || (told.failures && !one.failures->culprits.empty() &&
                                            told.failing->kind == one.failing->kind &&
                                            told.failures->Names(one.failures->culprits[0]));
    const bool slow_so =
        !one.rose() || (told.rose() && !one.verdict.causes.empty() &&
                        HasCause(told, one.verdict.causes[0].owner, Policy::kScatteredShare));
    return (one.failures || one.rose()) && fails_so && slow_so &&
           (at_any_time || Overlap(one.about, told.about));
  };
  auto news = others.begin();
  for (const bool at_any_time : {true, false}) {
    for (auto next = news; next != others.end(); ++next) {
      const auto tells_it = [&](const Finding& told) { return repeats(*next, told, at_any_time); };
      if (!next->entries.empty() && !tells_it(finding) &&
          std::none_of(others.begin(), news, tells_it))
        std::rotate(news++, next, next + 1);
    }
  }
}

void NoteOthers(std::span<Finding> others, Finding& finding) {
  std::set<std::string_view> entries = {finding.entry()};
  std::vector<std::string_view> further;
  for (Finding& other : others) {
    const Incident& about = other.about;
    const bool at_new_tier = entries.insert(other.entry()).second;
    const std::string entry =
        other.entry() == finding.entry() ? "" : fmt::format(" --entry {}", other.entry());
    if (finding.others.size() >= kMostOthers) {
      if (!at_new_tier) {
        AddNote(finding.note, "There may be more incidents, which `stitch incidents` lists.");
        continue;
      }
      further.push_back(other.entry());
    } else if (about.kind == kHang) {
      AddNote(finding.note, fmt::format("Requests also hang at{}: {}.", entry, Sentence(other)));
    } else {
      AddNote(finding.note, fmt::format("There is another rise at --range {}{}: {}.",
                                        RangeText(about.range), entry, Sentence(other)));
    }
    finding.others.push_back(std::move(other));
  }
  if (further.empty()) return;
  AddNote(finding.note,
          fmt::format("More entry tiers have a rise or a hang: {}.", Listed(further)));
}

}  // namespace

Inquiry::Inquiry(Results& results, const Extent& extent, const Asked& asked, std::launch launch)
    : results_(results),
      extent_(extent),
      asked_(asked),
      reader_(results, extent, asked),
      examiner_(results, extent_, asked_, reader_),
      detected_(
          std::async(launch, [this] { return FindSigns(reader_.series(), reader_.search()); })) {}

void Inquiry::Complete() {
  Series& series = reader_.series();
  signs_ = detected_.get();
  if (reader_.AddCulpritsAround(signs_)) signs_ = FindSigns(series, reader_.search());
  for (Incident& each : signs_) {
    if (each.site)
      each.traffic.entry =
          examiner_.EntryOf(*each.site, each.test.is_rise() ? each.range : reader_.search().range);
  }
  std::erase_if(signs_, [&](const Incident& each) {
    return asked_.traffic.entry && each.traffic.entry != asked_.traffic.entry;
  });
  const std::vector<Incident> events = Detected();
  std::vector<WindowRange> next;
  if (!events.empty()) next = {events[0].range, events[0].baseline};
  if (events.empty() || !reader_.searching()) {
    const Incident main = CompareMain(series, reader_.search(), reader_.searching(), signs_);
    next.insert(next.end(), {main.range, main.baseline});
  }
  series.open = examiner_.CountOpen(std::move(next), signs_);
  AddHangs(series, reader_.search(), signs_);
}

Finding Inquiry::Explain(Incident incident) {
  reader_.Sharpen(incident);
  Finding finding = examiner_.Examine(incident);
  if (incident.of_failures()) examiner_.AddFailures(incident, finding);
  // A greater cause may have the tier's slow requests at every percentile, but not an endpoint's.
  for (const Incident& sign : signs_) {
    if (incident.kind != kSlow || !incident.culprit || incident.only_waits() ||
        finding.OwnShare() >= kNamedShare)
      break;
    if (sign.culprit != incident.culprit || sign.traffic.entry != incident.traffic.entry ||
        sign.traffic == incident.traffic || !sign.traffic.endpoint || !Overlap(sign, incident))
      continue;
    Incident narrower = incident;
    narrower.traffic = sign.traffic;
    if (Finding other = examiner_.Examine(narrower);
        other.OwnShare() >= kNamedShare && 2 * other.verdict.rise > other.verdict.baseline.latency)
      finding = std::move(other);
  }
  return finding;
}

// Each is explained, and told unless that leaves nothing to tell.
std::vector<Finding> Inquiry::Tell(const std::vector<Incident>& incidents, size_t most_examined) {
  std::vector<Finding> told;
  auto next = incidents.begin();
  for (size_t passed = 0; next != incidents.end() && told.size() < most_examined; ++next) {
    const bool slight = next->of_a_part() || Length(next->range) <= Policy::kBrief;
    if (slight && passed > kMostPassedOver + most_examined) continue;
    Finding finding = Explain(*next);
    const bool is_the_range = asked_.range && reader_.search().range.begin == next->range.begin;
    const auto repeats = [&](const Finding& other) {
      return finding.failing ? RepeatsFailures(finding, other) : RepeatsRise(finding, other);
    };
    if (finding.rose() && finding.supply && finding.verdict.hang.requests == 0) {
      idle_ = SupplyText(finding);
    } else if (!is_the_range && IsBlip(finding)) {
      if (blip_.empty() && told.empty()) {
        blip_ = fmt::format("There was a blip at --range {}: {}.", RangeText(finding.about.range),
                            Sentence(finding));
      }
    } else if (!(finding.failing ? IsOnlyAnEcho(finding, incidents)
                                 : IsNoChange(finding) || IsAnothers(finding, incidents)) &&
               std::ranges::none_of(told, repeats) && !IsToldInParts(finding, told)) {
      told.push_back(std::move(finding));
      continue;
    }
    ++passed;
  }
  PairFailures(told, asked_.lists);
  PutCrowdsLast(told);
  for (; next != incidents.end(); ++next)
    told.push_back({.about = *next, .percentile = asked_.percentile});
  return told;
}

// Nothing hides an entry tier's failures while they go on. What they displace joins the others.
void Inquiry::TellPresentFailures(Finding& finding, std::vector<Finding>& others) {
  const auto present = std::ranges::find_if(others, [&](const Finding& other) {
    return other.failing && !other.failing->ended && !(other.rose() && finding.failing) &&
           other.entry() == finding.entry();
  });
  if (present == others.end() || (finding.failing && !finding.failing->ended)) return;
  if (finding.failing && finding.about.ended) return std::swap(finding, *present);
  const std::optional<Incident> past = finding.failing;
  examiner_.AddFailures(*present->failing, finding);
  if (present->rose()) {
    present->failing.reset();
    return present->failures.reset();
  }
  if (!past) return void(others.erase(present));
  *present = examiner_.Examine(*past);
  examiner_.AddFailures(*past, *present);
}

// Nor do they hide its rise.
void Inquiry::TellPresentRise(Finding& finding, std::vector<Finding>& others) {
  if (!finding.about.of_failures() || !finding.failing || finding.failing->ended) return;
  const auto rise = std::ranges::find_if(others, [&](const Finding& other) {
    return other.rose() && !other.about.ended && !other.failing && !other.verdict.causes.empty() &&
           other.entry() == finding.entry();
  });
  if (rise == others.end()) return;
  examiner_.AddFailures(*finding.failing, *rise);
  rise->failures_first = true;
  finding = std::move(*rise);
  others.erase(rise);
}

Finding Inquiry::Why() {
  const Series& series = reader_.series();
  const Search& search = reader_.search();
  std::vector<Finding> events = Tell(Detected(), kMostExamined);
  if (!reader_.searching() && !HasTwoInTurn(events)) {
    blip_.clear();
    std::vector<Incident> whole = Gather(series, search, OverTheRange(series, search, signs_));
    std::ranges::copy_if(Detected(), std::back_inserter(whole), [&](const Incident& each) {
      return each.culprit && each.kind != kHang && Length(each.range) >= Policy::kLull;
    });
    events = Tell(whole, kMostExamined);
  }
  Finding finding =
      events.empty() ? examiner_.Examine(CompareMain(series, search, reader_.searching(), signs_))
                     : std::move(events[0]);
  if (events.empty()) {
    const bool blip =
        !blip_.empty() && (finding.verdict.rise < Policy::kGreatRise || IsBlip(finding));
    // The search has had that glimpse of a baseline too, and has found that it shows nothing.
    const WindowRange calm = finding.about.baseline;
    const bool glimpse =
        reader_.searching() && !asked_.baseline && 2 * Length(calm) < Policy::kBaselineWindows &&
        calm.end + Policy::kBaselineWindows / 2 < finding.about.range.end - Length(calm);
    if (finding.rose() && (blip || glimpse || finding.supply))
      finding.about.test.result = RiseTest::Result::kWithinNoise;
  } else {
    events.erase(events.begin());
    if (asked_.range && finding.note.empty() && Length(finding.about.range) < Length(search.range))
      finding.note = "The answer is about the part of the range that this incident has.";
  }
  if (extent_.live && !asked_.range) {
    TellPresentFailures(finding, events);
    TellPresentRise(finding, events);
  }
  // Failures that begin elsewhere say more than a crowd on the CPUs, which may come of them.
  if (finding.failures && !finding.failures->tier.empty() && IsOnlyACrowd(finding))
    finding.failures_first |= finding.failures->tier != finding.verdict.causes[0].tier();
  PutRepeatsLast(finding, events);
  NoteOthers(events, finding);
  AddCircumstances(finding);
  if (!blip_.empty()) AddNote(finding.note, blip_);
  if (!idle_.empty() && !finding.supply) AddNote(finding.note, idle_ + ".");
  if (!finding.about.test.is_rise() && blip_.empty() && idle_.empty()) AddHints(finding);
  AddSilences(SilencesOf(signs_, results_, extent_, reader_, examiner_), finding);
  examiner_.NoteWhatIsLeftOut(finding);
  return finding;
}

std::vector<Finding> Inquiry::Incidents(size_t most) {
  std::vector<Finding> events = Tell(Detected(), most);
  events.resize(std::min(events.size(), most));
  for (Finding& event : events) AddCircumstances(event);
  for (const Silence& silence : SilencesOf(signs_, results_, extent_, reader_, examiner_)) {
    if (silence.is_outage()) events.push_back({.about = silence, .silence = silence});
  }
  std::ranges::stable_sort(events, {}, [](const Finding& each) { return each.about.began; });
  return events;
}

void Inquiry::AddCircumstances(Finding& finding) {
  const WindowRange range = finding.about.range;
  examiner_.AddLaunch(finding);
  finding.front = &reader_.search().front.tiers;
  finding.lacks_hosts = !reader_.WaitingFor(range).empty();
  finding.absent_hosts = AbsentHosts(range, extent_).size();
  finding.late_hosts =
      reader_.WaitingFor(Common(range, {0, extent_.windows.end - kLateWindows})).size();
}

// What falls short of an incident, and may still be what was asked about.
void Inquiry::AddHints(Finding& finding) {
  const Series& series = reader_.series();
  const Incident& about = finding.about;
  const auto note = [&]<typename... T>(fmt::format_string<T...> form, T&&... values) {
    AddNote(finding.note, fmt::format(form, std::forward<T>(values)...));
  };
  const std::vector<Cause>& causes = finding.verdict.causes;
  if (about.test.result != RiseTest::Result::kNoRise && about.test.height >= Policy::kTwofold &&
      !causes.empty()) {
    note("If it is a rise, {:.0f}% of it is {}.", 100 * causes[0].share, Describe(causes[0]));
  }
  if (const auto latest = asked_.baseline ? std::nullopt : FallSince(series, about)) {
    note("The baseline is not calm: by the range's end, p{} is {}.", asked_.percentile,
         DurationText(*latest));
  }
  const auto open =
      std::ranges::find_if(series.open, [](auto& each) { return each.hang.requests > 0; });
  if (open != series.open.end()) {
    const Finding few =
        examiner_.Examine({kHang, Gauge::Latency(100), open->traffic, open->range, open->baseline});
    note("At {}, {}{}.", few.entry(), HangText(few),
         few.verdict.explains_hang() ? ": " + Describe(few.verdict.causes[0]) : "");
  }
  const auto greatest = [&](const Search& search, const std::vector<Incident>& signs) {
    for (const Incident& each : Gather(series, search, signs)) {
      if (each.kind == kSlow && each.of_users()) return std::optional(each);
    }
    return std::optional<Incident>();
  };
  std::optional<Incident> pause =
      History(series.main().Of(about.traffic), about.gauge).usual_pause();
  if (pause && !asked_.baseline && Meet(pause->range, reader_.search().range)) {
    const Window period = pause->period();
    pause->earlier.clear();
    pause->traffic = about.traffic;
    note("A pause recurs about every {}, and did before. At --range {}, {}.",
         DurationText(StartOf(period)), RangeText(pause->range),
         Sentence(examiner_.Examine(*pause)));
  } else if (const auto rise = asked_.range ? greatest(reader_.search(), signs_) : std::nullopt) {
    note("The clearest rise here is at --range {}.", RangeText(rise->range));
  } else if (asked_.percentile < kTail) {
    Search of_tail = reader_.search();
    std::tie(of_tail.percentile, of_tail.sites) = std::pair(kTail, false);
    of_tail.among.clear();
    for (const Searched& each : TrafficsOf(series.total, reader_.search())) {
      if (!each.traffic.endpoint || asked_.traffic.endpoint) of_tail.among.insert(each.traffic);
    }
    if (const auto tail =
            of_tail.among.empty() ? std::nullopt : greatest(of_tail, FindSigns(series, of_tail)))
      note("But {}. Ask with --percentile {}.", Sentence(examiner_.Examine(*tail)), kTail);
  }
}

}  // namespace stitch
