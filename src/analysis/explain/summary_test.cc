#include "analysis/explain/summary.h"

#include <gmock/gmock.h>

#include <deque>

#include "analysis/explain/work.h"
#include "analysis/explain/workload_test.h"
#include "base/core/error.h"

namespace stitch {
namespace {

using testing::AsVersion;
using testing::Workload;

std::map<Kind, Nanos> ByKind(const Profile& profile) {
  std::map<Kind, Nanos> time;
  for (const auto& [index, band] : profile.bands) {
    for (const auto& row : band.rows) time[row.owner.kind] += row.ns;
  }
  return time;
}

TEST(Summary, SumsStayExactThroughFoldingAndMerging) {
  const Workload workload{.orders = 200, .ledgers = 500, .rate = 20'000, .hold = 50 * kMillisecond};
  std::map<Kind, Nanos> expected;
  uint64_t requests = 0;
  Summary whole;  // Large enough to fold itself on the way.
  workload.Run(0, 3, [&](const Request& request) {
    ++requests;
    whole.Add(request);
    for (const Step& step : request.path) expected[step.kind] += step.duration;
  });
  const Summary merged = workload.Summarize(0, 3, 8);
  for (const Summary* summary : {&std::as_const(whole), &merged}) {
    EXPECT_EQ(ByKind(summary->Read()), expected);
    EXPECT_EQ(summary->Read().latencies.Count(), requests);
  }
}

TEST(Summary, StaysSmallWithAThousandHosts) {
  const Workload workload{.orders = 400, .ledgers = 600, .rate = 2500, .hold = 50 * kMillisecond};
  EXPECT_LT(workload.Summarize(0, 0.5).Encode().size(), 30'000);
  EXPECT_LT(workload.Summarize(0, 30).Encode().size(), 30'000);
}

TEST(Summary, EncodesTheSameInputToTheSameBytes) {
  const Workload workload{.hold = 50 * kMillisecond};
  EXPECT_EQ(workload.Summarize(0, 2).Encode(), workload.Summarize(0, 2).Encode());
}

TEST(Summary, ReadsOneEntryAlone) {
  const Workload workload{.trouble = [](Nanos now, Request& request) {
    if (now < kSecond / 10) request.nodes[0].hop.tier = "admin";
  }};
  const Summary summary = workload.Summarize(0, 1);
  const Profile admin = summary.Read({"admin"});
  EXPECT_EQ(admin.entries.size(), 2);
  EXPECT_EQ(admin.latencies.Count(), admin.entries.at("admin"));
  EXPECT_TRUE(summary.Read({"nothing"}).bands.empty());
}

TEST(Summary, TellsTwoUntracedPeersOfOneHopApart) {
  Request request{.latency = 3 * kMillisecond, .nodes = {{{.host = "h", .tier = "t"}}}};
  Hop& hop = request.nodes[0].hop;
  for (const uint16_t call : {0, 1}) {
    hop.calls.push_back({.server = {.address = {0xfd}, .port = static_cast<uint16_t>(80 + call)}});
    hop.segments.push_back({(1 + call) * kMillisecond, Kind::kNetwork, kNone, call});
    request.path.push_back({hop.segments.back().duration, Kind::kExternal, 0, call});
  }
  Summary summary;
  summary.Add(request);
  const Profile profile = summary.Read();
  std::map<std::string_view, Nanos> time;
  for (const auto& row : profile.bands.begin()->second.rows) time[row.owner.label] += row.ns;
  EXPECT_EQ(time,
            (decltype(time){{"[fd00::]:80", kMillisecond}, {"[fd00::]:81", 2 * kMillisecond}}));
}

TEST(Summary, KeepsOnlyTheLatestReportOfAnOpenWait) {
  Summary summary;
  for (const Window window : {7, 9, 9, 8}) {
    Summary piece;
    piece.AddOpenHop(window,
                     {.host = "h", .tier = "t", .segments = {{StartOf(window), Kind::kLock}}});
    summary.Merge(piece.Encode());
  }
  const std::vector<OpenWait> open = summary.Read().open;
  ASSERT_EQ(open.size(), 1);
  EXPECT_EQ(open[0].hops, 2);
  EXPECT_EQ(open[0].longest, StartOf(9));
}

TEST(Summary, AnOpenHopIsNotPutDownToACallThatItHasOnlyJustMade) {
  for (const Nanos call : {kMillisecond, kSecond}) {
    Summary summary;
    summary.AddOpenHop(1, {.host = "h",
                           .tier = "t",
                           .calls = {{}},
                           .segments = {{3 * kSecond, Kind::kQueue},
                                        {.duration = call, .kind = Kind::kNetwork, .call = 0}}});
    EXPECT_EQ(summary.Read().open.at(0).owner.kind,
              call == kSecond ? Kind::kNetwork : Kind::kQueue);
  }
}

TEST(Summary, AnOpenHopThatSharesItsCpuIsTheSameAtEveryInstant) {
  for (const Nanos computing : {2 * kSecond, 500 * kMillisecond}) {
    const Segment on{computing, Kind::kCpu};
    const Segment off{3 * kSecond, Kind::kRunqueue};
    for (const auto& segments : {std::vector{on, off}, {off, on}}) {
      Summary summary;
      Hop hop{.host = "h", .tier = "t"};
      hop.segments.assign(segments.begin(), segments.end());
      summary.AddOpenHop(1, hop);
      EXPECT_EQ(summary.Read().open.at(0).owner.kind,
                computing > kSecond ? Kind::kCpu : Kind::kRunqueue);
    }
  }
}

TEST(Summary, CountsEachOfTwoHundredEndpointsInOneWindow) {
  uint64_t made = 0;
  const Workload workload{.rate = 4000, .trouble = [&](Nanos, Request& request) {
                            request.nodes[0].hop.route = {1 + made++ % 200};
                          }};
  const Summary summary = workload.Summarize(0, 1);
  const Profile all = summary.Read();
  EXPECT_EQ(all.endpoints.size(), 200);
  EXPECT_FALSE(all.endpoints.contains(""));
}

TEST(Summary, KeepsEndpointsApartAndBounded) {
  const Workload workload{.rate = 20'000, .trouble = [](Nanos now, Request& request) {
                            request.nodes[0].hop.route = now % 2 == 0
                                                             ? Route{1, "GET /"}
                                                             : Route{static_cast<uint64_t>(now)};
                          }};
  const Summary summary = workload.Summarize(0, 3);
  const Profile all = summary.Read();
  EXPECT_LE(all.endpoints.size(), 257);
  EXPECT_NEAR(summary.Read({.endpoint = "GET /"}).latencies.Count(), all.latencies.Count() / 2.0,
              1000);
  EXPECT_LT(summary.Encode().size(), 200'000);
}

TEST(Summary, KeepsTheHeavyStacksOfMany) {
  std::deque<std::string> stacks;
  Nanos sampled = 0;
  const Workload workload{.trouble = [&](Nanos now, Request& request) {
    const std::string_view function = now % 2 == 0 ? "hash" : "";
    stacks.push_back(
        fmt::format("~memcpy{}\n{}{}\nmain\n", now, function, function.empty() ? now : 0));
    Workload::SpendIn(request, 1, stacks.back(), kMillisecond);
    sampled += kMillisecond;
  }};
  const Summary summary = workload.Summarize(0, 2);
  const Samples samples = summary.Read().endpoints.at("").samples;
  std::map<std::string_view, Nanos> time;
  for (const auto& [key, each] : samples) time[key.stack] += each.ns;
  EXPECT_LT(samples.size(), 50);
  EXPECT_NEAR(time["hash0\nmain\n"], sampled / 2.0, sampled / 10.0);
  for (const auto& [stack, ns] : time) sampled -= ns;
  EXPECT_EQ(sampled, 0);
}

TEST(Summary, KeepsSamplesBesideThoseOfAnOlderVersion) {
  Summary sum = Workload{.trouble = [](Nanos, Request& request) {
                  Workload::SpendIn(request, 1, "hash\n", kMillisecond);
                }}.Summarize(0, 1);
  const Sampled sampled = sum.Read().Of("").samples.begin()->second;
  EXPECT_FALSE(sampled.bands.empty());
  sum.Merge(AsVersion(Summary().Encode(), 2));
  Summary stored;
  stored.Merge(sum.Encode());
  EXPECT_EQ(stored.Read().Of("").samples.begin()->second.ns, sampled.ns);
}

TEST(Summary, CountsAHopOffThePathAndKnowsThatOlderOnesDidNot) {
  const Workload workload{
      .trouble = [](Nanos, Request& request) { request.nodes.push_back(request.nodes[2]); }};
  const Summary summary = workload.Summarize(0, 1);
  const Profile profile = summary.Read();
  EXPECT_EQ(Work(profile, 0).Hops("ledger"), 2 * profile.latencies.Count());
  EXPECT_FALSE(profile.counts_path_only);

  std::string older = summary.Encode();
  older = AsVersion(older, 2);
  Summary mixed;
  mixed.Merge(older);
  mixed.Merge(summary.Encode());
  Summary rolled_up;
  rolled_up.Merge(mixed.Encode());
  EXPECT_TRUE(rolled_up.Read().counts_path_only);
}

TEST(Summary, HasNoPercentileAboveItsSlowestRequest) {
  Nanos slowest = 0;
  Workload{}.Run(0, 1, [&](const Request& each) { slowest = std::max(slowest, each.latency); });
  const Summary summary = Workload{}.Summarize(0, 1);
  EXPECT_EQ(summary.Read().Percentile(100), slowest);
  EXPECT_EQ(summary.Read().Of("").Percentile(100), slowest);
}

TEST(Summary, StoresTheCallsToATierThatIsNeverOnThePath) {
  const Workload workload{.trouble = [](Nanos, Request& request) {
    request.nodes.push_back(request.nodes[2]);
    request.nodes.back().hop.tier = "mirror";
  }};
  Summary stored;
  stored.Merge(workload.Summarize(0, 1).Encode());
  const Profile profile = stored.Read();
  EXPECT_EQ(Work(profile, 0).Hops("mirror"), profile.latencies.Count());
}

TEST(Summary, OldOnesAreFoldedAsTheyWereSealedUntilANewOneJoinsThem) {
  uint32_t pid = 100;
  const Workload workload{.hold = 50 * kMillisecond, .trouble = [&](Nanos, Request& request) {
                            request.old = true;
                            request.nodes[2].hop.actors[1].pid = ++pid;
                          }};
  Summary summary;
  workload.Run(0, 60, [&](const Request& request) { summary.Add(request); });
  const auto light_holders_keep_their_name = [&] {
    const Profile profile = summary.Read();
    return std::ranges::any_of(
        profile.bands.at(BandOf(40 * kMillisecond)).rows, [](const auto& row) {
          return row.owner.holder == "compactor" && row.owner.holder_pid == 0;
        });
  };
  EXPECT_FALSE(light_holders_keep_their_name());
  summary.Merge(Workload{}.Summarize(0, 1).Encode());
  EXPECT_TRUE(light_holders_keep_their_name());
}

TEST(Summary, AnOldRollUpComesOutAsItDidWithItsFilesNames) {
  const Workload workload{.hold = 50 * kMillisecond, .trouble = [](Nanos, Request& request) {
                            for (Node& node : request.nodes) node.hop.locks = {{0, "/sess_abc"}};
                          }};
  std::string encoded = workload.Summarize(0, 2).Encode();
  encoded = AsVersion(encoded, 2);
  Summary rolled_up;
  rolled_up.Merge(encoded);
  EXPECT_THAT(rolled_up.Encode(), ::testing::HasSubstr("sess_abc"));
  for (const Profile profile = rolled_up.Read(); const auto& [index, band] : profile.bands) {
    for (const auto& row : band.rows) EXPECT_EQ(row.owner.label, "");
  }
}

TEST(Summary, AnOlderOneGivesNoNameThatMayBeAFiles) {
  const auto labels = [](LockName lock, char version) {
    const Workload workload{.hold = 50 * kMillisecond, .trouble = [&](Nanos, Request& request) {
                              for (Node& node : request.nodes) node.hop.locks = {lock};
                            }};
    std::string encoded = workload.Summarize(0, 2).Encode();
    encoded = AsVersion(encoded, version);
    Summary read;
    read.Merge(encoded);
    std::set<std::string> found;
    for (const Profile profile = read.Read(); const auto& [index, band] : profile.bands) {
      for (const auto& row : band.rows) {
        if (row.owner.kind == Kind::kLock && !row.owner.label.empty())
          found.emplace(row.owner.label);
      }
    }
    return found;
  };
  EXPECT_THAT(labels({0, "/rows.lock"}, 3), ::testing::ElementsAre("rows.lock"));
  EXPECT_THAT(labels({0, "/rows.lock"}, 2), ::testing::IsEmpty());
  EXPECT_THAT(labels({0x40, "ledger_mutex"}, 2), ::testing::Contains("ledger_mutex"));
}

TEST(Summary, AnOlderOneKeepsASymbolWhoseAddressWasFoldedAway) {
  const auto kept = [](std::string_view label) {
    const Workload workload{.hold = 50 * kMillisecond, .trouble = [&](Nanos, Request& request) {
                              for (Node& node : request.nodes) {
                                node.hop.locks = {{0, label}};
                                for (Actor& actor : node.hop.actors) actor.name = "";
                              }
                            }};
    std::string encoded = workload.Summarize(0, 2).Encode();
    encoded = AsVersion(encoded, 2);
    Summary read;
    read.Merge(encoded);
    const Profile profile = read.Read();
    return std::ranges::any_of(profile.bands, [](const auto& band) {
      return std::ranges::any_of(band.second.rows, [](const auto& row) {
        return row.owner.kind == Kind::kLock && !row.owner.label.empty();
      });
    });
  };
  for (const char* symbol : {"/books_mutex", "/Shop::table+0x18", "/lock"}) {
    EXPECT_TRUE(kept(symbol)) << symbol;
  }
  for (const char* file : {"/sess_abcdefgh", "/alice", "/alice.lock", "/a8f3k2j9d0s7"}) {
    EXPECT_FALSE(kept(file)) << file;
  }
}

TEST(Owner, HasNoUnvettedFileNameWhateverTheHolderDid) {
  Hop hop;
  hop.locks = {{0, "sess_6d1a908eb80fd711c694d754f6"}, {0, "/file 303f"}, {0, "10.0.0.1:53"}};
  const auto label = [&](const Segment& segment) {
    return OwnerOf<std::string_view>(hop, segment, segment.kind, std::identity()).label;
  };
  for (size_t doing = 0; doing < kKindNames.size(); ++doing) {
    EXPECT_EQ(label({.kind = Kind::kLock, .lock = 0, .doing = static_cast<Kind>(doing)}), "file");
    EXPECT_EQ(label({.kind = Kind::kQueue, .lock = 1, .doing = static_cast<Kind>(doing)}),
              "file 303f");
  }
  EXPECT_EQ(label({.kind = Kind::kExternal, .lock = 2}), "10.0.0.1:53");
}

TEST(Summary, RefusesDamage) {
  const std::string whole = Workload{.rate = 20, .hold = kSecond / 2}.Summarize(0, 1).Encode();
  for (size_t size = 0; size < whole.size(); ++size) {
    EXPECT_THROW(Summary().Merge(whole.substr(0, size)), Error) << size;
  }
  EXPECT_THROW(Summary().Merge(whole + '\0'), Error);
  EXPECT_THROW(Summary().Merge('\10' + whole.substr(1)), Error);
}

TEST(Summary, AMomentOfAnOpenWaitDoesNotLendItItsReason) {
  Summary summary;
  const Segment moment{
      .duration = kMillisecond, .kind = Kind::kWait, .reason = Reason::kKernelLock};
  summary.AddOpenHop(1,
                     {.host = "h", .tier = "t", .segments = {{9 * kSecond, Kind::kWait}, moment}});
  EXPECT_EQ(summary.Read().open.at(0).owner.reason, Reason::kNone);
}

}  // namespace
}  // namespace stitch
