#include "cluster/control/store_finder.h"

namespace stitch {
namespace {

constexpr std::string_view kLocateMethod = "peer.locate";
constexpr Nanos kPeriod = kSecond;

}  // namespace

StoreFinder::StoreFinder(Loop& loop, Network& network, const Control& control)
    : loop_(loop), network_(network), control_(control) {
  network.Handle(kLocateMethod, [this](const Message&, const Network::Respond& respond) {
    respond({control_.reachable() ? control_.meta().Whereabouts() : ""});
  });
  Watch();
}

void StoreFinder::Watch() {
  loop_.OnNext(kPeriod, [this] { Watch(); });
  const auto& members = control_.state().members();
  if (members.empty() || control_.silence() <= Control::kLongestBreak || control_.ruins()) return;
  const pb::Member& member = members[static_cast<int>(++asked_ % members.size())];
  if (member.address().empty()) return;
  network_.Call(member.address(), Network::Lane::kControl, kLocateMethod, {}, kPeriod,
                [this](const std::optional<Message>& reply) {
                  if (reply && !reply->head.empty()) control_.meta().NoteWhereabouts(reply->head);
                });
}

}  // namespace stitch
