// Rule 4: each clause and figure of a verdict is true of the clients' own record.
#include <absl/strings/str_replace.h>
#include <absl/time/time.h>
#include <fmt/format.h>

#include <cmath>

#include <regex>

#include "lab/incidents/rules.h"

namespace stitch::stories {
namespace {

using Match = std::smatch;

constexpr double kRounding = 0.06;  // Sentences have two digits.
constexpr double kRise = 1.22;      // As in docs/design/incidents.md, like the next.
// Harmed requests in the time that a vague date allows, and in a second. Each is twice what the
// product aims at, since it judges the rate by as few as two requests.
constexpr double kMostMissed = 14;
constexpr double kMostForAVagueDate = 4;
constexpr Nanos kFloor = 1'500'000;

double Number(const std::string& text) {
  return text == "none" ? 0 : std::stod(absl::StrReplaceAll(text, {{",", ""}}));
}

Nanos Duration(const std::string& text) {
  absl::Duration duration;
  absl::ParseDuration(absl::StrReplaceAll(text, {{" ", ""}, {"min", "m"}}), &duration);
  return absl::ToInt64Nanoseconds(duration);
}

Nanos Time(const std::string& text) {
  absl::Time time;
  absl::ParseTime(absl::RFC3339_full, text, &time, nullptr);
  return absl::ToUnixNanos(time) - kEpoch;
}

bool Near(double said, double truly, double slack = 0) {
  return std::abs(said - truly) <= kRounding * truly + slack;
}

double Rate(const Exchanges& all, Span span) {
  return 1e9 * all.FiledIn(span).size() / std::max<Nanos>(span.length(), 1);
}

bool Rose(const Exchanges& before, const Exchanges& after, double percentile) {
  return after.Percentile(percentile).from + kFloor >
         kRise * (before.Percentile(percentile).to + kFloor);
}

class Reader {
 public:
  Reader(const Answer& answer, Breaches& breaches)
      : answer_(answer),
        truth_(answer.truth),
        story_(truth_.story),
        why_(answer.why),
        requests_(answer.Requests()),
        now_(answer.now),
        breaches_(breaches) {}

  void Read() {
    State();
    if (answer_.state != "stopped") {
      Side("range", answer_.range);
      Side("baseline", answer_.baseline);
    }
    if (!why_["failures"].is_null()) {
      for (const Json& cause : why_["failures"]["causes"]) Culprit(cause);
    }
    std::string unread = answer_.verdict;
    for (const auto& [pattern, check] : Clauses()) {
      for (std::sregex_iterator at(answer_.verdict.begin(), answer_.verdict.end(), pattern), end;
           at != end; ++at) {
        clause_ = at->str();
        (this->*check)(*at);
        unread.replace(at->position(), at->length(), at->length(), ' ');
      }
    }
    NoFigureIsLeft(unread);
  }

 private:
  using Clause = std::pair<std::regex, void (Reader::*)(const Match&)>;

  static std::regex Pattern(std::string_view text) {
    return std::regex(
        absl::StrReplaceAll(std::string(text), {{"<N>", R"(([\d,.]*\d(?:e-\d+)?|none))"},
                                                {"<D>", R"((-?[\d.]+ (?:ns|us|ms|s|min)))"},
                                                {"<T>", R"((\d{4}-\S+Z))"},
                                                {"<E>", R"(([A-Z]+ /\w+))"},
                                                {"<W>", R"(([\w.:-]*\w))"}}));
  }

