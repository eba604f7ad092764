// A three-tier workload with real queues, for tests: one gateway, order hosts with a pool of
// workers each, and ledger hosts with one lock each.
#pragma once

#include <fmt/core.h>

#include <functional>
#include <memory>
#include <queue>
#include <random>
#include <set>
#include <string>
#include <vector>

#include "analysis/explain/summary.h"

namespace stitch::testing {

struct Workload {
  static constexpr Nanos kStart = 1'800'000'000 * kSecond;
  static constexpr uint64_t kLock = 0x7f3a;

  int orders = 2;
  int workers = 8;
  int ledgers = 3;
  double rate = 1000;
  uint64_t seed = 1;
  // How long ledger-0's compactor holds its lock at the start of each period.
  Nanos hold = 0;
  Nanos hold_period = kSecond;
  bool follows = true;  // A wait for a worker has that worker's own path in its place.
  // Changes a request's hops (gateway, order, ledger) before it waits for anything.
  std::function<void(Nanos now, Request&)> trouble = [](Nanos, Request&) {};

  // Requests that arrive in [from, to) seconds, each in the window of its end.
  void Run(double from, double to, const std::function<void(const Request&)>& visit) const {
    std::mt19937_64 random(seed * 1000 + static_cast<uint64_t>(from));
    const auto exponential = [&](double mean) {
      return static_cast<Nanos>(std::exponential_distribution<>(1 / mean)(random)) + 1;
    };
    using Pool = std::priority_queue<Worker, std::vector<Worker>,
                                     decltype([](const Worker& a, const Worker& b) {
                                       return a.first > b.first;
                                     })>;
    std::vector<Pool> pools(orders, Pool({}, std::vector<Worker>(workers)));
    for (auto now = static_cast<Nanos>(from * kSecond); now < to * kSecond;
         now += exponential(kSecond / rate)) {
      const size_t order = random() % orders;
      const size_t ledger = random() % ledgers;
      const std::string_view order_name = Name("order", order);
      const std::string_view ledger_name = Name("ledger", ledger);
      Request request{.start = kStart + now};
      AddHop(request, "gateway-0", "gateway", 11, exponential(100e3));
      AddHop(request, order_name, "order", 20 + random() % workers, 300'000 + exponential(200e3));
      AddHop(request, ledger_name, "ledger", 100 + random() % 64, 300'000 + exponential(300e3));
      trouble(now, request);

      Pool& pool = pools[order];
      const Nanos begin = std::max(now, pool.top().first);
      if (begin > now) Queue(request, begin - now, pool.top().second);
      if (ledger == 0) {
        Spend(request, 2,
              {.duration = hold - begin % hold_period,
               .kind = Kind::kLock,
               .actor = 0,
               .lock = 0,
               .holder = 1,
               .doing = Kind::kDisk,
               .syscall = 75});
      }
      pool.pop();
      request.id = {WindowOf(request.start + request.latency), random()};
      pool.emplace(now + request.latency, std::make_shared<Request>(request));
      visit(request);
    }
  }

  // As a cluster would: a summary for each window and partition, merged from their encodings.
  Summary Summarize(double from, double to, size_t partitions = 2) const {
    std::map<std::pair<Window, size_t>, Summary> pieces;
    Run(from, to, [&](const Request& request) {
      pieces[{request.id.window, request.id.hash % partitions}].Add(request);
    });
    Summary merged;
    for (const auto& [key, piece] : pieces) merged.Merge(piece.Encode());
    return merged;
  }

  static WindowRange Windows(double from, double to) {
    return {WindowOf(kStart + static_cast<Nanos>(from * kSecond)),
            WindowOf(kStart + static_cast<Nanos>(to * kSecond))};
  }

  static void Spend(Request& request, uint32_t node, const Segment& segment) {
    if (segment.duration <= 0) return;
    auto& segments = request.nodes[node].hop.segments;
    request.path.push_back(
        {segment.duration, segment.kind, node, static_cast<uint32_t>(segments.size())});
    segments.push_back(segment);
    request.latency += segment.duration;
  }

  // CPU time that was sampled.
  static void SpendIn(Request& request, uint32_t node, std::string_view stack, Nanos duration) {
    auto& stacks = request.nodes[node].hop.stacks;
    stacks.push_back(stack);
    Spend(request, node,
          {.duration = duration,
           .kind = Kind::kCpu,
           .actor = 0,
           .stack = static_cast<uint32_t>(stacks.size() - 1)});
  }

  // Makes the last step a wait that was followed to `segment` of `hop`, or of its own hop.
  static void Follow(Request& request, Segment segment, const Hop* hop = nullptr) {
    Step& step = request.path.back();
    request.waits.push_back(step);
    if (hop != nullptr) {
      request.nodes.push_back({.hop = *hop, .parent = step.node, .followed = true});
      step.node = request.nodes.size() - 1;
    }
    auto& segments = request.nodes[step.node].hop.segments;
    step = {step.duration, segment.kind, step.node, static_cast<uint32_t>(segments.size()),
            static_cast<uint32_t>(request.waits.size() - 1)};
    segments.push_back(segment);
  }

 private:
  using Worker = std::pair<Nanos, std::shared_ptr<const Request>>;  // When it is free, and of what.

  static std::string_view Name(std::string_view tier, size_t index) {
    static std::set<std::string> names;
    return *names.insert(fmt::format("{}-{}", tier, index)).first;
  }

  // The worker that comes free has done such work as its last request's throughout.
  void Queue(Request& request, Nanos wait, const std::shared_ptr<const Request>& last) const {
    std::vector<Step> work;
    std::ranges::copy_if(last->path, std::back_inserter(work), [](const Step& step) {
      return step.behind == kNone && step.node != 0 && step.kind != Kind::kQueue;
    });
    double total = 0;
    for (const Step& step : work) total += step.duration;
    for (const Step& step : work) {
      const auto part = static_cast<Nanos>(wait * (step.duration / total));
      Spend(request, 1, {.duration = part, .kind = Kind::kQueue, .doing = Kind::kNetwork});
      if (!follows || part == 0 || step.kind == Kind::kNetwork) continue;
      const Hop& hop = last->nodes[step.node].hop;
      Follow(request, hop.segments[step.segment], &hop);
    }
  }

  static void AddHop(Request& request, std::string_view host, std::string_view tier, uint32_t tid,
                     Nanos cpu) {
    const auto index = static_cast<uint32_t>(request.nodes.size());
    request.nodes.push_back({.hop = {.host = host,
                                     .tier = tier,
                                     .workers = 1,
                                     .actors = {{"worker", tid, 10}, {"compactor", 9, 10}},
                                     .locks = {{kLock}},
                                     .calls = {{}}},
                             .parent = index - 1,
                             .call = index == 0 ? kNone : 0});
    Spend(request, index, {.duration = cpu, .kind = Kind::kCpu, .actor = 0});
    if (index > 0)
      Spend(request, index - 1, {.duration = 100'000, .kind = Kind::kNetwork, .call = 0});
  }
};

// Versions 2 to 4 have the layout of today's, without its calls.
inline std::string AsVersion(std::string_view summary, char version) {
  WireReader in(summary.substr(1));
  in.String();
  return version + std::string(in.rest());
}

}  // namespace stitch::testing
