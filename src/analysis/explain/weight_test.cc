#include "analysis/explain/weight.h"

#include <gmock/gmock.h>

#include <map>

#include "analysis/explain/verdict.h"
#include "analysis/explain/workload_test.h"

namespace stitch {
namespace {

// As a preview does: one request stands for up to three others of its band.
void AddSample(std::span<const Request> requests, Summary& summary) {
  std::map<int, std::map<uint64_t, const Request*>> bands;
  for (const Request& one : requests) bands[BandOf(one.latency)][Mix(one.id.hash)] = &one;
  for (const auto& [index, band] : bands) {
    for (auto next = band.begin(); next != band.end();) {
      const Request& chosen = *next++->second;
      std::vector<Nanos> alike;
      while (next != band.end() && alike.size() < 3) alike.push_back(next++->second->latency);
      summary.Count(chosen, alike);
      summary.AddBlame(chosen, Weight::For(chosen.latency, alike));
    }
  }
}

// Five seconds at 600 requests a second. Each request waits 10 ms, for the disk or in a sleep, and
// then `more` for the disk. Gives the sums of all, and those of a sample.
std::array<Summary, 2> DiskWaits(uint64_t seed, Nanos more) {
  std::array<Summary, 2> sums;
  size_t count = 0;
  for (int window = 0; window < 10; ++window) {
    std::vector<Request> requests;
    const testing::Workload busy{.workers = 64, .rate = 600, .seed = seed + window};
    busy.Run(window / 2.0, (window + 1) / 2.0, [&](Request request) {
      const Kind kind = ++count % 2 == 0 ? Kind::kDisk : Kind::kSleep;
      testing::Workload::Spend(request, 0, {10 * kMillisecond, kind, 0});
      testing::Workload::Spend(request, 0, {more, Kind::kDisk, 0});
      requests.push_back(std::move(request));
    });
    Summary piece;
    for (const Request& request : requests) sums[0].Add(request);
    AddSample(requests, piece);
    sums[1].Merge(piece.Encode());
  }
  return sums;
}

TEST(Weight, ASampledShareIsWithinTheErrorThatItsVerdictGives) {
  const std::array before = DiskWaits(100, 0);
  for (const Nanos rise : {kMillisecond, 30 * kMillisecond}) {
    for (const uint64_t seed : {200, 300, 400}) {
      const std::array now = DiskWaits(seed, rise);
      const auto disk = [&](size_t sampled) {
        const Verdict verdict =
            Explain({}, {{}, now[sampled].Read()}, {{}, before[sampled].Read()}, 50);
        std::pair<double, double> found;
        for (const Cause& cause : verdict.causes) {
          if (cause.owner.kind == Kind::kDisk) found = {cause.share, cause.share_error};
        }
        return found;
      };
      EXPECT_EQ(disk(0).second, 0);
      EXPECT_NEAR(disk(1).first, disk(0).first, disk(1).second);
      if (rise > kMillisecond) EXPECT_LT(disk(1).second, 0.15);
    }
  }
}

}  // namespace
}  // namespace stitch
