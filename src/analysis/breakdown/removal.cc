// Each hop is played again, callees first. Its own work takes what is left of it, a wait for a call
// takes no time, and it cannot pass the end of a call before that call has ended.
#include "analysis/breakdown/removal.h"

#include <algorithm>
#include <ranges>

namespace stitch {
namespace {

class Removal {
 public:
  Removal(const Cause& cause, const Request& request)
      : cause_(cause), request_(request), followed_(request.nodes.size()) {
    for (const Step& step : request.path) {
      const Step* own = &step;
      bool is_it = IsIt(step);
      for (; own->behind != kNone; is_it |= IsIt(*own)) own = &request.waits[own->behind];
      if (!is_it) continue;
      on_path_ += part() * step.duration;
      const bool in_its_segment = !request.nodes[step.node].followed && IsIt(step);
      if (own != &step && !in_its_segment) followed_[own->node][own->segment] += step.duration;
    }
  }

  double on_path() const { return on_path_; }

  double Gain() const {
    const std::span<const Node> nodes = OwnNodes(request_);
    std::vector<std::vector<Served>> served(nodes.size());
    for (size_t i = 0; i < nodes.size(); ++i) served[i].resize(nodes[i].hop.calls.size());
    for (size_t i = nodes.size() - 1;; --i) {
      const Node& node = nodes[i];
      const double gain = Play(i, served[i], false) - Play(i, served[i], true);
      if (i == 0) return gain;
      if (node.call >= served[node.parent].size()) continue;
      served[node.parent][node.call].ns += node.hop.end - node.hop.start;
      served[node.parent][node.call].gain += gain;
    }
  }

 private:
  // The hops that served one call.
  struct Served {
    Nanos ns = 0;
    double gain = 0;
  };

  double part() const { return cause_.where.part; }

  bool IsAsked(const Route& operation) const {
    return !cause_.operation || EndpointName(operation) == cause_.operation->name;
  }

  bool IsItsPeer(const Call& call) const {
    const std::string_view peer = cause_.owner.label;
    return (peer.empty() || EndpointText(call.server) == peer) && IsAsked(call.operation);
  }

  bool IsIt(const Step& step) const {
    const Owner& owner = cause_.owner;
    if (step.kind != owner.kind) return false;
    const Hop& hop = request_.nodes[step.node].hop;
    const Segment& segment = hop.segments[step.segment];
    if (IsBetweenTiers(owner)) return segment.call != kNone && IsItsPeer(hop.calls[segment.call]);
    const LockName lock = segment.lock != kNone ? hop.locks[segment.lock] : LockName();
    return segment.call == kNone && hop.tier == LastTier(owner.route) &&
           (owner.host.empty() || owner.host == hop.host) &&
           (owner.lock == 0 || owner.lock == lock.address) &&
           (owner.label.empty() || owner.label == lock.label) && IsAsked(hop.route);
  }

  double GainOf(const Call& call, const Served& served) const {
    const Kind rest = served.ns > 0 ? Kind::kNetwork : Kind::kExternal;
    const bool is_it = cause_.owner.kind == rest && IsBetweenTiers(cause_.owner) && IsItsPeer(call);
    return served.gain +
           (is_it ? part() * std::max<Nanos>(call.end - call.start - served.ns, 0) : 0);
  }

  // How long the hop takes.
  double Play(uint32_t node, std::span<const Served> served, bool without) const {
    const Hop& hop = request_.nodes[node].hop;
    std::vector<std::tuple<Nanos, bool, size_t>> marks;  // The ends and starts of calls.
    for (size_t call = 0; call < hop.calls.size(); ++call) {
      marks.emplace_back(hop.calls[call].start, true, call);
      marks.emplace_back(hop.calls[call].end, false, call);
    }
    std::ranges::sort(marks);
    std::vector<double> ends(hop.calls.size());
    auto mark = marks.begin();
    Nanos then = hop.start;
    double now = 0;
    double owed = 0;  // A wait that was followed has no length, and the next segments its time.
    for (uint32_t index = 0; index < hop.segments.size(); ++index) {
      const Segment& segment = hop.segments[index];
      if (const auto at = followed_[node].find(index); without && at != followed_[node].end())
        owed += part() * at->second;
      const bool is_it = without && segment.call == kNone && IsIt({0, segment.kind, node, index});
      const double paid = std::min<double>(owed, segment.duration);
      owed -= paid;
      const double gone = std::max(paid / std::max<Nanos>(segment.duration, 1), is_it ? part() : 0);
      const double pace = segment.call != kNone ? 0 : 1 - gone;
      const Nanos end = then + segment.duration;
      for (; mark != marks.end() && std::get<0>(*mark) <= end; ++mark) {
        const auto [time, starts, number] = *mark;
        now += pace * std::max<Nanos>(time - then, 0);
        then = std::max(then, time);
        const Call& call = hop.calls[number];
        if (starts) {
          ends[number] =
              now + (call.end - call.start) - (without ? GainOf(call, served[number]) : 0);
        } else {
          now = std::max(now, ends[number]);
        }
      }
      now += pace * (end - std::exchange(then, end));
    }
    return now;
  }

  const Cause& cause_;
  const Request& request_;
  // By node and segment, the time of the request's own waits that was followed to the cause.
  std::vector<std::map<uint32_t, Nanos>> followed_;
  double on_path_ = 0;
};

}  // namespace

double PartGained(const Cause& cause, std::span<const Request> requests) {
  double on_path = 0;
  double gain = 0;
  for (const Request& request : requests) {
    const Removal removal(cause, request);
    if (removal.on_path() == 0) continue;
    on_path += removal.on_path();
    gain += std::clamp(removal.Gain(), 0.0, removal.on_path());
  }
  return on_path > 0 ? gain / on_path : 1;
}

}  // namespace stitch
