// A collector's network, which keeps it to one cluster when another answers at a known address.
//
// What is made for a stranger is lost to our cluster, while waiting in the spool loses nothing. So
// a collector goes over only to what looks like a successor: see docs/collector.md.
#pragma once

#include <map>
#include <memory>
#include <set>
#include <string>
#include <vector>

#include "base/core/throttle.h"
#include "trace/protocol/cluster.pb.h"
#include "trace/protocol/cluster_network.h"
#include "trace/ship/spool.pb.h"

namespace stitch {

class Allegiance final : public Network {
 public:
  // For so long our cluster may be silent before any other that answers takes its place.
  static constexpr Nanos kPatience = 60 * kSecond;

  Allegiance(
      Loop& loop, Network& network, const std::vector<std::string>& seeds, std::string host = "",
      std::function<void(ClusterId from)> went_over = [](ClusterId) {});

  // Starts out with the cluster of an earlier process. If that still runs while the seeds name
  // another elsewhere, `misdirected` is told so, in words for a user.
  void Recall(const pb::Home& home, std::function<void(const std::string&)> misdirected);
  // Goes to that cluster and never to another. Call it before Recall.
  void Pin(ClusterId cluster);
  pb::Home home() const;

  void Call(const std::string& address, Lane lane, std::string_view method, Message request,
            Nanos timeout, Done done) override;
  void Handle(std::string_view method, Handler handler) override {
    stamped_.Handle(method, std::move(handler));
  }

 private:
  static constexpr Nanos kRollPeriod = kSecond;

  // What the stitchers of one cluster said in a roll call.
  struct Presence {
    std::set<std::string> addresses;
    size_t seeds = 0;  // Of those addresses.
    uint32_t members = 0;
    bool claims_ours = false;     // It advertises an address at which our cluster has answered.
    bool awaits_rebuild = false;  // As in ClusterReply.
  };
  using Roll = std::map<ClusterId, Presence>;

  void Identify(const std::string& address, std::function<void(pb::ClusterReply)> done);
  void Heard(const std::string& address);
  void MeetStranger(const std::string& address);
  // Asks every known address which cluster it is of.
  void CallRoll();
  // For the cluster that was left, whose addresses no other call may reach.
  void LookBack(Nanos pause);
  // Before the first roll call is over, for the one cluster that has answered and claims most
  // seeds.
  void JoinInHaste(const Roll& roll);
  void Conclude(const Roll& roll);
  void EndUsurpation();
  // Asks the cluster that will be ours, unless ours returns, to keep its windows open until then.
  void Forewarn(const Presence& other);
  bool HasMostSeeds(const Presence& presence) const { return 2 * presence.seeds > seeds_.size(); }
  bool AnswersInOurPlace(const Presence& other) const;
  bool Succeeds(const Presence& other, const Roll& roll) const;
  void Join(ClusterId cluster, const Presence& presence);
  void ReleaseWaiting();

  Loop& loop_;
  Network& network_;
  const std::set<std::string> seeds_;
  const std::string host_;
  const std::function<void(ClusterId from)> went_over_;
  ClusterNetwork stamped_;
  ClusterId cluster_ = 0;
  ClusterId left_ = 0;               // As in Home.
  std::set<std::string> addresses_;  // At which our cluster has answered.
  uint32_t members_ = 0;
  bool pinned_ = false;
  bool tentative_ = false;  // It was all that answered at first, and has never had most seeds.
  bool hasty_ = false;      // The roll call that is under way may yet choose another.
  // Set until the recalled cluster has taken a call.
  std::function<void(const std::string&)> misdirected_;
  bool refused_ = false;  // It was told, so the seeds are known to be of another cluster.
  std::optional<Nanos> usurped_since_;  // Only strangers have answered since then.
  std::vector<Task> waiting_;           // Calls that were made before any cluster was known.
  bool calling_roll_ = false;
  Nanos forewarns_from_ = 0;
  Throttle roll_calls_{kRollPeriod};
  Throttle recounts_{3 * kSecond};  // Of our cluster's members.
  Throttle complaints_{60 * kSecond};
};

}  // namespace stitch
