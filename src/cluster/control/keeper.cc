#include "cluster/control/keeper.h"

#include "trace/protocol/rpc.h"

namespace stitch {
namespace {

constexpr std::string_view kKeepMethod = "peer.keep";
constexpr std::string_view kRecallMethod = "peer.recall";
constexpr Nanos kTimeout = kSecond;
constexpr Nanos kWatchPeriod = 200 * kMillisecond;

// A rebuild hears more than half, so half will do once the others are known to be down.
int Needed(const pb::ControlState& state) {
  const int all = state.members_size();
  const bool most_live = 2 * std::ranges::count_if(state.members(), &pb::Member::live) > all;
  return most_live ? all / 2 + 1 : (all + 1) / 2;
}

}  // namespace

struct SealKeeper::Round {
  pb::SealMark seal;
  int silent = 0;
  int kept = 0;
  bool over = false;
  std::vector<Task> waiting;
};

SealKeeper::SealKeeper(Loop& loop, Network& network, Control& control)
    : loop_(loop), network_(network), control_(control) {
  control.ConfirmWith(std::bind_front(&SealKeeper::Confirm, this));
  Serve<pb::KeepRequest>(network, kKeepMethod,
                         [this](auto request, auto, auto respond) { Keep(request, respond); });
  Serve<pb::RecallRequest>(network, kRecallMethod, [this](auto request, auto, auto respond) {
    respond(Pack(control_.Recall(request.state_version())));
  });
  Watch();
}

void SealKeeper::Watch() {
  loop_.OnNext(kWatchPeriod, [this] { Watch(); });
  const uint64_t latest = control_.latest().hash();
  if (std::exchange(watched_, latest) == latest && latest != control_.shown().hash() &&
      control_.state().version() != 0 && !control_.ruins() && !control_.stopped()) {
    Confirm([] {});
  }
}

void SealKeeper::Confirm(Task done) {
  const bool again = round_ && round_->seal.hash() == control_.latest().hash();
  if (again && !round_->over) return round_->waiting.push_back(std::move(done));
  const auto round = round_ = std::make_shared<Round>(control_.latest());
  round->waiting.push_back(std::move(done));
  pb::KeepRequest request;
  *request.mutable_seal() = round->seal;
  if (again || watched_ == round->seal.hash()) request.set_caller(control_.self());
  // It counts itself last, so that the round cannot end before all are asked.
  round->silent = 1;
  for (const pb::Member& member : control_.state().members()) {
    if (member.id() == control_.self() || member.address().empty()) continue;
    ++round->silent;
    network_.Call(member.address(), Network::Lane::kControl, kKeepMethod, Pack(request), kTimeout,
                  [this, round](const auto& reply) { Count(*round, reply); });
  }
  const auto count_once = [this, round, counted = std::make_shared<bool>()](const Message& reply) {
    if (!std::exchange(*counted, true)) Count(*round, reply);
  };
  const bool is_member = FindById(control_.state().members(), control_.self()) != nullptr;
  is_member || control_.state().members().empty() ? Keep(request, count_once) : count_once({});
  loop_.After(kTimeout, std::bind_front(count_once, Message()));
}

void SealKeeper::Count(Round& round, const std::optional<Message>& message) {
  const auto reply = Unpack<pb::KeepReply>(message).value_or(pb::KeepReply());
  --round.silent;
  round.kept += reply.kept();
  control_.Show(reply.shown());
  if (reply.kept() && round.kept >= Needed(control_.state()) &&
      control_.shown().turn() < round.seal.turn()) {
    pb::KeepRequest news;
    *news.mutable_seal() = round.seal;
    news.set_shown(true);
    for (const pb::Member& member : control_.state().members()) {
      if (member.id() != control_.self() && member.live())
        network_.Tell(member.address(), Network::Lane::kControl, kKeepMethod, Pack(news), kTimeout);
    }
    control_.Show(round.seal);
  }
  round.over |= round.silent == 0 || control_.shown().turn() >= round.seal.turn();
  if (round.over) std::ranges::for_each(std::exchange(round.waiting, {}), &Task::operator());
}

bool SealKeeper::Holds(const pb::SealMark& seal) const {
  return control_.latest().hash() == seal.hash() && control_.state().version() != 0 &&
         !control_.ruins() && !control_.stopped();
}

void SealKeeper::Keep(const pb::KeepRequest& request, const Network::Respond& respond) {
  const auto answer = [this, respond](bool kept) {
    pb::KeepReply reply;
    reply.set_kept(kept);
    *reply.mutable_shown() = control_.shown();
    respond(Pack(reply));
  };
  if (request.shown()) {
    control_.Show(request.seal());
    return respond({});
  }
  if (Holds(request.seal())) return control_.history().AfterSync(answer);
  if (control_.shown().turn() >= request.seal().turn()) return answer(false);
  // Whichever brings it first.
  const auto look = [=, this, left = std::make_shared<int>(request.caller() != 0 ? 2 : 1)] {
    const bool holds = Holds(request.seal());
    if (*left <= 0) return;
    --*left;
    if (*left > 0 && !holds) return;
    *left = 0;
    holds ? control_.history().AfterSync(answer) : answer(false);
  };
  if (request.caller() != 0) RecallFrom(request.caller(), look);
  control_.Read([look](bool) { look(); });
}

void SealKeeper::RecallFrom(NodeId node, Task done) {
  const std::string address = AddressOf(control_.state(), node);
  if (address.empty() || std::exchange(recalling_, true)) return done();
  pb::RecallRequest request;
  request.set_state_version(control_.state().version());
  network_.Call(address, Network::Lane::kControl, kRecallMethod, Pack(request), kTimeout,
                [this, done = std::move(done)](const std::optional<Message>& message) {
                  recalling_ = false;
                  if (const auto reply = Unpack<pb::RecallReply>(message)) control_.Learn(*reply);
                  done();
                });
}

}  // namespace stitch
