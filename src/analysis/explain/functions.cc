#include "analysis/explain/functions.h"

#include <algorithm>
#include <cmath>
#include <set>

#include "analysis/explain/amounts.h"
#include "analysis/explain/frames.h"
#include "analysis/explain/shares.h"

namespace stitch {
namespace {

constexpr double kLeastZ = 3;
constexpr double kLeastFactor = 1.5;  // Over its own baseline, and over how much the rest rose.
constexpr double kCallerFactor = 3;   // The same for a function whose callees have the time.
constexpr double kMost = 0.6;
constexpr double kNearlyAll = 0.9;
constexpr double kOwnPart = 0.2;     // From which a second function is a cause of its own.
constexpr double kBeyondAnyCpu = 8;  // No CPU gets so many times slower.
constexpr int kLibraryFrames = 4;    // Further out are only those that call everything.
constexpr int kStartFrames = 3;      // Every thread begins with about so many.
constexpr size_t kMostStacks = 40;

struct Times {
  Times& operator+=(const Times& other) {
    range += other.range;
    baseline += other.baseline;
    variance += other.variance;
    return *this;
  }
  double gain() const { return range - baseline; }
  bool rose() const { return gain() > 0 && gain() * gain() >= kLeastZ * kLeastZ * variance; }

  double range = 0;
  double baseline = 0;  // Scaled to the range's requests.
  double variance = 0;  // Of the gain, since samples come by chance.
};

bool IsOf(const Owner& cause, bool of_holder, const SampleKey& key) {
  if (key.place.tier != LastTier(cause.route) ||
      (!cause.host.empty() && !key.place.host.empty() && key.place.host != cause.host)) {
    return false;
  }
  if (key.of_holder == of_holder && key.place.kind == cause.kind) {
    const auto differ = [](const auto& a, const auto& b) {
      using Name = std::remove_cvref_t<decltype(a)>;
      return a != Name() && b != Name() && a != b;
    };
    // A restart moves a lock, and leaves its name.
    const bool named = !cause.label.empty() && !key.label.empty();
    return !differ(cause.holder, key.holder) &&
           !(named ? cause.label != key.label : differ(cause.lock, key.lock));
  }
  // Whoever a queue was behind is the cause's own thread.
  return !of_holder && key.of_holder && key.place.kind == Kind::kQueue && key.doing == cause.kind;
}

using ByStack = std::map<std::string_view, Times>;

// Of the range's requests in `bands`, against those of the same ranks in the baseline.
// Endpoint by endpoint, so that another mix makes no function rise.
ByStack TimesByStack(const Owner& cause, bool of_holder, const Period& range,
                     const Period& baseline, Bands bands) {
  ByStack times;
  for (const auto& [name, endpoint] : range.profile.endpoints) {
    // All of a new endpoint's time is new, but it counts only for a cause that is its own.
    if (!baseline.profile.endpoints.contains(name) &&
        (name != cause.endpoint || name.find('/') == name.npos))
      continue;
    const auto requests = static_cast<double>(endpoint.latencies.Count());
    const auto below = [&, &latencies = endpoint.latencies](int band) {
      return 1 - latencies.CountFrom(4 * band) / std::max(requests, 1.0);
    };
    const auto add = [&](const Profile::Endpoint& of, double Times::* side) {
      const auto all = static_cast<double>(of.latencies.Count());
      const BandParts parts =
          PartsBetween(of.latencies, all * below(bands.first), all * below(bands.last + 1));
      for (const auto& [key, sampled] : of.samples) {
        if (!IsOf(cause, of_holder, key)) continue;
        const auto add_sum = [&](const SampleSum& sum, double part) {
          const double ns = part * requests / std::max(all, 1.0) * static_cast<double>(sum.ns);
          if (ns <= 0) return;
          times[key.stack].*side += ns;
          times[key.stack].variance += ns * ns / std::max(1.0 * sum.segments, 1.0);
        };
        if (bands == Bands()) {
          add_sum(sampled, 1);
          continue;
        }
        SampleSum unplaced = sampled;
        for (const auto& [index, sum] : sampled.bands) {
          if (parts.contains(index)) add_sum(sum, parts.at(index));
          unplaced = {unplaced.ns - sum.ns, unplaced.segments - sum.segments};
        }
        // What an older version summed may all be the slowest requests'.
        if (side == &Times::baseline) add_sum(unplaced, 1);
      }
    };
    add(endpoint, &Times::range);
    add(baseline.profile.Of(name), &Times::baseline);
  }
  return times;
}

bool Has(std::string_view stack, std::string_view function) {
  for (; !stack.empty(); stack = Callers(stack)) {
    if (FirstFrame(stack) == function) return true;
  }
  return false;
}

Times Sum(const ByStack& by_stack) {
  Times all;
  for (const auto& [stack, times] : by_stack) all += times;
  return all;
}

Times Inclusive(const ByStack& by_stack, std::string_view frame) {
  Times sum;
  for (const auto& [stack, times] : by_stack) {
    if (Has(stack, frame)) sum += times;
  }
  return sum;
}

std::string_view MostRisen(const ByStack& by_stack) {
  return std::ranges::max_element(
             by_stack, {},
             [](const auto& entry) { return entry.first.empty() ? 0 : entry.second.gain(); })
      ->first;
}

// A slower CPU makes every function dearer, and is none's fault.
bool StandsOut(const Times& own, const Times& all, double risen, double factor) {
  const Times rest = {all.range - own.range, all.baseline - own.baseline,
                      all.variance - own.variance};
  // A few stray samples tell nothing of that.
  const bool tells = rest.baseline > (rest.rose() ? 0 : (1 - kNearlyAll) * all.baseline);
  const double others = tells ? std::clamp(rest.range / rest.baseline, 1.0, kBeyondAnyCpu) : 1;
  return own.rose() && own.gain() >= kMost * risen && 2 * own.gain() >= all.gain() &&
         own.range >= factor * others * own.baseline;
}

std::string_view RisenFunction(const ByStack& by_stack) {
  Times all;
  std::map<std::string_view, Times> innermost;
  for (const auto& [stack, times] : by_stack) {
    all += times;
    innermost[OwnFunction(stack)] += times;
  }
  double risen = 0;
  for (const auto& [function, times] : innermost) risen += times.rose() ? times.gain() : 0;
  for (const auto& [function, times] : innermost) {
    if (StandsOut(times, all, risen, kLeastFactor)) return function;
  }
  // Its time may be spread over what it calls. An outermost frame would say nothing, so this takes
  // only one that has become far dearer than the rest.
  std::map<std::string_view, std::pair<Times, double>> callers;  // With its depth times that time.
  for (const auto& [stack, times] : by_stack) {
    std::set<std::string_view> met;
    for (std::string_view rest = OwnPart(stack); !rest.empty(); rest = OwnPart(Callers(rest))) {
      if (!met.insert(FirstFrame(rest)).second) continue;
      auto& [inclusive, depth] = callers[FirstFrame(rest)];
      inclusive += times;
      depth += met.size() * times.range;
    }
  }
  std::pair<double, std::string_view> best = {INFINITY, ""};
  for (const auto& [frame, its] : callers) {
    const auto& [inclusive, depth] = its;
    if (2 * inclusive.baseline < all.baseline && StandsOut(inclusive, all, risen, kCallerFactor))
      best = std::min(best, {depth / inclusive.range, frame});
  }
  return OwnFunction(best.second);
}

// The innermost frame with a name that has most of the rise, as it is marked in stacks.
std::string_view RisenLibraryFrame(const ByStack& by_stack) {
  const Times all = Sum(by_stack);
  std::string_view rest = MostRisen(by_stack);
  for (int depth = 0; depth < kLibraryFrames && rest.starts_with(kForeignFrame);
       ++depth, rest = Callers(rest)) {
    const std::string_view frame = FirstFrame(rest);
    const Times inclusive = Inclusive(by_stack, frame);
    const bool outermost = depth > 0 && std::ranges::count(rest, '\n') <= kStartFrames;
    if (!outermost && !frame.substr(1).starts_with('[') && 2 * inclusive.baseline <= all.baseline &&
        StandsOut(inclusive, all, 0, kCallerFactor)) {
      return frame;
    }
  }
  return "";
}

// A helper that others call too says less than the caller which brought the new time. So does the
// inside of new code, where the baseline's samples have the code around it and none of it.
std::string_view Responsible(std::string_view stack, const ByStack& by_stack, const Period& range,
                             const Period& baseline) {
  const auto was_seen = [&](std::string_view function) {
    return std::ranges::any_of(baseline.profile.stacks,
                               [&](auto each) { return Has(each, function); });
  };
  const auto gain = [&](std::string_view function, std::string_view caller) {
    double sum = 0;
    for (const auto& [each, times] : by_stack)
      sum += Has(each, function) && Has(each, caller) ? times.gain() : 0;
    return sum;
  };
  for (;; stack = OwnPart(Callers(stack))) {
    const std::string_view function = OwnFunction(stack);
    const std::string_view caller = OwnFunction(Callers(stack));
    if (caller.empty() || gain(function, caller) < kNearlyAll * gain(function, function))
      return function;
    const auto elsewhere = [&](std::string_view each) {
      return Has(each, function) && !Has(each, caller);
    };
    const bool shared = std::ranges::any_of(baseline.profile.stacks, elsewhere) ||
                        std::ranges::any_of(range.profile.stacks, elsewhere);
    const std::string_view around = OwnFunction(Callers(OwnPart(Callers(stack))));
    if (was_seen(caller) || !(shared || (!around.empty() && was_seen(around)))) return function;
  }
}

// A wait in no system call may be a loop's idle time, which is never sampled. Its few samples then
// tell only of themselves.
bool IsMostlyUnsampled(const Owner& cause, const ByStack& by_stack, const Profile& range) {
  if (cause.kind != Kind::kWait || HasHolder(cause) || cause.syscall != Segment::kNoSyscall ||
      cause.reason != Reason::kNone) {
    return false;
  }
  double time = 0;
  for (const auto& [index, band] : range.bands) {
    for (const auto& row : band.rows) time += IsOf(cause, false, {PlaceOf(row.owner)}) ? row.ns : 0;
  }
  return 2 * Sum(by_stack).range < time;
}

Located LocateIn(const ByStack& by_stack, bool computes, const Period& range,
                 const Period& baseline) {
  if (by_stack.empty()) return {};
  Located located{RisenFunction(by_stack)};
  std::map<std::string_view, double> entries, innermost;
  for (const auto& [stack, times] : by_stack) {
    if (!Has(stack, located.function)) continue;
    entries[LibraryEntry(stack)] += times.gain();
    innermost[OwnFunction(stack)] += times.gain();
  }
  located.entry = Leading(entries, kMost).value_or("");
  // Deep stacks are seldom sampled twice, so the heaviest of them may be any.
  std::pair<double, double> most;
  for (const auto& [stack, times] : by_stack) {
    if (located.function.empty() || times.gain() <= 0 || !Has(stack, located.function)) continue;
    const std::pair gains(std::max(innermost[OwnFunction(stack)], 0.0), times.gain());
    if (gains <= most || (!located.entry.empty() && LibraryEntry(stack) != located.entry)) continue;
    most = gains;
    located.stack = stack;
  }
  if (!located.function.empty() && located.function == OwnFunction(located.stack)) {
    located.function = Responsible(OwnPart(located.stack), by_stack, range, baseline);
  }
  // Where a thread sleeps, the library's frame would only repeat the kind of wait.
  if (located.function.empty() && computes) {
    if (const std::string_view frame = RisenLibraryFrame(by_stack); !frame.empty()) {
      located.library = frame.substr(1);
      located.stack = MostRisen(by_stack);
    }
  }
  return located;
}

// The application's functions that have each risen by a large part, and by more than other code.
std::set<std::string_view> LargeParts(const ByStack& by_stack) {
  const Times all = Sum(by_stack);
  std::map<std::string_view, Times> large;
  for (const auto& [stack, times] : by_stack) large[OwnFunction(stack)] += times;
  Times rest;
  std::erase_if(large, [&](const auto& entry) {
    const auto& [function, times] = entry;
    const bool small = function.empty() || !times.rose() || times.gain() < kOwnPart * all.gain();
    if (small) rest += times;
    return small;
  });
  const double factor = rest.baseline > (1 - kNearlyAll) * all.baseline
                            ? kLeastFactor * std::max(rest.range / rest.baseline, 1.0)
                            : kBeyondAnyCpu;
  std::set<std::string_view> functions;
  for (const auto& [function, times] : large) {
    if (times.range >= factor * times.baseline) functions.insert(function);
  }
  return rest.gain() <= kOwnPart * all.gain() && functions.size() == large.size()
             ? functions
             : std::set<std::string_view>();
}

std::vector<Located> LocateParts(const ByStack& by_stack, bool computes, const Period& range,
                                 const Period& baseline) {
  const Located whole = LocateIn(by_stack, computes, range, baseline);
  if (Inclusive(by_stack, whole.function).gain() >= (1 - kOwnPart) * Sum(by_stack).gain())
    return {whole};
  const std::set<std::string_view> functions = LargeParts(by_stack);
  std::vector<Located> parts;
  double total = 0;
  for (const std::string_view function : functions) {
    ByStack alone = by_stack;
    double gain = 0;
    std::erase_if(alone, [&](const auto& entry) {
      const std::string_view own = OwnFunction(entry.first);
      gain += own == function ? entry.second.gain() : 0;
      return own != function && functions.contains(own);
    });
    Located part = LocateIn(alone, computes, range, baseline);
    if (part.function.empty()) return {whole};
    part.part = 0;
    const auto same = std::ranges::find(parts, part.function, &Located::function);
    (same != parts.end() ? *same : parts.emplace_back(part)).part += gain;
    total += gain;
  }
  if (functions.size() < 2) return {whole};
  for (Located& part : parts) part.part /= total;
  std::ranges::stable_sort(parts, std::greater(), &Located::part);
  return parts;
}

std::vector<StackTime> Heaviest(const ByStack& by_stack, const Profile& range) {
  const auto requests = static_cast<double>(range.latencies.Count());
  std::vector<StackTime> stacks;
  for (const auto& [stack, times] : by_stack)
    stacks.push_back({stack, times.range / requests, times.baseline / requests});
  std::ranges::stable_sort(stacks, std::greater(),
                           [](const StackTime& time) { return time.range + time.baseline; });
  stacks.resize(std::min(stacks.size(), kMostStacks));
  return stacks;
}

}  // namespace

Located SeenIn(const Profile::Endpoint& endpoint, std::string_view tier) {
  std::map<std::string_view, double> functions;
  std::map<std::string_view, std::map<std::string_view, double>> entries;
  for (const auto& [key, sampled] : endpoint.samples) {
    const std::string_view function = OwnFunction(key.stack);
    if (key.of_holder || key.place.tier != tier || function.empty()) continue;
    functions[function] += sampled.ns;
    entries[function][LibraryEntry(key.stack)] += sampled.ns;
  }
  const std::string_view function = Leading(functions, kMost).value_or("");
  return {.function = function, .entry = Leading(entries[function], kMost).value_or("")};
}

std::vector<StackTime> StacksOf(const Owner& cause, bool of_holder, const Period& period,
                                Bands bands, double ns) {
  const auto times_in = [&](Bands some) {
    ByStack by_stack = TimesByStack(cause, of_holder, period, period, some);
    for (auto& [stack, times] : by_stack) times = {times.range, 0, times.variance / 2};
    return by_stack;
  };
  ByStack by_stack = times_in({});
  if (IsMostlyUnsampled(cause, by_stack, period.profile) || !Sum(by_stack).rose()) return {};
  const auto requests = static_cast<double>(period.profile.latencies.Count());
  if (ByStack own = times_in(bands);
      Sum(own).rose() || kLeastFactor * Sum(by_stack).range < ns * requests) {
    by_stack = std::move(own);
  }
  std::vector<StackTime> stacks = Heaviest(by_stack, period.profile);
  for (StackTime& time : stacks) time.baseline = time.range *= ns * requests / Sum(by_stack).range;
  return stacks;
}

std::vector<Located> Locate(const Owner& cause, bool of_holder, const Period& range,
                            const Period& baseline, std::vector<Bands> tries) {
  std::vector<Located> located(1);
  const ByStack of_all = TimesByStack(cause, of_holder, range, baseline, {});
  if (IsMostlyUnsampled(cause, of_all, range.profile)) return located;
  const bool computes = (of_holder ? cause.doing : cause.kind) == Kind::kCpu;
  std::vector<ByStack> tried;
  tries.emplace_back();
  for (const Bands bands : tries) {
    ByStack by_stack = TimesByStack(cause, of_holder, range, baseline, bands);
    std::vector<Located> found = LocateParts(by_stack, computes, range, baseline);
    // Other requests have more samples. They will do, unless the slower ones' say otherwise.
    const auto says_otherwise = [&](const ByStack& slower) {
      double gain = 0;
      for (const Located& part : found) gain += Inclusive(slower, part.function).gain();
      return Sum(slower).rose() && 2 * gain < Sum(slower).gain();
    };
    // Many waits may show one and the same sample, so a few requests can mislead.
    const auto is_usual = [&](const Located& part) {
      return bands != Bands() && !Inclusive(of_all, part.function).rose();
    };
    if (found[0].function.empty()) {
      if (located[0].library.empty()) located = std::move(found);
    } else if (std::ranges::none_of(tried, says_otherwise) &&
               std::ranges::none_of(found, is_usual)) {
      located = std::move(found);
      break;
    }
    tried.push_back(std::move(by_stack));
  }
  for (Located& part : located) part.stacks = Heaviest(of_all, range.profile);
  return located;
}

}  // namespace stitch
