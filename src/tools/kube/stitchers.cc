#include "tools/kube/stitchers.h"

#include <thread>

#include "base/core/error.h"
#include "base/core/log.h"
#include "trace/protocol/admin.pb.h"
#include "trace/protocol/methods.h"
#include "trace/protocol/rpc.h"

namespace stitch::kube {
namespace {

constexpr std::chrono::seconds kRest(1);
// A pod that cannot learn why it ends keeps its data, as for a restart.
constexpr Nanos kApiPatience = 10 * kSecond;

Json SetsOf(const Api& api, const std::string& release, const std::string& component = "stitcher") {
  return api.List("statefulsets", release, component);
}

std::vector<std::string> PodsWantedBy(const Json& set) {
  std::vector<std::string> names(IsEnding(set) ? 0 : At(set, "/spec/replicas", 0));
  for (size_t i = 0; i < names.size(); ++i) names[i] = fmt::format("{}-{}", NameOf(set), i);
  return names;
}

bool IsReady(const Json& pod) {
  return std::ranges::any_of(At(pod, "/status/conditions", Json::array()), [](const Json& one) {
    return one.at("type") == "Ready" && one.at("status") == "True";
  });
}

// Of a quantity such as 20Gi or 500G.
double BytesOf(const std::string& quantity) {
  size_t digits = 0;
  double bytes = std::stod(quantity, &digits);
  const size_t power = std::string_view("kMGTPE").find(quantity[digits]) + 1;
  for (size_t i = 0; i < power; ++i) bytes *= quantity.ends_with('i') ? 1024 : 1000;
  return bytes;
}

// Asks for it, and returns whether it is done.
bool Drain(ClusterClient& cluster, const std::string& address) try {
  pb::DrainRequest request;
  request.set_address(address);
  const auto reply = Unpack<pb::AdminReply>(cluster.CallAny(kDrainMethod, Pack(request)));
  return reply && reply->status() == pb::AdminReply::ABSENT;
} catch (const Error&) {
  return false;
}

}  // namespace

bool IsScaledAway(const std::string& pod, const Json& sets) {
  bool any = false;
  for (const Json& set : sets) {
    const std::vector<std::string> wanted = PodsWantedBy(set);
    if (std::ranges::count(wanted, pod) > 0) return false;
    any |= !wanted.empty();
  }
  return any;
}

void Leave(const Api& api, const std::string& release, const std::string& pod,
           const std::string& domain, ClusterClient& cluster) {
  const std::string address = pod + '.' + domain;
  // The others may go too, as when the release is removed, so it keeps asking.
  bool scaled_away = false;
  for (const Nanos began = SteadyClock();; std::this_thread::sleep_for(kRest)) {
    try {
      scaled_away = IsScaledAway(pod, SetsOf(api, release));
      if (!scaled_away) return;
    } catch (const Error&) {
      // The last answer stands, since the kubelet does not renew the token of a pod that is ending.
      if (!scaled_away && SteadyClock() - began > kApiPatience) throw;
    }
    if (scaled_away && Drain(cluster, address)) return;
  }
}

Json NextToRoll(const Json& sets, const Json& pods) {
  Json next;
  bool calm = true;
  for (const Json& set : sets) {
    if (At(set, "/status/observedGeneration", 0) != At(set, "/metadata/generation", 0)) return {};
    const bool ours = TextAt(set, "/spec/updateStrategy/type") == "OnDelete";
    for (const std::string& name : PodsWantedBy(set)) {
      const auto pod = std::find_if(pods.begin(), pods.end(),
                                    [&](const Json& one) { return NameOf(one) == name; });
      if (pod == pods.end() || IsEnding(*pod)) return {};
      const bool outdated = TextAt(*pod, "/metadata/labels/controller-revision-hash") !=
                            TextAt(set, "/status/updateRevision");
      // One that an earlier update has broken would hold up its own cure.
      if (ours && outdated && !IsReady(*pod)) return *pod;
      calm &= IsReady(*pod) && (ours || !outdated);
      if (ours && outdated) next = *pod;
    }
  }
  return calm ? next : Json();
}

void Roller::Step() {
  const std::string before = std::exchange(chosen_, "");
  const Json pod = NextToRoll(SetsOf(api_, release_), api_.List("pods", release_, "stitcher"));
  if (pod.is_null()) return;
  chosen_ = TextAt(pod, "/metadata/uid");
  if (chosen_ != before) return;  // Helm may not yet have changed the set that rolls by itself.
  const Json eviction = {{"apiVersion", "policy/v1"},
                         {"kind", "Eviction"},
                         {"metadata", {{"name", NameOf(pod)}}},
                         {"deleteOptions", {{"preconditions", {{"uid", chosen_}}}}}};
  api_.Ask(
      {"POST", fmt::format("{}/{}/eviction", api_.PathOf("pods"), NameOf(pod)), eviction.dump()});
  Log("replacing {}", NameOf(pod));
}

void Grow(const Api& api, const std::string& release, const std::string& component,
          uint64_t gibibytes) {
  const std::string size = fmt::format("{}Gi", gibibytes), claims = "persistentvolumeclaims";
  const Json patch = {{"spec", {{"resources", {{"requests", {{"storage", size}}}}}}}};
  for (const char* trial : {"?dryRun=All", ""}) {
    for (const Json& claim : api.List(claims, release, component)) {
      if (BytesOf(TextAt(claim, "/spec/resources/requests/storage")) >= BytesOf(size)) continue;
      api.Ask({"PATCH", fmt::format("{}/{}{}", api.PathOf(claims), NameOf(claim), trial),
               patch.dump(), "application/merge-patch+json"});
    }
  }
  for (const Json& set : SetsOf(api, release, component)) {
    api.Ask({"DELETE", fmt::format("{}/{}?propagationPolicy=Orphan", api.PathOf("statefulsets"),
                                   NameOf(set))});
  }
  while (!SetsOf(api, release, component).empty()) std::this_thread::sleep_for(kRest);
  Log("the claims of the {} pods ask for {}", component, size);
}

}  // namespace stitch::kube
