// Does the jobs that other nodes' dispatchers send. It keeps nothing from one to the next.
#pragma once

#include <map>

#include "cluster/results/assembly/job_codec.h"

namespace stitch::results {

inline constexpr Method<wire::AssembleRequest, wire::AssembleReply> kAssemble{
    "peer.results.assemble", kBulk};
inline constexpr Method<wire::CancelRequest, wire::Status> kCancelJob{"peer.results.cancel"};

class Assembler {
 public:
  explicit Assembler(Context& context);

 private:
  void Take(Letter<wire::AssembleRequest> request, const Network::Respond& respond);

  Context& context_;
  std::map<uint64_t, Cancelled> jobs_;
};

}  // namespace stitch::results