  static const std::vector<Clause>& Clauses() {
    static const std::vector<Clause> clauses = {
        {Pattern(R"(p[\d.]+(?: of <E>)? rose <D>)"), &Reader::Rise},
        {Pattern(R"(<N>% of (requests to \S+ on \S+|calls from \S+(?: to \S+)?|requests|<E>) )"
                 R"((fail|are refused|were refused)[^;]*?, (?:against <N>|from the start))"),
         &Reader::FailingPart},
        {Pattern(R"(client error such as (?:HTTP )?(\d+))"), &Reader::RefusalCode},
        {Pattern("no endpoint is slower"), &Reader::NoEndpointIsSlower},
        {Pattern("<E> (?:went|fell) from <N> to <N> a second"), &Reader::EndpointRate},
        {Pattern("()load rose from <N> to <N> requests"), &Reader::EndpointRate},
        {Pattern(R"((?:<N>% (?:of it )?is )?<W>(?: on \S+)? making <N> calls to <W>)"
                 R"((?: peers)? a request, was <N>)"),
         &Reader::MoreCalls},
        {Pattern(R"(for ((?:requests to|calls from) [^,]+), p<N> went from about <D> to <D>)"),
         &Reader::SiteLatency},
        {Pattern(R"re("<E>"(?: from \S+)?: <D> to <D>)re"), &Reader::OperationLatency},
        {Pattern("(at least )?<N> requests?(?: to <E>)? ha(?:s|ve) hung for (?:up to )?<D>"),
         &Reader::Hung},
        {Pattern("[Nn]o request(?: to <E>)? (?:has )?finished at <W> (?:from|since) <T>"
                 "(?: to <T>)?(?:, after <N> a second)?"),
         &Reader::Silence},
        {Pattern(R"((?:it|<W> on \S+) was started anew(?:, and began to serve at <T>)?)"),
         &Reader::StartedAnew},
        {Pattern("it (began|ended) at <T>"), &Reader::Bound},
        {Pattern("(until) <T>"), &Reader::Bound},
        {Pattern("(it began at|it ended at|until) some time between <T> and <T>"),
         &Reader::Between},
        {Pattern(R"re("<E>"(?: from \S+)?: new, at <D>)re"), &Reader::NewOperation},
        {Pattern(R"(p[\d.]+(?: of <E>)? is <D>(?: against <D>)?)"), &Reader::Level},
        {Pattern("mostly (?:for|holding up) <E>"), &Reader::MostlyFor},
        {Pattern("may be off by <N> points"), &Reader::ShareError},
        {Pattern("from <N> and <N> requests"), &Reader::Counts},
        {Pattern("it was not listening for <D>"), &Reader::NotListening},
        {Pattern("it has come <N> times, about every <D>"), &Reader::Recurrence},
        {Pattern("no request has come through a call from <W> to <W> since <T>"), &Reader::Ceased},
        {Pattern(R"(waiting for <W>(?: on \S+)?(?: \(\S+\))?, with no known cause)"),
         &Reader::Awaited},
        {Pattern("in a row|at a limit of|new connections? to|full pool|which fills|event loop|"
                 "keep ending|limiter|(?:is|are) late|were lost|no known request|not reporting|"
                 "only waits longer for work|there is no result since"),
         &Reader::NeverSo},
    };
    return clauses;
  }

  template <typename... Args>
  void Expect(bool so, const std::string& sort, fmt::format_string<Args...> truly = "not so",
              Args&&... args) {
    if (so) return;
    breaches_.try_emplace(
        {kEachClauseIsTrue, sort},
        fmt::format("\"{}\": {}", clause_, fmt::format(truly, std::forward<Args>(args)...)));
  }

  // Requests that are still open at a period's end may count in it or not.
  Exchanges OpenAt(const Exchanges& all, Nanos time, Nanos age = kSecond / 4) const {
    return all.Where(
        [&](const Exchange& each) { return each.span.from < time - age && each.span.to >= time; });
  }

  Exchanges CallsFrom(const std::string& caller, const std::string& callee) const {
    const int from = truth_.TierNamed(caller);
    const int to = truth_.TierNamed(callee);
    return truth_.calls.Where([&](const Exchange& each) {
      return story_.operations[each.caller].tier == from &&
             (callee == "untraced"
                  ? !story_.TierOf(each.operation).traced
                  : callee.empty() || story_.operations[each.operation].tier == to);
    });
  }

  Exchanges Subject(const std::string& text) const {
    static const std::regex host = Pattern("requests to <W> on <W>");
    static const std::regex edge = Pattern("calls from <W>(?: to <W>)?");
    Match match;
    if (std::regex_match(text, match, edge)) return CallsFrom(match[1], match[2]);
    if (text == "requests") return answer_.WorkOf(answer_.entry);
    if (!std::regex_match(text, match, host)) return answer_.Requests(text);
    return answer_.WorkOf(truth_.TierNamed(match.str(1))).Where([&](const Exchange& each) {
      return match[2] == story_.TierOf(each.operation).hosts[each.host];
    });
  }

  void State() {
    clause_ = answer_.verdict;
    const bool always = clause_.find("from the start of the results") != std::string::npos;
    Expect(!answer_.is_incident() || always || !truth_.FaultsIn(answer_.range).empty() ||
               (answer_.state == "rise" &&
                truth_.WorkChangedIn({answer_.baseline.from, answer_.range.to})),
           "an incident where nothing changed");
    Expect(story_.statuses_seen || answer_.state != "calm" || why_["range"]["requests"] == 0 ||
               clause_.find("not visible") != std::string::npos,
           "unseen statuses read as health");
  }

