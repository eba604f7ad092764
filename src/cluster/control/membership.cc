#include "cluster/control/membership.h"

#include <memory>

#include "base/core/log.h"
#include "cluster/control/beat.pb.h"
#include "cluster/control/missing.h"
#include "cluster/control/restores.h"
#include "cluster/control/retirement.h"
#include "trace/protocol/methods.h"
#include "trace/protocol/rpc.h"

namespace stitch {
namespace {

constexpr Nanos kJoinRetry = 200 * kMillisecond;
constexpr std::string_view kIdentifyMethod = "peer.identify";
constexpr Nanos kIdentifyTimeout = kSecond;
constexpr int kIdentifyTries = 3;
constexpr size_t kWitnesses = 3;
// Even an idle host sends twice a second.
constexpr Nanos kSilent = kSecond;

pb::AdminReply Reply(pb::AdminReply::Status status, const std::string& error = "") {
  pb::AdminReply reply;
  reply.set_status(status);
  reply.set_error(error);
  return reply;
}

// How the drain of a node that is no longer a member has ended.
pb::AdminReply DrainOutcome(const pb::DrainRequest& request, const pb::ControlState& state) {
  if (request.node() == 0 || request.force() || std::ranges::count(state.drained(), request.node()))
    return Reply(pb::AdminReply::ABSENT);
  return Reply(
      pb::AdminReply::REFUSED,
      "it was forced out, or a new disk took its address, before it had handed over "
      "everything. Keep its data folder until `stitch status` shows no repair and no loss");
}

// Says what keeps a drain from starting, if anything does.
std::optional<pb::AdminReply> Obstacle(const pb::Member& member, bool force, const Peers& peers,
                                       Nanos asked_at, const pb::ControlState& state) {
  if (std::ranges::none_of(state.members(), [&](const pb::Member& other) {
        return other.id() != member.id() && peers.Hears(other.id()) && !other.draining();
      })) {
    return Reply(pb::AdminReply::REFUSED, "no other live node could take its work");
  }
  // With most members gone nobody can mark them down, so their silence must do.
  if (!force || !member.live() || peers.NobodyHears(member)) return std::nullopt;
  return Reply(peers.HasAnsweredSince(member.id(), asked_at) ? pb::AdminReply::REFUSED
                                                             : pb::AdminReply::RETRY,
               "it is live, so it can be drained without force");
}

bool IsMeant(const pb::DrainRequest& request, const pb::Member& member) {
  if (request.node() != 0) return member.id() == request.node();
  return member.address() == request.address() || IdText(member.id()) == request.address();
}

pb::AdminReply Drain(const pb::DrainRequest& request, const Peers& peers, Nanos asked_at,
                     pb::ControlState& state, bool& changed) {
  auto& members = *state.mutable_members();
  const auto member = std::ranges::find_if(members, std::bind_front(IsMeant, request));
  if (member == members.end()) return DrainOutcome(request, state);
  pb::AdminReply reply = Reply(pb::AdminReply::STARTED);
  reply.set_node(member->id());
  if (member->draining() && !request.force()) {
    if (request.delete_oldest() && !state.delete_oldest()) state.set_delete_oldest(changed = true);
    if (!peers.IsUp(member->id())) {
      reply.set_error(
          "it is down, and may have the only copy of something. Start it again, or add "
          "--force if its disk is gone for good");
    }
    return reply;
  }
  if (auto obstacle = Obstacle(*member, request.force(), peers, asked_at, state)) return *obstacle;
  changed = true;
  state.set_delete_oldest(request.delete_oldest());
  if (request.force()) {
    Dismiss(state, member->id(), true);
  } else {
    member->set_draining(true);
    state.set_epoch(state.epoch() + 1);
  }
  return reply;
}

}  // namespace

Membership::Membership(Loop& loop, Network& network, Control& control, Peers& peers,
                       Rebuilder& rebuilder, const NodeOptions& options)
    : loop_(loop),
      network_(network),
      control_(control),
      peers_(peers),
      options_(options),
      incarnation_(loop.Random() | 1) {
  Serve<pb::IdentifyRequest>(network, kIdentifyMethod,
                             [this, &peers](auto request, auto, auto respond) {
                               pb::IdentifyReply reply;
                               if (peers.Hears(request.node()))
                                 reply.set_last_beat(peers.BeatOf(request.node()).number());
                               reply.set_node(control_.self());
                               if (joined_ && !control_.stopped())
                                 reply.set_incarnation(incarnation_);
                               respond(Pack(reply));
                             });
  control.OnState([this] { FollowState(); });
  control.OnSeal([this] { FollowSeal(); });
  Serve<pb::RetireRequest>(network, kRetireMethod,
                           [this, &peers](auto request, auto, auto respond) {
                             const auto sends = [&peers](const pb::Tenure& tenure) {
                               return peers.reports().Of(tenure.id()).silence() < kSilent;
                             };
                             const Command retire = [=](pb::ControlState& state, bool& changed) {
                               return Retire(request, sends, state, changed);
                             };
                             if (!joined_ || request.up_to_tenure() != 0)
                               return Run(retire, respond);
                             peers.GatherReports([=, this](bool) { Run(retire, respond); });
                           });
  Serve<pb::DrainRequest>(
      network, kDrainMethod, [this, &peers, &rebuilder](auto request, auto, auto respond) {
        if (control_.ruins() && request.force()) {
          for (const pb::Member& member : control_.known_state().members()) {
            if (IsMeant(request, member)) return respond(Pack(rebuilder.ForceOut(member.id())));
          }
        }
        const Command drain = std::bind_front(Drain, request, std::cref(peers), loop_.Steady());
        if (!joined_ || !request.force()) return Run(drain, respond);
        // One that has just died is still heard, as are all just after this node's start.
        peers.CallRoll([=, this](bool) { Run(drain, respond); });
      });
}

void Membership::Join(bool on_copy, Task joined) {
  const auto finish = [=, this](bool ok) {
    if (control_.stopped()) return;
    if (ok) {
      joined_ = true;
      FollowState();
      return joined();
    }
    if (!std::exchange(complained_, true)) Log("waiting for etcd");
    loop_.After(kJoinRetry, [=, this] { Join(on_copy, joined); });
  };
  if (on_copy) control_.NoteCopy();
  // Reading comes first, so that nothing is written to a store that has gone back.
  control_.Sync([=, this](bool synced) {
    if (!synced) return finish(false);
    RuleOutOriginal(kIdentifyTries, [=, this] {
      control_.Update([=, this](Control::Edit& edit) { return Register(on_copy, edit.state); },
                      finish);
    });
  });
}

// If two copies start at once, the later stops the earlier, whose next start then ends here.
void Membership::RuleOutOriginal(int tries, Task done) {
  const std::string address = AddressOf(control_.state(), control_.self());
  if (address.empty()) return done();
  if (tries == 0) return AskWitnesses(kIdentifyTries, 0, done);
  const auto answered = [=, this](const std::optional<Message>& message) {
    const auto reply = Unpack<pb::IdentifyReply>(message);
    if (!reply && address != options_.address) return RuleOutOriginal(tries - 1, done);
    if (!reply || reply->node() != control_.self() || reply->incarnation() == 0) return done();
    StopAsACopy();
  };
  network_.Call(address, Network::Lane::kControl, kIdentifyMethod, {}, kIdentifyTimeout, answered);
}

void Membership::AskWitnesses(int tries, uint64_t last_beat, Task done) {
  struct Round {
    size_t waiting = 0;
    uint64_t last_beat = 0;
  };
  const auto round = std::make_shared<Round>();
  const auto answered = [=, this](const std::optional<Message>& message) {
    const auto reply = Unpack<pb::IdentifyReply>(message).value_or(pb::IdentifyReply());
    round->last_beat = std::max(round->last_beat, reply.last_beat());
    if (--round->waiting > 0) return;
    if (round->last_beat <= last_beat) return done();
    if (tries == 1) return StopAsACopy();
    loop_.After(kIdentifyTimeout, [=, this] { AskWitnesses(tries - 1, round->last_beat, done); });
  };
  pb::IdentifyRequest request;
  request.set_node(control_.self());
  for (const pb::Member& member : control_.state().members()) {
    if (member.id() == control_.self() || !member.live() || member.address().empty()) continue;
    network_.Call(member.address(), Network::Lane::kControl, kIdentifyMethod, Pack(request),
                  kIdentifyTimeout, answered);
    if (++round->waiting == kWitnesses) break;
  }
  if (round->waiting == 0) done();
}

void Membership::StopAsACopy() {
  options_.on_misconfigured();
  control_.Stop(true, fmt::format("this data folder is a copy of the one that the stitcher at {} "
                                  "runs on. Start a new stitcher with an empty folder",
                                  AddressOf(control_.state(), control_.self())));
}

bool Membership::GiveUpSharedName(const pb::ControlState& state) {
  if (!options_.on_namesake) return false;
  const auto namesake = std::ranges::find_if(state.members(), [&](const pb::Member& other) {
    return other.id() != control_.self() && other.host_name() == options_.host_name &&
           other.host_ip() != options_.host_ip;
  });
  if (namesake == state.members().end()) return false;
  options_.on_namesake();
  control_.Stop(true, fmt::format("the stitcher's machine at {} is named {:?} too, so this one "
                                  "starts again and goes by {}",
                                  namesake->host_ip(), options_.host_name, options_.host_ip));
  return true;
}

bool Membership::Register(bool on_copy, pb::ControlState& state) {
  const NodeId self = control_.self();
  if (std::ranges::count(state.drained(), self) > 0) {
    options_.on_misconfigured();
    options_.on_drained_folder();
    control_.Stop(false,
                  "this data folder was drained, and the cluster needs nothing in it. To add "
                  "this machine again, start it with an empty folder");
    return false;
  }
  if (GiveUpSharedName(state)) return false;
  static_assert(std::string_view(STITCH_VERSION) == "0.7.0" && kClusterFormat == 7,
                "a new release needs a new format");
  if (state.format() < options_.format) NoteEarlierSuccessors(state);
  state.set_format(options_.format);  // It stops every stitcher of an earlier release.
  if (state.cluster() == 0) {
    state.set_cluster(loop_.Random() | 1);
    state.add_eras(state.cluster());
  }
  if (state.secret().empty()) state.set_secret(options_.secret);
  if (state.signing_key().empty()) state.set_signing_key(options_.signing_key);
  auto& members = *state.mutable_members();
  const bool was_member = FindById(members, self) != nullptr;
  if (!was_member) {
    // A new disk at a known address: the old disk is gone, and nothing should wait for it.
    EraseIf(members, [&](const auto& other) { return other.address() == options_.address; });
    const bool others_stay = !std::ranges::all_of(members, &pb::Member::draining);
    state.clear_delete_oldest();
    const bool founds = members.empty();
    pb::Member& added = *members.Add();
    added.set_id(self);
    added.set_folder_since(founds ? state.version() : kUnsettled);
    // Its disk was not gone after all, and may have results that were taken for lost.
    added.set_draining(others_stay && std::ranges::count(state.forced_out(), self) > 0);
    std::ranges::sort(members, {}, &pb::Member::id);
  }
  for (pb::Member& other : members) {
    // Known nodes have swapped addresses, and the other will say where it is now.
    if (other.address() == options_.address) other.clear_address();
  }
  pb::Member& member = *FindById(members, self);
  member.set_address(options_.address);
  member.set_host_name(options_.host_name);
  member.set_host_ip(options_.host_ip);
  // A write that seemed to fail may have been made.
  const bool again = member.incarnation() == incarnation_;
  member.set_incarnation(incarnation_);
  if (!again) NoteStart(member, on_copy && was_member, control_.latest_seal(), peers_.Now(), state);
  member.set_live(true);
  member.clear_starved();
  member.set_zone(options_.zone);
  member.set_version(STITCH_VERSION);
  state.set_epoch(state.epoch() + 1);
  for (pb::Tenure& tenure : *state.mutable_roster()) {
    if (Serves(tenure, self)) tenure.set_epoch(tenure.epoch() + 1);
  }
  return true;
}

void Membership::FollowSeal() {
  if (control_.seal().number() == last_seal_.number) return;
  const Sighting now{control_.seal().number(), control_.state().version(), loop_.Steady()};
  const Nanos since = control_.present_since();
  if (std::exchange(last_seal_, now).at >= since && watched_seal_.at < since) watched_seal_ = now;
}

void Membership::Vouch() {
  if (!MayYetVouch(control_.state()) || std::exchange(vouching_, true)) return;
  const auto vouch = [this](Control::Edit& edit) {
    const bool watched = control_.reachable() && watched_seal_.at >= control_.present_since();
    return VouchAsMember(control_.self(), watched ? watched_seal_.version : UINT64_MAX, edit.state);
  };
  control_.Update(vouch, [this, version = control_.state().version()](bool ok) {
    loop_.After(kJoinRetry, [=, this] {
      vouching_ = false;
      if (!ok || version != control_.state().version()) Vouch();
    });
  });
}

void Membership::FollowState() {
  if (!joined_) return;
  const auto& members = control_.state().members();
  const pb::Member* self = FindById(members, control_.self());
  if (!self) {
    return control_.Stop(false, std::ranges::count(control_.state().drained(), control_.self()) > 0
                                    ? "drained: this node has left the cluster"
                                    : "this node was forced out, or a new one has its address. Its "
                                      "data folder may have the only copy of some results");
  }
  if (self->incarnation() != incarnation_) {
    return control_.Stop(
        true, fmt::format("the node at {} runs on a copy of this data folder", self->address()));
  }
  if (GiveUpSharedName(control_.state())) return;
  Vouch();
  for (const pb::Member& member : members) {
    const pb::Member* was = FindById(known_.members(), member.id());
    if (was && was->live() != member.live()) {
      Log("node {} is {}", member.address(), member.live() ? "back" : "down");
    }
    if (was && !was->starved() && member.starved())
      Log("node {} is short of CPU, and hands over a part of its work", member.address());
  }
  *known_.mutable_members() = members;
}

void Membership::Run(Command command, Network::Respond respond) {
  if (!joined_) return respond({});
  control_.Sync([=, this](bool synced) {
    if (!synced) return respond(Pack(Reply(pb::AdminReply::RETRY, "etcd is unreachable")));
    auto reply = std::make_shared<pb::AdminReply>();
    control_.Update(
        [=](Control::Edit& edit) {
          bool changed = false;
          *reply = command(edit.state, changed);
          return changed;
        },
        [=](bool ok) { respond(ok ? Pack(*reply) : Message{}); });
  });
}

}  // namespace stitch
