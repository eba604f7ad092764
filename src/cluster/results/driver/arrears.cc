#include "cluster/results/driver/arrears.h"

#include <algorithm>
#include <utility>

namespace stitch::results {
namespace {

// A cluster that keeps up has less, and a failover or the start of a repair less than the second.
constexpr Nanos kPaid = 4 * kSecond;
constexpr Nanos kBehindFrom = 10 * kSecond;
// Fresh answers stop only if the repair has had its chance for a while.
constexpr Nanos kOverloadedFrom = 25 * kSecond;
// More than this between two looks means that this node stood still, or did not coordinate.
constexpr Nanos kLongestLook = kSecond;

}  // namespace

void Arrears::Observe(const Account& account, Nanos steady) {
  const Nanos elapsed = std::min(steady - std::exchange(observed_at_, steady), kLongestLook);
  blocked_ = account.blocked;
  joined_ = account.joined;
  if (!blocked_) due_ += elapsed + elapsed / 4;
  const Nanos debt = StartOf(std::max<Window>(account.joinable - joined_, 0));
  const Nanos arrears =
      std::clamp<Nanos>(due_ - StartOf(joined_), 0, std::min(debt, kOverloadedFrom));
  due_ = StartOf(joined_) + arrears;
  if (arrears < kPaid) level_ = Level::kNone;
  if (arrears >= kBehindFrom) level_ = std::max(level_, Level::kBehind);
  if (arrears < kOverloadedFrom || level_ == Level::kOverloaded) return;
  level_ = Level::kOverloaded;
  admitted_ = account.foremost - joined_;
}

}  // namespace stitch::results
