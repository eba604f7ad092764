#include "cluster/results/store/age_clock.h"

#include <algorithm>
#include <limits>
#include <ranges>
#include <utility>

#include "base/core/wire.h"

namespace stitch::results {
namespace {

constexpr Nanos kLeastStep = kSecond;
constexpr size_t kMostSpans = 256;

}  // namespace

void AgeClock::Restore(std::string_view encoded, std::optional<Nanos> newest) {
  for (WireReader in(encoded); !in.done();) spans_.push_back({in.Signed(), in.Signed()});
  if (spans_.empty() && newest) spans_.push_back({0, *newest});
  if (!spans_.empty()) running_ = spans_.back().until;
}

std::string AgeClock::Encode() const {
  WireWriter out;
  for (const Span& span : spans_) {
    out.Signed(span.until);
    out.Signed(span.lead);
  }
  return out.Take();
}

void AgeClock::Observe(Nanos wall, Nanos steady) {
  running_ += steady - std::exchange(steady_, steady).value_or(steady);
  const Nanos lead = wall - running_;
  while (!spans_.empty() && spans_.back().lead > lead) spans_.pop_back();
  if (spans_.empty() || lead - spans_.back().lead >= kLeastStep) spans_.push_back({0, lead});
  spans_.back().until = running_;
  while (spans_.front().until < running_ - longest_) spans_.pop_front();
  if (spans_.size() > kMostSpans) {
    spans_[1].lead = spans_[0].lead;
    spans_.pop_front();
  }
}

Nanos AgeClock::DateBefore(Nanos age) const {
  const auto slowest = std::ranges::lower_bound(spans_, running_ - age, {}, &Span::until);
  if (slowest == spans_.end()) return std::numeric_limits<Nanos>::min();
  return running_ - age + slowest->lead;
}

Nanos AgeClock::AgeOf(Nanos date) const {
  const auto ages = std::views::iota(Nanos{0}, longest_ / kSecond + 1);
  const auto reached = [&](Nanos seconds) { return date < DateBefore(seconds * kSecond); };
  return std::max<Nanos>(std::ranges::partition_point(ages, reached) - ages.begin() - 1, 0) *
         kSecond;
}

}  // namespace stitch::results
