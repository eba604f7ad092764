#include "analysis/explain/retries.h"

#include <ranges>

namespace stitch {

bool Retries::Find(const Request& request, std::span<const Exchange> exchanges) {
  lost_to_.assign(request.nodes.size(), nullptr);
  before_a_pause_.clear();
  // By node: the last of its calls that failed.
  std::vector<const Exchange*> last_failed(request.nodes.size());
  std::vector<const Exchange*> repeated;
  const auto sort_of = [](const Exchange& call) {
    return std::tuple(call.caller, call.key->callee, call.key->peer, call.key->operation);
  };
  std::map<decltype(sort_of(exchanges[0])), Nanos> last_start;
  for (const Exchange& call : exchanges.subspan(1) | std::views::reverse) {
    const auto [last, is_last] = last_start.try_emplace(sort_of(call), call.start);
    if (call.cancelled || TroubleOf(*call.key) == Trouble::kNone) continue;
    if (last_failed[call.caller] == nullptr) last_failed[call.caller] = &call;
    if (is_last || last->second < call.end || call.key->fate < Fate::kRefused) continue;
    repeated.push_back(&call);
    if (const Exchange& next = (&call)[1]; sort_of(next) == sort_of(call) && next.start >= call.end)
      before_a_pause_[{call.caller, call.index}] = &call;
  }
  if (repeated.empty()) return false;

  // Where the failure began, time stays: it may be the reason. So does all that of a time-out.
  std::vector<bool> stays(request.nodes.size());
  for (const Exchange* call : repeated) {
    const Exchange* origin = call;
    while (!IsGivenUp(*origin->key) && origin->callee != kNone && last_failed[origin->callee])
      origin = last_failed[origin->callee];
    if (IsGivenUp(*origin->key) || origin == call) continue;
    lost_to_[call->callee] = call;
    if (origin->callee != kNone) stays[origin->callee] = true;
  }
  for (size_t node = 1; node < OwnNodes(request).size(); ++node) {
    if (!stays[node] && lost_to_[node] == nullptr)
      lost_to_[node] = lost_to_[request.nodes[node].parent];
  }
  return true;
}

const Retries::Exchange* Retries::LostTo(const Request& request, const Step& step) const {
  if (step.behind != kNone) return nullptr;
  if (lost_to_[step.node] != nullptr || step.kind != Kind::kSleep) return lost_to_[step.node];
  const std::span segments = request.nodes[step.node].hop.segments;
  for (const Segment& earlier : segments.first(step.segment) | std::views::reverse) {
    if (earlier.call == kNone) continue;
    const auto failed = before_a_pause_.find({step.node, earlier.call});
    return failed == before_a_pause_.end() ? nullptr : failed->second;
  }
  return nullptr;
}

}  // namespace stitch
