#include "cluster/results/link/link_service.h"

#include "cluster/results/link/session.h"

namespace stitch::results {
namespace {

// A linker with no work frees its memory after the first if no seal lists it, and else the second.
constexpr Nanos kForsaken = 15 * kSecond;
constexpr Nanos kIdleLife = 600 * kSecond;

}  // namespace

LinkService::LinkService(Context& context) : context_(context) {
  Serve(context.network, kStart, [this](const auto& request, const auto& respond) {
    context_.RequireOpen();
    const wire::StartRequest& head = request.head;
    if (std::cmp_greater_equal(head.seat(), head.linkers_size()))
      throw Error("no linker has that place");
    slots_[head.preview()] = std::make_unique<Session>(context_, head, respond);
  });
  Serve(context.network, kDeliver, [this](auto request, const auto& respond) {
    Session& session = Find(request.head.delivery().era());
    session.Deliver(std::move(request), respond);
  });
  Serve(context.network, kLink, [this](const auto& request, const auto& respond) {
    context_.linking_until = context_.loop.Steady() + 5 * kSecond;
    Find(request.head.era()).Link(request.head, respond);
  });
  Serve(context.network, kLinking, [this](const auto& request, const auto& respond) {
    Find(request.head.era()).WhenFree(respond);
  });
  Serve(context.network, kLetter, [this](const auto& request, const auto& respond) {
    Find(request.head.era()).post().Receive(request);
    respond({});
  });
}

LinkService::~LinkService() = default;

void LinkService::Tick() {
  for (auto& session : slots_) {
    if (!session) continue;
    const wire::Catalog& sealed = context_.catalogs.sealed;
    const bool listed = std::ranges::count(sealed.running(), session->era(), &wire::Era::id) > 0;
    if (session->IdleFor() > (listed ? kIdleLife : kForsaken)) session.reset();
  }
}

Session& LinkService::Find(uint64_t era) const {
  for (const auto& session : slots_) {
    if (!session || session->era() != era) continue;
    session->RequireSound();
    return *session;
  }
  throw Error("it does not link that era");
}

}  // namespace stitch::results
