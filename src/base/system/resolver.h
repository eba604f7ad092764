// Looks up names, each on a thread of its own, so that a slow one delays no other.
#pragma once

#include <boost/asio/ip/address.hpp>
#include <functional>
#include <map>
#include <memory>
#include <string>
#include <vector>

#include "base/runtime/runtime.h"

namespace stitch {

struct Resolved {
  std::vector<boost::asio::ip::address> addresses;
  std::string error;  // If there are none.
};

// Blocks for as long as the C library takes.
Resolved LookUpName(const std::string& name);

class Resolver {
 public:
  using LookUp = std::function<Resolved(const std::string& name)>;
  using Done = std::function<void(const Resolved&)>;

  Resolver(Loop& loop, LookUp look_up);
  // Only once the loop has stopped. It does not wait for lookups, which cannot be interrupted.
  ~Resolver();

  // Those who ask for a name meanwhile share its lookup, so a caller that gives up and comes again
  // still gets a slow answer.
  void Resolve(const std::string& name, Done done);

 private:
  struct WayBack;

  void Finish(const std::string& name, const Resolved& resolved);

  const LookUp look_up_;
  const std::shared_ptr<WayBack> way_back_;
  std::map<std::string, std::vector<Done>> waiting_;
};

}  // namespace stitch
