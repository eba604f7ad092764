#pragma once

#include <array>
#include <memory>

#include "cluster/results/calls.h"
#include "cluster/results/context.h"
#include "cluster/results/link/link.pb.h"

namespace stitch::results {

inline constexpr Method<wire::StartRequest, wire::Status> kStart{"peer.results.start"};
inline constexpr Method<wire::LinkRequest, wire::LinkReply> kLink{"peer.results.link"};

class Session;
inline constexpr Method<wire::LinkingRequest, wire::Status> kLinking{"peer.results.linking"};

// A node's side of linking. It does what a Driver tells it, and all its state is a cache.
class LinkService {
 public:
  explicit LinkService(Context& context);
  ~LinkService();

  // Frees the linkers that their drivers have left.
  void Tick();

 private:
  Session& Find(uint64_t era) const;

  Context& context_;
  std::array<std::unique_ptr<Session>, 2> slots_;
};

}  // namespace stitch::results
