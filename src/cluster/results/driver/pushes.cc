#include "cluster/results/driver/pushes.h"

#include <map>

namespace stitch::results {
namespace {

// The pushes of one that is not awaited are taken if they come within twice the others' time, and
// so much more.
constexpr Nanos kGrace = 30 * kMillisecond;

struct Asking {
  void Conclude() {
    if (done) std::exchange(done, nullptr)(manifest);
  }

  std::function<void(Manifest)> done;
  Manifest manifest;
  size_t left = 0;
  size_t awaited = 0;
};

}  // namespace

void AskForPushes(Context& context, const Addressed<wire::PushesRequest>& owners,
                  const std::set<std::string>& unawaited, Nanos deadline, Nanos timeout,
                  std::function<void(Manifest)> done) {
  const auto asking =
      std::make_shared<Asking>(std::move(done), Manifest(owners.size()), owners.size());
  if (owners.empty()) return context.loop.Post([asking] { asking->Conclude(); });
  for (size_t index = 0; const auto& [address, request] : owners) {
    const bool awaited = !unawaited.contains(address);
    asking->awaited += awaited;
    asking->manifest[index].set_error("an owner was not waited for");
    const auto note = [&loop = context.loop, asking, awaited, deadline,
                       began = context.loop.Steady(), index = index++,
                       tenures = request.head.tenures_size()](Letter<wire::PushesReply> reply) {
      if (!reply.head.error().empty() || reply.head.complete_before_size() == tenures)
        asking->manifest[index] = std::move(reply.head);
      if (--asking->left == 0) return asking->Conclude();
      const auto conclude = [weak = std::weak_ptr(asking)] {
        if (const auto open = weak.lock()) open->Conclude();
      };
      const Nanos took = loop.Steady() - began;
      if (awaited && --asking->awaited == 0)
        loop.After(std::min(took + kGrace, deadline), conclude);
      // While most are slow, the cause is a linker or the load.
      if (asking->left == asking->manifest.size() / 2) loop.After(deadline, conclude);
    };
    CallOne(context.network, address, kPushes, request, timeout, note);
  }
}

std::string FirstError(const Manifest& manifest) {
  for (const wire::PushesReply& reply : manifest) {
    if (!reply.error().empty()) return reply.error();
  }
  return "";
}

std::set<std::string> UnreachedLinkers(const Addressed<wire::PushesRequest>& owners,
                                       const Manifest& manifest) {
  std::map<std::string, int> votes;
  for (const wire::PushesReply& reply : manifest) {
    for (const std::string& linker : reply.unreached()) ++votes[linker];
  }
  std::set<std::string> unreached;
  for (auto [linker, against] : votes) {
    for (size_t i = 0; i < owners.size(); ++i) {
      against -= owners[i].first != linker && !manifest[i].bytes().empty() &&
                 std::ranges::count(manifest[i].unreached(), linker) == 0;
    }
    if (against > 0) unreached.insert(linker);
  }
  return unreached;
}

}  // namespace stitch::results
