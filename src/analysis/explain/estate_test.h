// Requests of any shape with timed calls, for tests.
#pragma once

#include <functional>

#include "analysis/explain/summary.h"
#include "analysis/explain/verdict.h"

namespace stitch::testing {

constexpr Nanos Ms(double count) { return static_cast<Nanos>(count * kMillisecond); }

// "10.0.0.N:80"
inline Endpoint AddressOf(uint16_t number) {
  return {{0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 255, 255, 10, 0, static_cast<uint8_t>(number >> 8),
           static_cast<uint8_t>(number)},
          80};
}

// A request whose first hop, 0, is on web-1.
struct Draft : Request {
  Hop& hop(uint32_t node) { return nodes[node].hop; }

  Call& CallPeer(uint32_t from, uint16_t address, Nanos start = 0, Nanos duration = Ms(1)) {
    return hop(from).calls.emplace_back() = {
               .start = start, .end = start + duration, .server = AddressOf(address)};
  }
  // Returns the callee's node. Its tier is the host's name up to the dash.
  uint32_t CallHost(uint32_t from, std::string_view host, uint16_t address, Nanos start = 0,
                    Nanos duration = Ms(1)) {
    CallPeer(from, address, start, duration);
    nodes.push_back({.hop = {.host = host,
                             .tier = host.substr(0, host.find('-')),
                             .end = duration,
                             .status = Status::kOk},
                     .parent = from,
                     .call = static_cast<uint32_t>(hop(from).calls.size() - 1)});
    return nodes.size() - 1;
  }
  void Spend(uint32_t node, const Segment& segment, bool on_path = true) {
    const auto index = static_cast<uint32_t>(hop(node).segments.size());
    hop(node).segments.push_back(segment);
    if (!on_path) return;
    path.push_back({segment.duration, segment.kind, node, index});
    hop(0).end = latency += segment.duration;
  }
  static void Answer(auto& hop_or_call, Code code) {
    hop_or_call.code = code;
    hop_or_call.status = code >= 500 ? Status::kFailed : Status::kClientError;
  }
};

// Ten calm seconds of 100 requests a second, and ten of an incident.
class Estate {
 public:
  using Shape = std::function<void(Draft& request, int number, bool incident)>;

  explicit Estate(const Shape& shape, size_t partitions = 3) {
    for (const bool incident : {false, true}) {
      std::vector<Summary> pieces(partitions);
      for (int number = 0; number < 1000; ++number) {
        Draft request;
        request.start = StartOf(Windows(incident).begin) + number * Ms(10);
        request.id = {WindowOf(request.start), Mix(request.start)};
        request.nodes = {{.hop = {.host = "web-1", .tier = "web", .status = Status::kOk}}};
        request.Spend(0, {Ms(0.1), Kind::kCpu});
        shape(request, number, incident);
        pieces[number % partitions].Add(request);
      }
      for (const Summary& piece : pieces) sums_[incident].Merge(piece.Encode());
    }
  }

  static WindowRange Windows(bool incident) {
    return incident ? WindowRange{1020, 1040} : WindowRange{1000, 1020};
  }
  Summary& sum(bool incident) { return sums_[incident]; }
  Period Read(bool incident, const Traffic& traffic = {}) const {
    return {Windows(incident), sums_[incident].Read(traffic)};
  }
  Verdict Why() const { return Explain({"web"}, Read(true), Read(false), 99); }

 private:
  std::array<Summary, 2> sums_;
};

}  // namespace stitch::testing
