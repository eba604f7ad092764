#include "query/answers/canary.h"

#include <numeric>
#include <ranges>

#include "analysis/explain/subtree.h"
#include "query/answers/reading.h"
#include "query/answers/traffic_sums.h"
#include "query/answers/words.h"

namespace stitch {
namespace {

constexpr uint64_t kRequestsRead = 100'000;
constexpr size_t kPeersTaken = 4;  // As many hops as so many peers serve.
constexpr size_t kBlocks = 40;
constexpr Window kLaunchSought = 24 * 60 * kMinuteWindows;

}  // namespace

Canary::Canary(Results& results, const Extent& extent, const Asked& asked)
    : asked_(asked), sample_(results, extent, *asked.range, kRequestsRead) {
  const WindowRange range = *asked.range;
  ChooseTier(HeadsOf(results, range, AnyEndpoint).TakeSites());
  sample_.ForEach([&](std::span<const WindowRequests::One> requests) {
    for (const auto& one : requests) Add(one.Decode());
  });
  if (asked.traffic.endpoint && own_.seen == 0) {
    throw NotFound("host {} served no endpoint \"{}\" in {}, and no request for one",
                   Printable(asked.host), Printable(*asked.traffic.endpoint), RangeText(range));
  }
  if (by_caller_) asked_.traffic.endpoint.reset();
  sample_.Note(note_);
  const EntryLatencies day =
      HeadsOf(results, Common(extent.windows, {range.end - kLaunchSought, range.end}), {});
  for (const Launch& launch : day.launches().list()) {
    if (launch.host == asked.host && launch.tier == tier_) launch_ = launch;
  }
  const auto with_it = [&](const Launch& other) {
    return other.tier == tier_ && other.window + Policy::kLull >= launch_->window;
  };
  // It is no newer than its peers.
  if (launch_ && std::cmp_greater(std::ranges::count_if(day.launches().list(), with_it), peers_))
    launch_.reset();
}

// Of those that the host shares with others, the one in which it serves most.
void Canary::ChooseTier(const Sites& sites) {
  std::map<std::string, size_t> others;
  std::vector<std::pair<uint64_t, std::string>> own;
  sites.ForEach([&](const Site& site, const SiteCounts& counts) {
    if (site.sort != Site::kHost || !(asked_.tier.empty() || site.tier == asked_.tier)) return;
    if (site.name != asked_.host) return void(++others[site.tier]);
    own.emplace_back(std::reduce(counts.buckets.begin(), counts.buckets.end()), site.tier);
  });
  const std::string host = Printable(asked_.host);
  const std::string when = RangeText(*asked_.range);
  if (own.empty()) throw NotFound("host {} finished no such request in {}", host, when);
  const std::string busiest = std::ranges::max(own).second;
  std::erase_if(own, [&](const auto& each) { return !others.contains(each.second); });
  if (own.empty()) {
    throw NotFound("host {} has no peers: no other served the tier {} in {}", host,
                   Printable(busiest), when);
  }
  tier_ = std::ranges::max(own).second;
  peers_ = others[tier_];
  if (own.size() > 1) note_ = "The host serves other tiers too. For one of those, give --tier.";
}

void Canary::Add(const Request& request) {
  const std::span<const Node> nodes = OwnNodes(request);
  if (asked_.traffic.entry.value_or(nodes[0].hop.tier) != nodes[0].hop.tier) return;
  for (uint32_t node = 0; node < nodes.size(); ++node) {
    const Hop& hop = nodes[node].hop;
    if (hop.tier != tier_ || (hop.flags & kHopSetUp)) continue;
    const std::string endpoint = EndpointName(hop.route);
    if (const auto& wanted = asked_.traffic.endpoint; wanted && !IsCalled(endpoint, *wanted)) {
      if (!IsCalled(EndpointName(nodes[0].hop.route), *wanted)) continue;
      by_caller_ = true;
    }
    Side& side = hop.host == asked_.host ? own_ : others_;
    ++side.seen;
    if (&side == &others_ && Mix(request.id.hash, node) % peers_ >= kPeersTaken) continue;
    side.sums.Add(Subtree(request, node));
    const Served served{hop.end - hop.start, node == 0 ? FateOfRequest(hop) : FateOf(hop),
                        hop.code};
    side.by_endpoint[""].push_back(served);
    if (!endpoint.empty()) side.by_endpoint[endpoint].push_back(served);
  }
}

// A block's percentile depends on how many it has, so both sides are cut into runs of one length.
Incident Canary::Test(const std::string& endpoint, const Gauge& gauge) const {
  const size_t run = 1 + own_.by_endpoint.at(endpoint).size() / kBlocks;
  const auto blocks = [&](const Side& side) {
    Timeline timeline;
    for (size_t i = 0; const auto& [latency, fate, code] : side.by_endpoint.at(endpoint))
      (i++ % run == 0 ? timeline.emplace_back() : timeline.back())
          .outcomes.Add(latency, fate, code);
    return gauge.Seen(std::move(timeline));
  };
  const Timeline own = blocks(own_);
  const Timeline others = blocks(others_);
  Traffic traffic{tier_, asked_.traffic.endpoint};
  if (!endpoint.empty()) traffic.endpoint = endpoint;
  return {.kind = Incident::KindOf(gauge),
          .gauge = gauge,
          .traffic = traffic,
          .range = *asked_.range,
          .baseline = *asked_.range,
          .test = TestChange(gauge, own, others, own_.by_endpoint.size()),
          .now = SumOf(own),
          .usual = SumOf(others)};
}

// By the first gauge that shows any: in all that it serves, or else in one endpoint.
std::optional<Incident> Canary::Clearest(std::initializer_list<Gauge> gauges) const {
  std::optional<Incident> best;
  for (const Gauge& gauge : gauges) {
    for (const std::string& endpoint : own_.by_endpoint | std::views::keys) {
      if (!others_.by_endpoint.contains(endpoint)) continue;
      Incident each = Test(endpoint, gauge);
      if (!each.test.is_rise()) continue;
      if (endpoint.empty()) return each;
      if (!best || each.test.weight > best->test.weight) best = std::move(each);
    }
    if (best) break;
  }
  return best;
}

// Its rates are those of one host.
Period Canary::PeriodOf(const Side& side, const Traffic& traffic) const {
  const double taken = 1.0 * side.by_endpoint.at("").size() / std::max<uint64_t>(side.seen, 1);
  return {.windows = *asked_.range,
          .profile = side.sums.Read(traffic),
          .whole = &side.sums,
          .part_read = sample_.part() * taken * (&side == &others_ ? peers_ : 1)};
}

Finding Canary::Compare() const {
  const Gauge asked = Gauge::Latency(asked_.percentile);
  const Incident about = Clearest({asked, Gauge::Latency(50)}).value_or(Test("", asked));
  Finding finding{.about = about,
                  .percentile = about.gauge.percentile,
                  .verdict = Explain(about.traffic, PeriodOf(own_, about.traffic),
                                     PeriodOf(others_, about.traffic), about.gauge.percentile),
                  .failing = Clearest({Gauge::Of(Fate::kError), Gauge::Of(Fate::kDropped),
                                       Gauge::Of(Fate::kRefused)}),
                  .entries = {tier_},
                  .through = std::string(asked_.host),
                  .launch = launch_,
                  .peers = peers_,
                  .note = note_};
  if (std::optional<Incident>& failing = finding.failing) {
    failing->site = {Site::kHost, tier_, finding.through};
    finding.failures = DescribeFailures(PeriodOf(own_, failing->traffic),
                                        PeriodOf(others_, failing->traffic), failing->gauge.fate);
  }
  return finding;
}

}  // namespace stitch
