// Questions across the network: the stitcher's end and the client's.
#pragma once

#include <memory>

#include "base/runtime/runtime.h"
#include "base/system/security.h"
#include "query/answers/question.h"

namespace stitch {

// Serves "query.ask" on threads of its own, since answers block. Construct it on the loop. Destroy
// it while the loop still runs, but not on it: it waits for the answers that are under way.
class QueryService {
 public:
  struct Cluster {
    uint64_t id = 0;
    std::vector<std::string> members;
  };

  static constexpr Nanos kPatience = 29 * kSecond;

  // `cluster` is called on the loop. A question is given up after `patience`.
  QueryService(Loop& loop, Network& network, Answerer& answerer, std::function<Cluster()> cluster,
               Nanos patience = kPatience);
  ~QueryService();

 private:
  struct State;
  std::shared_ptr<State> state_;
};

// Asks the node that answered last, then the others. For one thread at a time.
std::unique_ptr<Answerer> AskCluster(const ClusterAccess& cluster);

}  // namespace stitch
