#include "cluster/control/newcomers.h"

#include <ranges>

#include "cluster/control/stragglers.h"
#include "trace/protocol/methods.h"
#include "trace/protocol/rpc.h"

namespace stitch {
namespace {

// A collector calls twice a second, but may have to connect first, or to try every member.
constexpr Nanos kLeastWait = 2 * kSecond;
constexpr Nanos kLongestWait = 5 * kSecond;
// When a link returns, TCP's retries are as far apart as it was away, up to this.
constexpr Nanos kReconnection = 4 * kSecond;
constexpr size_t kMostExpected = 2 * kMaxStreamsInACall;

}  // namespace

Newcomers::Newcomers(Loop& loop, Network& network, Control& control, Peers& peers)
    : loop_(loop), network_(network), control_(control), peers_(peers) {
  peers.reports().OnReturn(std::bind_front(&Newcomers::NoteReturn, this));
  control.OnState([this] { FollowState(); });
}

void Newcomers::Start() {
  started_ = true;
  FollowMembers();
}

void Newcomers::Expect(StreamId stream, Nanos begin) {
  const auto known = expected_.find(stream);
  if (known == expected_.end() ? expected_.size() < kMostExpected : known->second.at != INT64_MAX)
    expected_[stream] = {WindowOf(begin), loop_.Steady() + kLongestWait};
}

void Newcomers::PassOn(StreamId stream, Nanos begin) {
  if (sealer_ == 0 || sealer_ == control_.self()) return;
  pb::ExpectRequest request;
  request.set_stream(stream);
  request.set_age(std::max<Nanos>(peers_.Now() - begin, 0));
  request.set_forwarded(true);
  network_.Tell(AddressOf(control_.state(), sealer_), Network::Lane::kControl, kExpectMethod,
                Pack(request), kLongestWait);
}

Window Newcomers::FirstAwaitedWindow() {
  const Nanos now = loop_.Steady();
  std::erase_if(unheard_, [&](const auto& entry) { return entry.second <= now; });
  std::erase_if(expected_, [&](const auto& entry) {
    const pb::Tenure* tenure = control_.TenureOf(entry.first);
    return entry.second.at <= now || (tenure && tenure->ending() == pb::NOT_ENDED);
  });
  // No collector has events of the time of old recordings.
  const bool replays = std::ranges::all_of(control_.state().roster(), &pb::Tenure::replayed);
  // One may be starting just now. No live host passes a window sooner, so this delays only the
  // windows of streams that have ended or are ahead of the clock.
  Window first = WindowOf(peers_.Now() - kEmitDelay);
  if (!unheard_.empty() && !replays) first = std::min(first, unheard_.begin()->first);
  for (const auto& [stream, deadline] : expected_) first = std::min(first, deadline.from);
  return std::max(awaits_refused_ ? 0 : first, control_.seal().read_before());
}

void Newcomers::FollowState() {
  const uint64_t seen = std::exchange(roster_revision_, control_.state().roster_revision());
  const bool awaits = std::ranges::any_of(control_.state().refused(), IsAwaitedByJoin);
  // One that is back may have older streams in its spool than the first that it has opened.
  if (std::exchange(awaits_refused_, awaits) && !awaits) Listen(0, kLeastWait);
  if (!started_) return;
  for (const pb::Tenure& tenure : std::views::reverse(control_.state().roster())) {
    if (tenure.id() <= seen) break;
    if (tenure.has_origin() && !tenure.opened_by_heir())
      NoteReturn(peers_.Now() - StartOf(tenure.first_window() + 1), tenure.first_window());
  }
  FollowMembers();
  FirstAwaitedWindow();  // So that a member that never seals forgets them too.
}

void Newcomers::FollowMembers() {
  const auto before = std::exchange(incarnations_, {});
  const pb::Member* sealer = Coordinator(control_.state());
  const NodeId last_sealer = std::exchange(sealer_, sealer ? sealer->id() : 0);
  for (const pb::Member& member : control_.state().members()) {
    incarnations_[member.id()] = member.incarnation();
    // It has restarted, and may be the only one that a collector knows of.
    if (before.contains(member.id()) && before.at(member.id()) != member.incarnation())
      Listen(WindowOf(peers_.Now() - kLeastWait), kLeastWait);
  }
  // What an earlier run or another member had heard is gone.
  if (before.empty() || (sealer_ == control_.self() && last_sealer != sealer_)) {
    const Nanos round = (std::ssize(incarnations_) + 1) * kOpenPeriod;
    Listen(0, std::clamp(round, kLeastWait, kLongestWait));
  }
}

void Newcomers::NoteReturn(Nanos outage, Window from) {
  if (outage >= kLeastWait) Listen(from, std::min(outage, kReconnection));
}

void Newcomers::Listen(Window from, Nanos duration) {
  std::erase_if(unheard_, [&](const auto& entry) { return entry.second <= loop_.Steady(); });
  unheard_[from] = std::max(unheard_[from], loop_.Steady() + duration);
}

}  // namespace stitch
