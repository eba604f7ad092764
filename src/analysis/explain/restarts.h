// How often a host's serving processes were replaced by others, as a sample of requests shows.
#pragma once

#include <map>
#include <optional>
#include <string>

#include "analysis/graph/request.h"

namespace stitch {

struct Restarts {
  std::string tier;
  std::string host;
  int count = 0;
  Nanos within = 0;
};

// When each process of a tier on one host was seen to serve.
class Tenures {
 public:
  Tenures(std::string_view tier, std::string_view host) : tier_(tier), host_(host) {}

  void Add(const Request& request);
  // Those that are not among `earlier`, and did not merely join the others.
  int Replacements(const Tenures& earlier) const;

 private:
  std::string_view tier_;
  std::string_view host_;
  std::map<uint32_t, std::pair<Nanos, Nanos>> by_pid_;
};

}  // namespace stitch