  void Side(const char* name, Span span) {
    const Json& side = why_[name];
    clause_ = fmt::format("{} {}", name, side.dump());
    const Exchanges filed = requests_.FiledIn(span);
    const size_t open = OpenAt(requests_, span.to).size();
    const size_t said = side["requests"];
    Expect(said >= filed.size() && said <= filed.size() + open, "the count of requests", "truly {}",
           filed.size());
    if (open > 0 || said != filed.size()) return;
    const Span truly = filed.Percentile(why_["percentile"]);
    Expect(truly.Has(side["latency_ns"]), "the percentile", "truly {} to {}", truly.from, truly.to);
  }

  void Rise(const Match& match) {
    if (!OpenAt(requests_, answer_.range.to).empty()) return;
    const Span after = requests_.FiledIn(answer_.range).Percentile(why_["percentile"]);
    const Span before = requests_.FiledIn(answer_.baseline).Percentile(why_["percentile"]);
    const Span truly{std::max<Nanos>(after.from - before.to, 1), after.to - before.from};
    Expect(truly.Has(Duration(match[2])), "the size of the rise", "truly {} to {} ns", truly.from,
           truly.to);
  }

  // Failures that are told beside something else have a period of their own.
  std::vector<Span> FailingSpans() const {
    std::vector<Span> spans = {answer_.range, answer_.lasted};
    if (answer_.state == "failures") return spans;
    for (const int fault : truth_.FaultsIn({0, now_})) {
      spans.push_back(story_.faults[fault].span.Widened(-kSecond).Within({0, now_}));
      spans.push_back(truth_.Felt(fault).Widened(kSecond).Within({0, now_}));
    }
    return spans;
  }

  void FailingPart(const Match& match) {
    const Exchanges subject = Subject(match[2]);
    const auto percent = [&](Span span) {
      return 100 * subject.FiledIn(span).Part(match[4] == "fail" ? &Exchange::failed
                                                                 : &Exchange::refused);
    };
    // A call that its caller had no more use for may count as failed or not.
    const auto surely = [&](Span span) {
      return percent(span) -
             (match[4] != "fail" ? 0 : 100) * subject.FiledIn(span).Part([](const Exchange& each) {
               return each.outcome == Outcome::kClientLeft || each.outcome == Outcome::kUnknown;
             });
    };
    const auto expect = [&](double said, const std::vector<Span>& spans, const char* sort) {
      double least = 100;
      double most = 0;
      for (const Span span : spans) {
        least = std::min(least, surely(span));
        most = std::max(most, percent(span));
      }
      Expect(Near(said, std::clamp(said, least, most), 1), sort, "truly {:.1f} to {:.1f}%", least,
             most);
    };
    if (!story_.statuses_seen) return;
    expect(Number(match[1]), {SpanOf(why_["failures"], "from_ns", "to_ns")}, "the part that fails");
    if (!match[5].matched) return;
    Expect(Number(match[1]) > Number(match[5]), "failures that did not rise");
    if (answer_.state == "failures")
      expect(Number(match[5]), {answer_.baseline}, "the part that failed before");
  }

  void RefusalCode(const Match& match) {
    const std::vector<int> faults = truth_.FaultsIn(answer_.failing);
    const auto refuses = [&](int fault) { return story_.faults[fault].sort == Fault::kRefusals; };
    const auto so = [&](int fault) { return story_.faults[fault].code == Number(match[1]); };
    Expect(std::ranges::none_of(faults, refuses) || std::ranges::any_of(faults, so),
           "the code of the refusals");
  }

  void Culprit(const Json& cause) {
    clause_ = cause["text"];
    if (const Nanos last = SpanOf(cause, "last_answer_ns", "").from; last != kForever)
      ExpectAChangeAt(last, "when it last answered");
    const std::string code = TextOf(cause, "code");
    if (code.empty() && cause["outcome"] == "unknown") return;
    const Exchanges work = answer_.WorkOf(answer_.TierOf(cause));
    const auto so = [&](const Exchange& each) {
      if (!code.empty()) return !each.ok() && code.ends_with(std::to_string(each.code));
      return cause["outcome"] == kOutcomeNames[static_cast<size_t>(each.outcome)];
    };
    Expect(std::ranges::any_of(FailingSpans(),
                               [&](Span span) { return work.FiledIn(span).Part(so) > 0; }),
           "how the culprit fails");
  }

