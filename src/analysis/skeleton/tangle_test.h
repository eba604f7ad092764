// Random records, far more tangled than any server makes.
#pragma once

#include <algorithm>
#include <random>

#include "analysis/join/testing.h"
#include "analysis/skeleton/local_join.h"

namespace stitch::testing {

class RandomRecords {
 public:
  using Records = std::map<Window, std::vector<Bytes>>;
  // May change each hop, and add to a host's records of its window.
  using Adorn = void (*)(RandomRecords&, Hop&, HostWindowWriter&);

  explicit RandomRecords(uint64_t seed, Adorn adorn = nullptr) : random_(seed) {
    // Some seeds crowd a few bytes of a few connections, and some reach past the horizon.
    connections_ = 1 + Below(60);
    const Window length = Below(3) == 0 ? 3 * kHorizonWindows : 1 + Below(20);
    std::map<Window, std::array<HostWindowWriter, 3>> writers;
    for (int left = Below(300); left >= 0; --left) {
      const Window window = Below(length);
      Hop hop = AnyHop(window);
      if (adorn != nullptr) adorn(*this, hop, writers[window][2]);
      const Window open_from = window - (Below(4) == 0 ? Below(length) : Below(3));
      for (Window open = std::max<Window>(open_from, 0); open < window; ++open) {
        for (const Call& call : hop.calls) writers[open][0].AddOpenCall(call.link, call.size);
        if (hop.events.count % 2 == 0) writers[open][1].AddOpenHop(hop);
      }
      // It may vanish, or come twice.
      for (int copies = Below(10) == 0 ? 2 * Below(2) : 1; copies > 0; --copies) {
        HostWindowWriter& writer = writers[window][Below(3)];
        writer.AddHop(hop);
        writer.ledger().arrived += hop.events;
      }
    }
    for (auto& [window, hosts] : writers) {
      for (HostWindowWriter& host : hosts) records_[window].emplace_back(host.Finish());
    }
    end_ = length + Below(2) * 2 * kHorizonWindows;
  }

  const Records& records() const { return records_; }
  Window end() const { return end_; }
  uint64_t Below(uint64_t bound) { return random_() % bound; }

  // Changes a byte, or cuts the end off.
  Bytes Damage(const Bytes& bytes) {
    std::string damaged(bytes.view());
    if (damaged.empty()) return bytes;
    if (Below(4) == 0) return Bytes(damaged.substr(0, Below(damaged.size())));
    damaged[Below(damaged.size())] ^= static_cast<char>(1 + Below(255));
    return Bytes(damaged);
  }

 protected:
  Link AnyLink() { return {Below(connections_ + 1), static_cast<uint32_t>(Below(8) * 5 - 15)}; }

  Hop AnyHop(Window window) {
    testing::HopBuilder builder(Below(2) ? "a" : "b", AnyLink(),
                                StartOf(window + 1) - Below(40 * kMillisecond));
    for (int calls = Below(4); calls > 0; --calls) {
      builder.Spend(static_cast<Kind>(Below(kKindNames.size())), Below(100));
      builder.Send(AnyLink(), Below(300), Below(4) == 0 ? Below(30) : 5, Below(4) != 0);
      if (Below(3) == 0) builder.hop().calls.back().server = testing::ServerOf(100 + Below(9));
      if (Below(4) != 0) builder.Await(builder.hop().calls.size() - 1);
    }
    builder.hop().events = {1 + Below(100), random_()};
    builder.hop().flags = Below(8) == 0 ? Below(32) : 0;
    return builder;
  }

  std::mt19937_64 random_;
  uint64_t connections_ = 0;
  Records records_;
  Window end_ = 0;
};

}  // namespace stitch::testing
