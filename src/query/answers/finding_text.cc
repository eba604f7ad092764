#include "query/answers/finding_text.h"

#include <fmt/format.h>

#include <ranges>

#include "query/answers/sentence.h"
#include "query/answers/words.h"

namespace stitch {
namespace {

constexpr size_t kNamesListed = 20;

std::string WorkAt(const Site& site) {
  if (site.sort == Site::kHost) return fmt::format("requests to {} on {}", site.tier, site.name);
  return fmt::format("calls from {}{}{}", site.tier, site.name.empty() ? "" : " to ", site.name);
}

std::string SiteText(const Incident& rise) {
  if (!rise.site) return "";
  const auto latency = [&](const Outcomes& of) {
    return DurationText(of.histogram.Percentile(rise.gauge.percentile, of.slowest));
  };
  return fmt::format("; for {}, p{} went from about {} to {}", WorkAt(*rise.site),
                     rise.gauge.percentile, latency(rise.usual), latency(rise.now));
}

std::string_view OriginText(const Incident& about) {
  const Origin origin = *about.traffic.origin;
  if (about.behind_the_front)
    return "; these requests enter behind the front, and may be no user's";
  if (origin == Origin::kOutside) return "";
  if (origin == Origin::kJob) return "; these are jobs from a queue";
  return origin == Origin::kInternal
             ? "; these are calls that traced servers made for no known request"
             : "; these requests may be calls of a host that is not reporting";
}

// Statuses have only now begun to show, so nothing tells whether these failures are new.
std::optional<double> FailuresWithNoBaseline(const Finding& finding) {
  const Gauge gauge = Gauge::Of(Fate::kError);
  const Gauge::Share now = gauge.ShareIn(finding.about.now);
  const bool so = !finding.failures && now.hits >= Policy::kLeastHarmed &&
                  now.value() >= Policy::kShareSlack && finding.about.usual.unseen > 0 &&
                  gauge.ShareIn(finding.about.usual).trials < Policy::kLeastRequests;
  return so ? std::optional(now.value()) : std::nullopt;
}

std::string MomentText(Window earliest, Window latest) {
  const std::string first = TimeText(StartOf(earliest));
  return latest == earliest
             ? first
             : fmt::format("some time between {} and {}", first, TimeText(StartOf(latest)));
}

std::string EndText(const Incident& over) {
  return MomentText(*over.ended, *over.ended + over.vague_end);
}

std::string FailureText(const Finding& finding) {
  const Incident& failing = *finding.failing;
  const Failures& failures = *finding.failures;
  const bool over = failing.ended && finding.tells_end;
  // Errors and drops are gauged apart, and both fail.
  const auto share = [&](const Outcomes& of) {
    if (failing.kind == Incident::Kind::kRefusals) return failing.gauge.ShareIn(of).value();
    return Gauge::Of(Fate::kError).ShareIn(of).value() +
           Gauge::Of(Fate::kDropped).ShareIn(of).value();
  };
  const double now = failing.site ? share(failing.now) : failures.range;
  const double usual = failing.site ? share(failing.usual) : failures.baseline;
  std::string verb = over ? "failed" : "fail";
  if (failing.kind == Incident::Kind::kRefusals) {
    verb =
        fmt::format("{} refused with a client error{}", over ? "were" : "are",
                    failures.code == 0 ? "" : fmt::format(" such as {}", CodeText(failures.code)));
  }
  // A few time-outs end with the delay that they come of.
  const bool timed_out = !failing.culprit || failing.culprit->kind == Kind::kWait;
  const bool dated = over && finding.rose() && !(failing.vague_end > 0 && timed_out);
  const std::string before =
      failing.from_the_start ? "from the start of the results"
                             : fmt::format("against {} {}", usual == 0 ? "none" : Percent(usual),
                                           finding.peers > 0 ? "on its peers" : "before");
  std::string text = fmt::format("{} of {} {}{}, {}", Percent(now),
                                 failing.site                ? WorkAt(*failing.site)
                                 : failures.endpoint.empty() ? "requests"
                                                             : EndpointText(failures.endpoint),
                                 verb, dated ? " until " + EndText(failing) : "", before);
  const std::string cause = FailureCause(failures);
  return cause.empty() ? text : fmt::format("{}; {}", text, cause);
}

// The entry tier may well go on serving others.
bool IsOfAPart(const Finding& finding) {
  return !finding.through.empty() && finding.through != finding.silence->entry();
}

std::string SilenceText(const Finding& finding) {
  const auto& endpoint = finding.about.traffic.endpoint;
  const bool of_it = endpoint && !finding.about.test.is_rise();
  const Silence& silence = *finding.silence;
  const std::string what =
      fmt::format("request{}{}", of_it ? " to " + EndpointText(*endpoint) : "",
                  IsOfAPart(finding) ? fmt::format(" through {}", finding.through) : "");
  const std::string since = TimeText(StartOf(silence.range.begin));
  if (silence.ended) {
    return fmt::format("{} finished at {} from {} to {}", what, silence.entry(), since,
                       TimeText(StartOf(*silence.ended)));
  }
  return fmt::format("{} has {} at {} since {}", what, silence.unseen ? "been seen" : "finished",
                     silence.entry(), since);
}

std::string SilenceCause(const Silence& silence) {
  if (!silence.ended)
    return "is down, out of reach or no longer traced, or its clients have stopped";
  if (silence.not_listening == 0) return "was out of reach, or its clients had paused";
  if (silence.not_listening == kNeverListened) return "served again once a new server listened";
  return "was not listening for " + DurationText(silence.not_listening);
}

std::string AgainstPeers(const Finding& finding) {
  return fmt::format("{} at {} on {} is {} against {} on its {}", Subject(finding), finding.entry(),
                     finding.through, DurationText(finding.verdict.range.latency),
                     DurationText(finding.verdict.baseline.latency),
                     finding.peers == 1 ? "peer" : CountText(finding.peers) + " peers");
}

std::string DifferenceText(const Finding& finding) {
  const Verdict& verdict = finding.verdict;
  std::string text = AgainstPeers(finding);
  if (const std::optional<MixShift>& mix = verdict.mix) {
    text += fmt::format("; it gets {} {} a second, and a peer {}",
                        Count(mix->endpoint.range.per_second), EndpointText(mix->endpoint.name),
                        Count(mix->endpoint.baseline.per_second));
  } else if (ChangeOf(finding) == "load") {
    text += fmt::format("; it gets {} requests a second, and a peer {}",
                        Count(verdict.range.per_second), Count(verdict.baseline.per_second));
  }
  if (verdict.causes.empty()) return text;
  return fmt::format("{}; {} of the difference is {}", text, Percent(verdict.causes[0].share),
                     Describe(verdict.causes[0]));
}

// Requests that it has not got may be the slow ones.
bool LacksRequests(const Finding& finding) {
  return finding.stale_since || finding.late_hosts > 0 || finding.absent_hosts > 0;
}

std::string CalmText(const Finding& finding) {
  const Verdict& verdict = finding.verdict;
  if (verdict.range.requests == 0) return "No request finished in this range";
  if (finding.supply && finding.about.test.height >= Policy::kLeastHeight)
    return SupplyText(finding);
  const std::string now =
      fmt::format("{} is {}", Subject(finding), DurationText(verdict.range.latency));
  if (verdict.baseline.requests == 0) return now + ", and there is no baseline to compare it with";
  const std::string both = finding.peers > 0 ? AgainstPeers(finding)
                                             : fmt::format("{} against {} in the baseline", now,
                                                           DurationText(verdict.baseline.latency));
  if (!finding.improvement.empty()) return fmt::format("{}: {}", both, finding.improvement);
  switch (finding.about.test.result) {
    case RiseTest::Result::kTooLittleData:
      return fmt::format("{}, from {} and {} requests: too few slow ones to tell", both,
                         CountText(verdict.range.requests), CountText(verdict.baseline.requests));
    case RiseTest::Result::kWithinNoise:
      if (finding.about.test.height < Policy::kTwofold) break;
      return both + ": higher, but too brief or too like earlier moments to tell from noise";
    case RiseTest::Result::kSmallRise:
      return both + ": a small rise, though more than noise";
    case RiseTest::Result::kFall:
      return both + (finding.peers > 0 ? ": it is faster" : ": it fell");
    default:
      break;
  }
  if (LacksRequests(finding)) return both + ": what is missing may hide a rise";
  return both + (finding.peers > 0 ? ": no difference beyond noise" : ": no rise beyond noise");
}

std::string When(const Finding& finding) {
  const Incident& about = finding.about;
  std::string text;
  if (!about.earlier.empty()) {
    text = fmt::format("; it has come {} times, about every {}", about.earlier.size() + 1,
                       DurationText(StartOf(about.period())));
  }
  if (about.began && *about.began < about.range.begin) {
    text += fmt::format(
        "; it began at {}, {}{} {}", MomentText(*about.began - about.vague_start, *about.began),
        about.vague_start > 0 ? "at least " : "", AgeText(StartOf(about.range.end - *about.began)),
        finding.live && !about.ended ? "ago" : "before the range's end");
  }
  if (about.ended && finding.tells_end) text += "; it ended at " + EndText(about);
  return text;
}

}  // namespace

std::vector<std::string> DoubtsOf(const Finding& finding) {
  std::vector<std::string> doubts = CauseDoubts(finding);
  const Outcomes& now = finding.about.now;
  if (const auto share = FailuresWithNoBaseline(finding)) {
    doubts.push_back(fmt::format(
        "{} of requests with a visible status fail, and none had one before", Percent(*share)));
  }
  if (!finding.about.test.is_rise() && now.unseen > 0) doubts.push_back(UnseenText(now));
  if (const auto& stream = finding.verdict.hang.stream) {
    doubts.push_back(fmt::format(
        "a stream{}{} has had only its headers for {} and waits for a call, so it hangs unless it "
        "is a feed",
        stream->endpoint.empty() ? "" : " of ", EndpointText(stream->endpoint),
        DurationText(stream->longest)));
  }
  if (const auto& untold = finding.verdict.hang.untold) {
    doubts.push_back(
        fmt::format("{} has {} open for up to {} and none has ended yet, so they may be long polls",
                    EndpointText(untold->endpoint),
                    untold->requests == 1 ? "1 request" : CountText(untold->requests) + " requests",
                    DurationText(untold->longest)));
  }
  if (finding.silence && !finding.stopped()) doubts.push_back("no " + SilenceText(finding));
  if (finding.stale_since)
    doubts.push_back("there is no result since " + TimeText(StartOf(*finding.stale_since)));
  if (finding.lost_before) {
    doubts.push_back("the baseline may not be calm, since results are lost before " +
                     TimeText(StartOf(*finding.lost_before)));
  }
  if (finding.late_hosts > 0) {
    doubts.push_back(fmt::format("{} {} late", CountText(finding.late_hosts),
                                 finding.late_hosts == 1 ? "host is" : "hosts are"));
  }
  if (finding.absent_hosts > 0) {
    doubts.push_back(fmt::format("{} {} absent for a time", CountText(finding.absent_hosts),
                                 finding.absent_hosts == 1 ? "host was" : "hosts were"));
  }
  if (finding.lost_events > 0)
    doubts.push_back(fmt::format("{} events were lost", CountText(finding.lost_events)));
  return doubts;
}

std::string Sentence(const Finding& finding) {
  std::vector<std::string> parts;
  if (finding.rose())
    parts.push_back(finding.peers > 0
                        ? DifferenceText(finding)
                        : RiseText(finding) + SiteText(finding.about) + When(finding));
  if (finding.failures) {
    // Requests that still succeed make up for a callee that fails with more calls to another.
    const bool makes_up = finding.failing->site && ChangeOf(finding) == "more_calls" &&
                          finding.failing->site->tier == finding.verdict.causes[0].tier();
    parts.insert(finding.failures_first || makes_up ? parts.begin() : parts.end(),
                 FailureText(finding) + (finding.rose() ? "" : When(finding)));
  }
  const std::optional<Restarts>& restarts = finding.verdict.restarts;
  const bool with_failures = restarts && finding.failures && finding.failures_first;
  if (with_failures) parts[0] += "; " + RestartsText(*restarts);
  if (finding.stopped()) {
    if (!parts.empty())
      parts[0].insert(0,
                      finding.stop_first ? fmt::format("at {}, ", finding.entry()) : "earlier, ");
    parts.insert(parts.begin(), fmt::format("No {}, after {} a second: {} {}", SilenceText(finding),
                                            Count(finding.silence->per_second),
                                            IsOfAPart(finding) ? "one of them" : "it",
                                            SilenceCause(*finding.silence)));
  }
  if (!parts.empty() && !finding.improvement.empty())
    parts[0] = fmt::format("{}; but at {}, {}", finding.improvement, finding.entry(), parts[0]);
  std::string text = parts.empty() ? CalmText(finding) : fmt::to_string(fmt::join(parts, "; "));
  if (restarts) {
    if (!with_failures) text += "; " + RestartsText(*restarts);
  } else if (const std::optional<Launch>& launch = finding.launch) {
    text += fmt::format("; {} on {} was started anew, and began to serve at {}", launch->tier,
                        launch->host, TimeText(StartOf(launch->window)));
  }
  text += OriginText(finding.about);
  const std::vector<std::string> doubts = DoubtsOf(finding);
  return doubts.empty() ? text : fmt::format("{}. But {}", text, fmt::join(doubts, ", and "));
}

std::string UnseenText(const Outcomes& of) {
  return fmt::format("errors would not show for {} of requests, whose status was not visible",
                     Percent(1.0 * of.unseen / of.histogram.Count()));
}

std::string SupplyText(const Finding& finding) {
  const Supply& supply = *finding.supply;
  return fmt::format("At {}, {} only waits longer for work: {} fell from {} to {} a second",
                     finding.entry(), EndpointText(supply.taker), EndpointText(supply.bringer),
                     Count(supply.baseline), Count(supply.range));
}

std::string_view StateOf(const Finding& finding) {
  if (finding.stopped()) return "stopped";
  if (finding.rose()) return finding.verdict.hang.requests > 0 ? "hang" : "rise";
  if (finding.failures) return "failures";
  const bool blind = (finding.silence && finding.silence->steady) || LacksRequests(finding) ||
                     finding.lost_before || FailuresWithNoBaseline(finding) ||
                     2 * finding.about.now.unseen > finding.about.now.histogram.Count() ||
                     finding.about.test.result == RiseTest::Result::kTooLittleData;
  return blind ? "too_little_data" : "calm";
}

std::string Listed(std::span<const std::string_view> names) {
  return Printable(fmt::to_string(fmt::join(names | std::views::take(kNamesListed), ", ")));
}

}  // namespace stitch