  void NoEndpointIsSlower(const Match&) {
    for (const Demand& demand : story_.demands) {
      const Exchanges own =
          requests_.Where([&](const Exchange& each) { return each.endpoint == demand.operation; });
      const Exchanges before = own.FiledIn(answer_.baseline);
      const Exchanges after = own.FiledIn(answer_.range);
      if (std::min(before.size(), after.size()) < 50) continue;
      Expect(!Rose(before, after, 50) && !Rose(before, after, 90), "no endpoint is slower", "{} is",
             story_.operations[demand.operation].name);
    }
  }

  void EndpointRate(const Match& match) {
    const Exchanges own = answer_.Requests(match.str(1));
    const double before = Rate(own, answer_.baseline);
    const double after = Rate(own, answer_.range);
    Expect(Near(Number(match[2]), before) && Near(Number(match[3]), after), "a rate",
           "truly {:.1f} to {:.1f}", before, after);
    Expect(std::max(before, after) > 1.1 * std::min(before, after), "a rate that did not change");
  }

  bool SomeSlowOneMade(double count, const Exchanges& calls) const {
    const Exchanges filed = requests_.FiledIn(answer_.range);
    const Nanos slow = filed.Percentile(100 - std::max(3.0, 1000.0 / filed.size())).from;
    std::map<Nanos, int> made;
    for (const Exchange& call : calls) ++made[call.filed];
    return filed.Part([&](const Exchange& each) {
      return each.span.length() >= slow && made[each.filed] * (1 + kRounding) >= count;
    }) > 0;
  }

  // "A request" may be any at the entry tier, one of an endpoint, or one around the percentile.
  void MoreCalls(const Match& match) {
    const Exchanges calls = CallsFrom(match[2], match[4]);
    const bool of_slow_ones = match[1].matched && SomeSlowOneMade(Number(match[3]), calls);
    const auto holds = [&](const Exchanges::Test& among) {
      const auto each = [&](Span span) {
        return Rate(calls.Where(among), span) / Rate(truth_.requests.Where(among), span);
      };
      const double said = Number(match[3]);
      return (Near(said, each(answer_.range), 0.05) ||
              (of_slow_ones && said > each(answer_.range))) &&
             Near(Number(match[5]), each(answer_.baseline), 0.05);
    };
    const auto at_entry = [&](const Exchange& each) {
      return story_.operations[each.endpoint].tier == answer_.entry;
    };
    const auto of_endpoint = [&](const Demand& demand) {
      return holds([&](const Exchange& each) { return each.endpoint == demand.operation; });
    };
    Expect(holds(at_entry) || std::ranges::any_of(story_.demands, of_endpoint), "calls a request");
    if (!match[1].matched) return;
    // Had they been as quick as ever, the calls of one request could have taken at most so long.
    std::map<Nanos, Nanos> by_request;
    Nanos most = 0;
    const Nanos usual = calls.FiledIn(answer_.baseline).Percentile(100).to;
    for (const Exchange& call : calls.FiledIn(answer_.range))
      most = std::max(most, by_request[call.filed] += std::min(call.span.length(), usual));
    Expect(Number(match[5]) == 0 ||
               (Number(match[1]) / 100 - 0.1) * why_["rise_ns"].get<Nanos>() <= most,
           "slower calls are told as more calls", "they account for at most {} ns", most);
  }

  void SiteLatency(const Match& match) {
    const Exchanges work = Subject(match[1]);
    for (const auto& [span, said] : {std::pair(answer_.baseline, Duration(match[3])),
                                     std::pair(answer_.range, Duration(match[4]))}) {
      const Exchanges filed = work.FiledIn(span);
      // A callee's own time differs from its caller's wait if that was cut short.
      if (filed.Part([](auto& each) { return each.outcome != Outcome::kReplied; }) > 0) continue;
      const Span truly = filed.Percentile(Number(match[2]));
      Expect(truly.Widened(said / 4 + kMillisecond / 10).Has(said), "a site's percentile",
             "truly {} to {} ns", truly.from, truly.to);
    }
  }

  void OperationLatency(const Match& match) {
    const auto is_it = [&](auto& each) {
      return match[1] == story_.operations[each.operation].name;
    };
    const Exchanges calls = truth_.calls.Where(is_it);
    const Exchanges work = calls.empty() ? truth_.requests.Where(is_it) : calls;
    Expect(work.FiledIn(answer_.range).Part(&Exchange::harmed) > 0 &&
               Duration(match[3]) > Duration(match[2]),
           "an operation that is no slower");
  }

