#include "query/answers/finding_text.h"

#include <fmt/format.h>

#include <numbers>

#include "query/answers/sentence.h"
#include "query/answers/words.h"

namespace stitch {
namespace {

std::string FailureText(const Finding& finding) {
  const Failures& failures = *finding.failures;
  const bool over = finding.failures_ended && finding.tells_end;
  std::string text = fmt::format(
      "{} of {} {}{}, against {} before", Percent(failures.range),
      failures.endpoint.empty() ? "requests" : EndpointText(failures.endpoint),
      over ? "failed" : "fail",
      over && finding.rose() ? " until " + TimeText(StartOf(*finding.failures_ended)) : "",
      failures.baseline == 0 ? "none" : Percent(failures.baseline));
  const std::string cause = FailureCause(failures);
  return cause.empty() ? text : fmt::format("{}; {}", text, cause);
}

// The entry tier may well go on serving others.
bool IsOfAPart(const Finding& finding) {
  return !finding.through.empty() && finding.through != finding.silence->entry;
}

std::string SilenceText(const Finding& finding) {
  const auto& endpoint = finding.about.traffic.endpoint;
  const bool of_it = endpoint && !finding.about.test.is_rise();
  return fmt::format("request{}{} has {} at {} since {}",
                     of_it ? " to " + EndpointText(*endpoint) : "",
                     IsOfAPart(finding) ? fmt::format(" through {}", finding.through) : "",
                     finding.silence->unseen ? "been seen" : "finished", finding.silence->entry,
                     TimeText(StartOf(finding.silence->since)));
}

std::string CalmText(const Finding& finding) {
  const Verdict& verdict = finding.verdict;
  if (verdict.range.requests == 0) return "No request finished in this range";
  const std::string now =
      fmt::format("{} is {}", Subject(finding), DurationText(verdict.range.latency));
  if (verdict.baseline.requests == 0) return now + ", and there is no baseline to compare it with";
  const std::string both =
      fmt::format("{} against {} in the baseline", now, DurationText(verdict.baseline.latency));
  switch (finding.about.test.result) {
    case RiseTest::Result::kTooLittleData:
      return fmt::format("{}, from {} and {} requests: too few slow ones to tell", both,
                         CountText(verdict.range.requests), CountText(verdict.baseline.requests));
    case RiseTest::Result::kWithinNoise:
      if (finding.about.test.height < std::numbers::ln2) break;
      return both + ": higher, but too brief or too like earlier moments to tell from noise";
    default:
      break;
  }
  return both + ": no rise beyond noise";
}

std::string When(const Finding& finding) {
  const Suspicion& about = finding.about;
  std::string text;
  if (about.times > 1) {
    text = fmt::format("; it has come {} times, about every {}", about.times,
                       DurationText(StartOf(about.period)));
  }
  if (about.began && *about.began < about.range.begin) {
    text += fmt::format("; it began at {}, {} {}", TimeText(StartOf(*about.began)),
                        AgeText(StartOf(about.range.end - *about.began)),
                        finding.live && !about.ended ? "ago" : "before the range's end");
  }
  if (about.ended && finding.tells_end)
    text += fmt::format("; it ended at {}", TimeText(StartOf(*about.ended)));
  return text;
}

}  // namespace

std::vector<std::string> DoubtsOf(const Finding& finding) {
  std::vector<std::string> doubts = CauseDoubts(finding);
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
  if (finding.rose()) parts.push_back(RiseText(finding) + When(finding));
  if (finding.failures) {
    parts.insert(finding.failures_first ? parts.begin() : parts.end(),
                 FailureText(finding) + (finding.rose() ? "" : When(finding)));
  }
  if (finding.stopped()) {
    if (!parts.empty()) parts[0].insert(0, "earlier, ");
    parts.insert(
        parts.begin(),
        fmt::format("No {}, after {} a second: {} is down, out of reach or no longer traced",
                    SilenceText(finding), Count(finding.silence->per_second),
                    IsOfAPart(finding) ? "one of them" : "it"));
  }
  const std::string text =
      parts.empty() ? CalmText(finding) : fmt::to_string(fmt::join(parts, "; "));
  const std::vector<std::string> doubts = DoubtsOf(finding);
  return doubts.empty() ? text : fmt::format("{} (but {})", text, fmt::join(doubts, ", and "));
}

}  // namespace stitch
