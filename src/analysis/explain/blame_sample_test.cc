#include "analysis/explain/blame_sample.h"

#include <gmock/gmock.h>

#include <set>

#include "analysis/explain/verdict.h"
#include "analysis/explain/workload_test.h"

namespace stitch {
namespace {

// One window of 4,000 requests. A few are of a rare endpoint, and a few fail.
std::vector<Request> Window4000(uint64_t seed) {
  std::vector<Request> requests;
  const testing::Workload busy{.workers = 64, .rate = 8000, .seed = seed, .hold = 4 * kMillisecond};
  busy.Run(0, 0.5, [&](const Request& request) {
    Hop& root = requests.emplace_back(request).nodes[0].hop;
    root.route.id = requests.size() % 400 == 0 ? 2 : 1;
    if (requests.size() % 400 == 7) root.status = Status::kFailed;
  });
  return requests;
}

std::vector<std::pair<uint32_t, Weight>> Choose(std::span<const Request> requests) {
  BlameSample sample;
  for (const Request& request : requests) sample.Add(request, false);
  return sample.Choose();
}

TEST(BlameSample, TakesTheSlowTheRareAndTheFailedAndFewOthers) {
  const std::vector<Request> requests = Window4000(1);
  std::map<uint32_t, Weight> chosen;
  for (const auto& one : Choose(requests)) chosen.insert(one);
  EXPECT_LT(chosen.size(), requests.size() / 7);
  std::vector<Nanos> latencies;
  latencies.reserve(requests.size());
  for (const Request& request : requests) latencies.push_back(request.latency);
  std::ranges::sort(latencies, std::greater());
  for (uint32_t index = 0; const Request& request : requests) {
    const Hop& root = request.nodes[0].hop;
    if (root.route.id == 2 || root.status == Status::kFailed || request.latency >= latencies[9]) {
      ASSERT_TRUE(chosen.contains(index));
      EXPECT_EQ(chosen[index].requests, 1);
      EXPECT_EQ(chosen[index].others, 0);
    }
    ++index;
  }
}

TEST(BlameSample, DoesNotDependOnTheOrderOfRequests) {
  std::vector<Request> requests = Window4000(2);
  const auto ids = [&] {
    std::set<std::tuple<RequestId, uint32_t, Nanos>> all;
    for (const auto& [index, weight] : Choose(requests))
      all.emplace(requests[index].id, weight.requests, weight.others);
    return all;
  };
  const auto forwards = ids();
  std::ranges::reverse(requests);
  EXPECT_EQ(ids(), forwards);
}

// Time by route and kind, as parts of all that the requests from this band on took.
std::map<std::pair<std::string, Kind>, double> SharesFrom(const Profile& profile, int first_band) {
  std::map<std::pair<std::string, Kind>, double> shares;
  double total = 0;
  for (const auto& [index, band] : profile.bands) {
    for (const auto& row :
         index >= first_band ? std::span(band.rows) : std::span(band.rows).first(0)) {
      shares[{std::string(row.owner.route), row.owner.kind}] += row.ns;
      total += row.ns;
    }
  }
  for (auto& [place, share] : shares) share /= total;
  return shares;
}

TEST(BlameSample, KeepsCountsExactAndSharesWithinTwoPoints) {
  Summary whole;
  Summary sampled;
  for (uint64_t seed = 1; seed <= 4; ++seed) {
    const std::vector<Request> requests = Window4000(seed);
    for (const Request& request : requests) {
      whole.Add(request);
      sampled.Count(request);
    }
    for (const auto& [index, weight] : Choose(requests)) sampled.AddBlame(requests[index], weight);
  }
  const Profile expected = whole.Read();
  const Profile profile = sampled.Read();
  const auto time = [](const Profile::Band& band) {
    Nanos ns = 0;
    for (const auto& row : band.rows) ns += row.ns;
    return ns;
  };
  for (const auto& [index, band] : expected.bands) {
    EXPECT_EQ(profile.bands.at(index).requests, band.requests);
    EXPECT_EQ(profile.bands.at(index).hops, band.hops);
    EXPECT_EQ(time(profile.bands.at(index)), time(band));
  }
  for (const auto& [name, endpoint] : expected.endpoints) {
    EXPECT_EQ(profile.Of(name).failed, endpoint.failed);
    for (const auto& [key, sums] : endpoint.table) {
      const CallSums& own = profile.Of(name).table.at(key);
      EXPECT_EQ(std::tie(own.calls, own.ns, own.sampled),
                std::tie(sums.calls, sums.ns, sums.sampled));
    }
  }
  for (const double percentile : {0, 50, 90, 99}) {
    const int band = BandOf(expected.latencies.Percentile(percentile));
    auto shares = SharesFrom(profile, band);
    for (const auto& [place, share] : SharesFrom(expected, band))
      EXPECT_NEAR(shares[place], share, 0.02) << percentile;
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
    for (const Request& request : requests) sums[0].Add(request), piece.Count(request);
    for (const auto& [index, weight] : Choose(requests)) piece.AddBlame(requests[index], weight);
    sums[1].Merge(piece.Encode());
  }
  return sums;
}

TEST(BlameSample, ASampledShareIsWithinTheErrorThatItsVerdictGives) {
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