  void Hung(const Match& match) {
    const Exchanges own = answer_.Requests(match.str(3));
    const Nanos end = answer_.range.to;
    const size_t least = OpenAt(own, end + kSecond / 2, 4 * kSecond).size();
    const size_t usual = OpenAt(own, answer_.baseline.to, 0).size();
    const Exchanges open = OpenAt(own, end - kSecond / 2, -kSecond);
    const double said = Number(match[2]);
    Expect(said <= open.size() && (match[1].matched || said + usual >= least), "how many hang",
           "truly {} to {}", least, open.size());
    Nanos longest = 0;
    for (const Exchange& each : open) longest = std::max(longest, end - each.span.from);
    Expect(Near(Duration(match[4]), longest, kSecond), "how long they hang", "truly {} ns",
           longest);
  }

  void Silence(const Match& match) {
    const Exchanges own = match[1].matched ? answer_.Requests(match.str(1))
                                           : answer_.WorkOf(truth_.TierNamed(match.str(2)));
    const Span span{Time(match[3]), match[4].matched ? Time(match[4]) : now_};
    Expect(own.FiledIn(span).empty(), "no request finished", "{} did", own.FiledIn(span).size());
    if (!match[5].matched) return;
    // The rate of any ten seconds or more in which the tier was up.
    double least = INFINITY;
    double most = 0;
    for (Nanos to = span.from; to >= 10 * kSecond; to -= kSecond) {
      const Span before{to - 10 * kSecond, to};
      const auto down = [&](const Fault& fault) {
        return fault.stops() && fault.span.Meets(before);
      };
      most = std::max(most, Rate(own, before));
      if (std::ranges::none_of(story_.faults, down)) least = std::min(least, Rate(own, before));
    }
    const double said = Number(match[5]);
    Expect(said >= 0.8 * least && said <= 1.2 * most, "the rate before an outage",
           "truly {:.1f} to {:.1f}", least, most);
  }

  void StartedAnew(const Match& match) {
    const int tier =
        truth_.TierNamed(match[1].matched ? match.str(1) : TextOf(why_.at("stopped"), "entry"));
    const auto restarted = [&](const Fault& fault) {
      return fault.restarts() && fault.tier == tier &&
             fault.span.to <= (match[2].matched ? Time(match[2]) + kSecond : now_);
    };
    Expect(std::ranges::any_of(story_.faults, restarted), "started anew");
  }

  void Bound(const Match& match) {
    ExpectAChangeAt(Time(match[2]), match[1] == "began" ? "when it began" : "when it ended");
  }

  // Only where so few requests were harmed that a time so long may have had none.
  void Between(const Match& match) {
    const Span said{Time(match[2]), Time(match[3])};
    ExpectAChangeIn(said, match[1] == "it began at" ? "when it began" : "when it ended");
    const Nanos usual = requests_.FiledIn(answer_.baseline).Percentile(100).to;
    const bool of_failures = match[1] == "until" || answer_.state == "failures";
    const Span during = of_failures ? SpanOf(why_["failures"], "from_ns", "to_ns") : answer_.range;
    const Nanos length = std::max(during.length(), of_failures ? 0 : answer_.lasted.length());
    double rate = INFINITY;  // Of the sparsest of the faults that it tells.
    for (const int fault : truth_.FaultsIn(during)) {
      const Exchanges harmed = requests_.FiledIn(during).Where([&](const Exchange& each) {
        return of_failures ? each.spoiled_by == fault
                           : each.delays[fault] > 0 && each.span.length() > usual;
      });
      if (answer_.Tells(fault)) rate = std::min(rate, 1.0 * harmed.size() / length);
    }
    if (rate == INFINITY) return;  // Rule 3 has that.
    const double missed = rate * said.length();
    Expect(missed <= kMostMissed && rate * kSecond <= kMostForAVagueDate,
           "a time that is needlessly vague", "it would harm {:.0f}", missed);
  }

  void NewOperation(const Match& match) {
    const auto is_it = [&](auto& each) {
      return match[1] == story_.operations[each.operation].name;
    };
    const Exchanges calls = truth_.calls.Where(is_it);
    const Exchanges work = calls.empty() ? truth_.requests.Where(is_it) : calls;
    Expect(
        work.FiledIn(answer_.baseline).empty() &&
            work.FiledIn(answer_.range).Percentile(100).to * (1 + kRounding) >= Duration(match[2]),
        "an operation that is not new");
  }

