#pragma once

#include <functional>
#include <set>
#include <string>

#include "cluster/results/context.h"
#include "cluster/results/supply/lots.h"

namespace stitch::results {

// What the owners have delivered to every linker, in the order in which they were asked. One that
// has not, by the deadline, has an error.
using Manifest = std::vector<wire::PushesReply>;

// Has the owners push, and calls `done` in a later task. The `unawaited` are asked too, but not
// waited for. Once half have answered, the rest have until the `deadline`.
void AskForPushes(Context& context, const Addressed<wire::PushesRequest>& owners,
                  const std::set<std::string>& unawaited, Nanos deadline, Nanos timeout,
                  std::function<void(Manifest)> done);

// The linkers that fewer of the other owners have reached than not.
std::set<std::string> UnreachedLinkers(const Addressed<wire::PushesRequest>& owners,
                                       const Manifest& manifest);

// Empty if every owner has pushed.
std::string FirstError(const Manifest& manifest);

}  // namespace stitch::results
