#include "cluster/control/newcomers.h"

#include <ranges>

#include "base/core/log.h"
#include "cluster/control/registrar.h"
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
// A refused collector that has been stopped for longer is taken to be gone.
constexpr Nanos kTimeToRestart = 120 * kSecond;
constexpr size_t kMostExpected = 2 * kMaxStreamsInACall;

}  // namespace

Newcomers::Newcomers(Loop& loop, Network& network, Control& control, Peers& peers)
    : loop_(loop), network_(network), control_(control), peers_(peers) {
  peers.reports().OnReturn(std::bind_front(&Newcomers::NoteReturn, this));
  control.OnState([this] { FollowState(); });
  Serve<pb::ExpectRequest>(network, kExpectMethod, [this](auto request, auto, auto respond) {
    respond({});
    if (control_.TenureOf(request.stream()) || request.age() < 0) return;
    // The message was some time on its way.
    const Nanos begin = std::max<Nanos>(peers_.Now() - request.age() - kWindowLength / 2, 0);
    Expect(request.stream(), begin);
    if (!request.forwarded()) PassOn(request.stream(), begin);
  });
}

void Newcomers::Start() {
  started_ = true;
  FollowMembers();
}

void Newcomers::Expect(StreamId stream, Nanos begin) {
  if (expected_.size() < kMostExpected || expected_.contains(stream))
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

// Nothing that it says is trusted, so its enrolment stands for its streams, which may be of any
// age.
void Newcomers::AwaitEnrolment(const HostIdentity& own) {
  if (!started_) return;
  const Nanos now = loop_.Steady();
  const auto [entry, is_new] = refused_.try_emplace(own.enrolment, Refused{own.host, now});
  if (is_new) Log("host {:?} must be enrolled again or revoked", own.host);
  Refused& refused = entry->second;
  refused.called_at = now;
  refused.roster_revision = control_.state().roster_revision();
  if (!std::exchange(refused.watched, true)) WatchRefused(own.enrolment);
}

// It is awaited also while it is silent, since it may be restarting in order to enrol.
void Newcomers::WatchRefused(uint64_t enrolment) {
  Refused& refused = refused_.at(enrolment);
  const auto pressed = [&] {
    return std::ranges::any_of(control_.state().roster(),
                               std::bind_front(&Peers::IsHeldBack, &peers_));
  };
  if (control_.options().GivesUp(loop_.Steady() - refused.since, pressed)) return;
  const auto is_back = [&](const pb::Tenure& tenure) {
    return tenure.host() == refused.host &&
           (tenure.ending() == pb::NOT_ENDED || tenure.id() > refused.roster_revision);
  };
  const pb::ControlState& state = control_.state();
  const bool back =
      std::ranges::any_of(state.roster(), is_back) || std::ranges::any_of(state.former(), is_back);
  if (loop_.Steady() - refused.called_at > (back ? kLeastWait : kTimeToRestart)) {
    refused.watched = false;
    return;
  }
  FindBarred(control_.meta(), refused.host, [this, enrolment](bool barred) {
    refused_.at(enrolment).watched = !barred;  // Its name may be freed again.
    if (barred) return;
    Expect(enrolment, 0);
    PassOn(enrolment, 0);
    loop_.After(kLeastWait, [this, enrolment] { WatchRefused(enrolment); });
  });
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
  return std::max(first, control_.seal().read_before());
}

void Newcomers::FollowState() {
  const uint64_t seen = std::exchange(roster_revision_, control_.state().roster_revision());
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
