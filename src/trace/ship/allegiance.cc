#include "trace/ship/allegiance.h"

#include <algorithm>

#include "base/core/hash.h"
#include "base/core/log.h"
#include "trace/protocol/ingest.pb.h"
#include "trace/protocol/methods.h"
#include "trace/protocol/rpc.h"

namespace stitch {
namespace {

constexpr Nanos kTimeout = kSecond;
// The seal does not wait for a collector that has yet to call, so neither can that wait for a seed.
constexpr Nanos kGrace = 50 * kMillisecond;
// A stranger's seal can catch up in this time, so a cluster that comes and goes does not stop it.
constexpr Nanos kPauseAfterFalseAlarm = 10 * kSecond;
constexpr int kAddressesNoted = 8;

}  // namespace

Allegiance::Allegiance(Loop& loop, Network& network, const std::vector<std::string>& seeds,
                       std::string host, std::function<void(ClusterId)> went_over)
    : loop_(loop),
      network_(network),
      seeds_(seeds.begin(), seeds.end()),
      host_(std::move(host)),
      went_over_(std::move(went_over)),
      stamped_(
          network, [this] { return cluster_; }, std::bind_front(&Allegiance::MeetStranger, this)) {}

void Allegiance::Recall(const pb::Home& home, std::function<void(const std::string&)> misdirected) {
  if (home.cluster() == 0 || pinned_) return;
  Join(home.cluster(), {.addresses = {home.addresses().begin(), home.addresses().end()},
                        .members = home.members()});
  misdirected_ = std::move(misdirected);
  left_ = home.left();
  if (left_ != 0) LookBack(kTimeout);
}

void Allegiance::Pin(ClusterId cluster) {
  Join(cluster, {});
  pinned_ = true;
}

pb::Home Allegiance::home() const {
  pb::Home home;
  home.set_cluster(cluster_);
  home.set_members(members_);
  home.set_left(left_);
  for (const std::string& address : addresses_) {
    if (home.addresses_size() < kAddressesNoted) home.add_addresses(address);
  }
  return home;
}

void Allegiance::Call(const std::string& address, Lane lane, std::string_view method,
                      Message request, Nanos timeout, Done done) {
  if (cluster_ == 0) {
    waiting_.emplace_back([=, this, method = std::string(method)] {
      cluster_ == 0 ? done(std::nullopt) : Call(address, lane, method, request, timeout, done);
    });
    return CallRoll();
  }
  stamped_.Call(address, lane, method, std::move(request), timeout,
                [this, address, done = std::move(done)](std::optional<Message> reply) {
                  if (reply) Heard(address);
                  done(std::move(reply));
                });
}

void Allegiance::Identify(const std::string& address, std::function<void(pb::ClusterReply)> done) {
  network_.Call(address, Lane::kControl, kClusterMethod, {}, kTimeout,
                [done = std::move(done)](const std::optional<Message>& message) {
                  done(Unpack<pb::ClusterReply>(message).value_or(pb::ClusterReply()));
                });
}

void Allegiance::Heard(const std::string& address) {
  EndUsurpation();
  misdirected_ = nullptr;
  // A collector runs on while its cluster grows.
  const bool recounts = !host_.empty() && recounts_.Due(loop_.Steady());
  if (!addresses_.insert(address).second && !recounts) return;
  const auto is_ours = [this](const std::string& seed) { return addresses_.contains(seed); };
  if (2 * std::ranges::count_if(seeds_, is_ours) > std::ssize(seeds_)) tentative_ = false;
  Identify(address, [this](const pb::ClusterReply& reply) {
    if (reply.cluster() == cluster_ && reply.members() != 0) members_ = reply.members();
  });
}

void Allegiance::MeetStranger(const std::string& address) {
  if (complaints_.Due(loop_.Steady())) Log("the stitcher at {} is of another cluster", address);
  if (!pinned_ && roll_calls_.Due(loop_.Steady())) CallRoll();
}

void Allegiance::CallRoll() {
  if (std::exchange(calling_roll_, true)) return;
  std::set<std::string> asked = seeds_;
  asked.insert(addresses_.begin(), addresses_.end());
  const auto state = std::make_shared<std::pair<size_t, Roll>>(asked.size(), Roll());
  for (const std::string& address : asked) {
    Identify(address, [this, state, address](const pb::ClusterReply& reply) {
      auto& [left, roll] = *state;
      if (reply.cluster() != 0) {
        Presence& presence = roll[reply.cluster()];
        presence.addresses.insert(address);
        presence.seeds += seeds_.count(address);
        presence.members = std::max(presence.members, reply.members());
        presence.awaits_rebuild |= reply.awaits_rebuild();
        presence.claims_ours |= std::ranges::any_of(
            reply.addresses(), [this](const std::string& at) { return addresses_.contains(at); });
        if (cluster_ == 0 && HasMostSeeds(presence)) Join(reply.cluster(), presence);
        const auto is_seed = [this](const std::string& at) { return seeds_.contains(at); };
        if (cluster_ == 0 &&
            2 * std::ranges::count_if(reply.addresses(), is_seed) > std::ssize(seeds_))
          loop_.After(kGrace, [this, state] { JoinInHaste(state->second); });
      }
      if (--left == 0) Conclude(roll);
    });
  }
}

void Allegiance::LookBack(Nanos pause) {
  loop_.After(pause, [this, pause, left = left_] {
    if (left != left_) return;
    CallRoll();
    LookBack(std::min(pause + pause / 4, kPatience));
  });
}

void Allegiance::JoinInHaste(const Roll& roll) {
  const auto& [cluster, presence] = *roll.begin();
  if (cluster_ != 0 || roll.size() > 1) return;
  Join(cluster, presence);
  tentative_ = hasty_ = true;
}

void Allegiance::Conclude(const Roll& roll) {
  calling_roll_ = false;
  const auto best = std::ranges::max_element(roll, {}, [](const auto& entry) {
    return std::pair(entry.second.seeds, entry.second.members);
  });
  if (roll.contains(cluster_)) {
    EndUsurpation();
  } else if (roll.empty()) {
    usurped_since_.reset();
  } else if (!usurped_since_) {
    usurped_since_ = loop_.Steady();
  }
  if (best != roll.end() && best->first != cluster_ &&
      ((best->first == left_ && HasMostSeeds(best->second)) || Succeeds(best->second, roll))) {
    const ClusterId from = cluster_;
    const bool first = from == 0;
    if (!first) Log("going over to the cluster at {}", *best->second.addresses.begin());
    Join(best->first, best->second);
    tentative_ = (first || hasty_) && !HasMostSeeds(best->second);
    if (!first) {
      left_ = cluster_ == left_ ? 0 : from;
      if (left_ != 0) LookBack(kTimeout);
      went_over_(from);
    }
  } else if (const auto ours = roll.find(cluster_); ours != roll.end()) {
    if (!misdirected_) {
      addresses_ = ours->second.addresses;
    } else if (ours->second.seeds == 0 && best->second.seeds > 0 &&
               !AnswersInOurPlace(best->second)) {
      refused_ = true;
      misdirected_(fmt::format(
          "the spool is of the cluster at {0}, and {1} is another. Run once with --cluster {0} to "
          "deliver what it holds, or give another --spool",
          *ours->second.addresses.begin(), *best->second.addresses.begin()));
    }
  } else if (usurped_since_ && !refused_ && best->second.seeds > 0) {
    Forewarn(best->second);
  }
  hasty_ = false;
  ReleaseWaiting();
}

void Allegiance::EndUsurpation() {
  if (std::exchange(usurped_since_, {})) forewarns_from_ = loop_.Steady() + kPauseAfterFalseAlarm;
}

void Allegiance::Forewarn(const Presence& other) {
  loop_.After(kRollPeriod, [this] {
    if (usurped_since_ && roll_calls_.Due(loop_.Steady())) CallRoll();
  });
  if (loop_.Steady() < forewarns_from_) return;
  pb::ExpectRequest request;
  request.set_stream(HashBytes(host_, cluster_));  // The same after a restart.
  request.set_age(INT64_MAX);
  // Not if the seeds have been changed to name another cluster.
  if (other.claims_ours || AnswersInOurPlace(other) || !HasMostSeeds(other))
    request.set_members(members_);
  for (const std::string& address : other.addresses)
    network_.Tell(address, Lane::kControl, kExpectMethod, Pack(request), kTimeout);
}

bool Allegiance::AnswersInOurPlace(const Presence& other) const {
  return std::ranges::any_of(other.addresses, [&](auto& at) { return addresses_.contains(at); });
}

bool Allegiance::Succeeds(const Presence& other, const Roll& roll) const {
  if (cluster_ == 0 || hasty_) return true;
  if (refused_) return false;
  if (const auto ours = roll.find(cluster_); ours != roll.end()) {
    return tentative_ && HasMostSeeds(other) && other.members > ours->second.members;
  }
  if (other.seeds == 0 || other.awaits_rebuild) return false;
  return (HasMostSeeds(other) && other.claims_ours && 2 * other.members > members_) ||
         loop_.Steady() - usurped_since_.value_or(loop_.Steady()) >= kPatience;
}

void Allegiance::Join(ClusterId cluster, const Presence& presence) {
  cluster_ = cluster;
  misdirected_ = nullptr;
  addresses_ = presence.addresses;
  members_ = presence.members;
  usurped_since_.reset();
  ReleaseWaiting();
}

void Allegiance::ReleaseWaiting() {
  for (const Task& call : std::exchange(waiting_, {})) call();
}

}  // namespace stitch
