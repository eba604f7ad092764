// When new programs, or new listeners, began to serve, as after a deploy or a restart.
#pragma once

#include <string>
#include <vector>

#include "analysis/graph/fields.h"
#include "analysis/graph/request.h"
#include "base/core/wire.h"

namespace stitch {

struct Launch {
  Window window = 0;
  std::string tier;
  std::string host;
  Nanos not_listening = 0;  // As in Hop.

  auto operator<=>(const Launch&) const = default;
};

// The latest of each tier and host, and of those the latest few. So a sum does not depend on the
// order of its parts.
class Launches {
 public:
  static constexpr size_t kMost = 64;

  void Add(const Request& request, const Node& first) {
    Add({WindowOf(WrappingSum(request.start, first.offset)), std::string(first.hop.tier),
         std::string(first.hop.host), first.hop.not_listening});
  }
  void Add(Launch launch);
  Launches& operator+=(const Launches& other);

  const std::vector<Launch>& list() const { return list_; }  // Oldest first.

  void Encode(WireWriter& out) const;
  static Launches Decode(WireReader& in, bool has_outages);

 private:
  std::vector<Launch> list_;
};

}  // namespace stitch