  void ExpectAChangeAt(Nanos said, const char* sort) { ExpectAChangeIn({said, said}, sort); }

  void ExpectAChangeIn(Span said, const char* sort) {
    const Span near = said.Widened(TimeSlack(now_ - said.from));
    const auto changes = [&](int fault) {
      const Span span = story_.faults[fault].span;
      return near.Has(span.from) || near.Meets({span.to, truth_.Felt(fault).to + 1});
    };
    Expect(truth_.WorkChangedIn(near) || std::ranges::any_of(truth_.FaultsIn({0, now_}), changes),
           sort, "nothing changed then");
  }

  void Level(const Match& match) {
    Expect(Near(Duration(match[2]), why_["range"]["latency_ns"]) &&
               (!match[3].matched || Near(Duration(match[3]), why_["baseline"]["latency_ns"])),
           "the percentile");
  }

  void ShareError(const Match& match) {
    Expect(Near(Number(match[1]), 100 * why_["causes"][0].value("share_error", 0.0), 1),
           "the error of a share");
  }

  void Counts(const Match& match) {
    Expect(Number(match[1]) == why_["range"]["requests"] &&
               Number(match[2]) == why_["baseline"]["requests"],
           "the count of requests");
  }

  void NotListening(const Match& match) {
    const auto so_long = [&](int index) {
      const Fault& fault = story_.faults[index];
      return fault.sort == Fault::kOutage && answer_.Tells(index) &&
             Near(Duration(match[1]), fault.span.length());
    };
    Expect(std::ranges::any_of(truth_.FaultsIn({0, now_}), so_long), "how long it did not listen");
  }

  void MostlyFor(const Match& match) {
    const auto harmed = [&](auto& each) { return each.harmed() && each.span.Meets(answer_.range); };
    Expect(answer_.Requests(match.str(1)).Part(harmed) > 0 ||
               truth_.WorkChangedIn({answer_.baseline.from, answer_.range.to}),
           "an endpoint that was not harmed");
  }

  // So a clause that is new or reworded cannot pass unchecked. Shares, codes and the culprits' last
  // answers are read from the answer's fields.
  void NoFigureIsLeft(const std::string& unread) {
    static const std::regex no_claim = Pattern(
        R"([\d.]+% (of (it|them|its time|the rise|the time|requests, whose)|is)|answers \d+|)"
        R"(answered at <T>|[a-z]+-\d|[\d.]+:80|<E>|0x\w+|\d+ (s|min) (ago|before))");
    clause_ = std::regex_replace(unread, no_claim, "");
    Expect(clause_.find_first_of("0123456789") == std::string::npos, "a figure that no rule reads");
  }

  void Recurrence(const Match& match) {
    Expect(Number(match[1]) <= truth_.FaultsIn({0, now_}).size(), "how often it has come");
    const std::vector<Fault>& faults = story_.faults;
    const auto began_after = [&](const Fault& first) {
      return std::ranges::any_of(faults, [&](const Fault& last) {
        return Near(Duration(match[2]) * (Number(match[1]) - 1), last.span.from - first.span.from,
                    kSecond);
      });
    };
    Expect(std::ranges::any_of(faults, began_after), "how far apart it has come");
  }

  void Ceased(const Match& match) {
    const Exchanges since =
        CallsFrom(match[1], match[2]).FiledIn({Time(match[3]), answer_.range.to});
    Expect(since.Part(&Exchange::ok) == 0, "no call has come through");
  }

  void Awaited(const Match& match) {
    const int tier = truth_.TierNamed(match.str(1));
    const auto held_up = [&](auto& each) {
      return each.harmed() && each.span.Meets(answer_.range);
    };
    Expect(tier == kNobody || answer_.WorkOf(tier).Part(held_up) > 0, "whom they wait for");
  }

  // No story has a pool, a limiter, an event loop, a late host or a call for no request.
  void NeverSo(const Match& match) { Expect(false, "says " + match.str(), "{}", answer_.verdict); }

  const Answer& answer_;
  const Truth& truth_;
  const Story& story_;
  const Json& why_;
  Exchanges requests_;
  Nanos now_;
  Breaches& breaches_;
  std::string clause_;  // The one that is being checked.
};

}  // namespace

void CheckClauses(const Answer& answer, Breaches& breaches) { Reader(answer, breaches).Read(); }

}  // namespace stitch::stories
