#include "trace/collector/merger.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <random>

namespace stitch {
namespace {

// `thread` numbers the events as they are added, so that the model's order is total.
TEST(Merger, AgreesWithASortForEvenLoadBurstsAndTies) {
  std::mt19937_64 random(1);
  for (const Nanos spread : {Nanos{1}, Nanos{100}, kMillisecond, 60 * kSecond}) {
    Merger merger;
    std::vector<Event> model, released, pending;
    for (Nanos round = 0; round < 20; ++round) {
      merger.Resume(pending);
      for (size_t count = random() % 2000; count > 0; --count) {
        const Nanos within = random() % 10 == 0 ? 2 * spread : std::min<Nanos>(spread, 500);
        model.push_back({.time = round * spread + static_cast<Nanos>(random() % within),
                         .thread = static_cast<Id>(model.size())});
        pending.push_back(model.back());
      }
      for (const Event& event : merger.Release(pending, (round + 1) * spread)) {
        ASSERT_LT(event.time, (round + 1) * spread);
        released.push_back(event);
      }
    }
    merger.Resume(pending);
    std::ranges::copy(merger.Release(pending, 100 * spread), std::back_inserter(released));
    std::ranges::sort(model, {},
                      [](const Event& event) { return std::pair(event.time, event.thread); });
    EXPECT_EQ(released, model);
  }
}

}  // namespace
}  // namespace stitch
