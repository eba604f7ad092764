#pragma once

#include <functional>
#include <set>
#include <string>
#include <string_view>

#include "cluster/results/context.h"
#include "cluster/results/supply/lots.h"

namespace stitch::results {

// What the owners have delivered to every linker, in the order in which they were asked. One that
// has not, by the deadline, has an error.
using Manifest = std::vector<wire::PushesReply>;

// The error of one that may only be slow.
inline constexpr std::string_view kStillPushing = "an owner was not waited for";

// Has the owners push, and calls `done` in a later task. Laggards are asked too, but not waited
// for.
void AskForPushes(Context& context, const Addressed<wire::PushesRequest>& owners,
                  const std::set<std::string>& laggards, Nanos deadline,
                  std::function<void(Manifest)> done);

// The linkers that fewer of the other owners have reached than not.
std::set<std::string> UnreachedLinkers(const Addressed<wire::PushesRequest>& owners,
                                       const Manifest& manifest);

}  // namespace stitch::results
