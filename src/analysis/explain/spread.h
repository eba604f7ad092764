// Whether the rest of a tier rose too. The requests at a percentile cannot tell: if one host was
// always a little slower, they are all on that one.
#pragma once

#include <array>
#include <map>
#include <set>
#include <string_view>

#include "analysis/explain/amounts.h"

namespace stitch {

// The hosts of a tier beside some, and their time with the label and holder of `like`, if it has
// them.
struct AlikeOwners {
  Group group;
  Owner like;
  std::set<std::string_view> beside;
  size_t hosts = 0;  // Of the whole tier.
};

class Spread {
 public:
  Spread() = default;
  // Slow requests are those from `first_band` on.
  Spread(const Profile& range, const Profile& baseline, int first_band);

  // How much more than usual a request spends there: of all that go there, or of the slow ones if
  // that is more.
  double RiseOf(const AlikeOwners& peers) const;

 private:
  // Of a period's requests from one band on. All is divided by the number in the whole period.
  class Sums {
   public:
    Sums() = default;
    Sums(const Profile& profile, int first_band);

    double requests() const { return requests_; }
    double RequestsAt(const AlikeOwners& peers) const;
    // Nameless time counts only if asked for.
    double TimeAt(const AlikeOwners& peers, bool nameless) const;

   private:
    double requests_ = 0;
    std::map<std::pair<std::string_view, std::string_view>, double> visits_;  // By tier and host.
    std::map<Group, std::map<std::array<std::string_view, 3>, double>>
        time_;  // By host, label and holder.
  };

  Sums now_;
  Sums before_;
  Sums slow_now_;
  Sums slow_before_;
};

}  // namespace stitch
