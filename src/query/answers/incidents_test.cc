#include <gmock/gmock.h>

#include "query/answers/fake_results_test.h"
#include "query/answers/local_answerer.h"

namespace stitch {
namespace {

using ::testing::AllOf;
using testing::Between;
using testing::Calls;
using ::testing::ContainsRegex;
using testing::FakeResults;
using ::testing::HasSubstr;
using testing::Json;
using ::testing::Not;
using testing::Seconds;
using ::testing::ThrowsMessage;
using testing::With;
using testing::Workload;

const Route kRead{1, "GET /read"};
const Route kPay{2, "POST /pay"};

Workload Sleeping(const Workload& workload, Nanos ms) {
  return With(workload, [=](Nanos, Request& request) {
    Workload::Spend(request, 1, {ms * kMillisecond, Kind::kSleep, 0});
  });
}

// So many tenths of the requests get that reply.
Workload Answering(const Workload& workload, int tenths, Status status, Code code = 0) {
  return With(workload, [=](Nanos now, Request& request) {
    if (now % 10 >= tenths) return;
    request.nodes[0].hop.status = status;
    request.nodes[0].hop.code = code;
  });
}

std::vector<Json> Incidents(FakeResults& results,
                            std::map<std::string, std::string> parameters = {}) {
  std::istringstream lines(AnswerIncidents(results, {"incidents", std::move(parameters)},
                                           StartOf(results.extent.windows.end))
                               .lines);
  std::vector<Json> incidents;
  for (std::string line; std::getline(lines, line);) incidents.push_back(Json::parse(line));
  return incidents;
}

TEST(Incidents, ARiseOfUnderTwofoldLastsUntilItEnds) {
  const Workload usual = Calls(kRead, 6, 60 * kMillisecond);
  FakeResults results;
  results.Add(usual, 0, 90);
  double now = 90;
  for (const double length : {200, 238, 245, 300, 630, 650, 1500, 5200, 9000}) {
    results.Add(Sleeping(usual, 40), std::exchange(now, 90 + length), 90 + length);
    for (const Json& why : {results.Why(), results.Why({{"range", "-1m..now"}})}) {
      ASSERT_EQ(why["state"], "rise") << length << why["verdict"];
      EXPECT_EQ(why["causes"][0]["kind"], "sleep");
      EXPECT_NEAR(Seconds(why["began_ns"]), 90, 2) << length;
      EXPECT_EQ(why["ended_ns"], nullptr) << length;
    }
  }
  EXPECT_NEAR(Seconds(results.Add(usual, now, now + 20).Why()["ended_ns"]), now, 2);
  EXPECT_EQ(results.Add(usual, now + 20, now + 200).Why()["state"], "calm");
}

TEST(Incidents, ASlowDriftIsNone) {
  FakeResults results;
  for (int minute = 0; minute < 120; ++minute)
    results.Add(Calls(kRead, 6, (180 + minute) * kMillisecond / 3), 60 * minute, 60 * minute + 60);
  EXPECT_EQ(results.Why()["state"], "calm");
}

// Alerts are made of the main verdict alone.
TEST(Incidents, ARiseAndFailuresThatGoOnAreInOneVerdictWhicheverCameFirst) {
  const Workload usual = Calls(kRead, 50, 60 * kMillisecond), slow = Sleeping(usual, 80);
  for (const int tenths : {1, 3, 8}) {
    const Workload failing = Answering(usual, tenths, Status::kFailed, 500);
    for (const Workload* first : {&slow, &failing}) {
      FakeResults results;
      results.Add(usual, 0, 60).Add(*first, 60, 80);
      const Json why = results.Add(Answering(slow, tenths, Status::kFailed, 500), 80, 100).Why();
      ASSERT_FALSE(why["causes"].empty()) << why["verdict"];
      EXPECT_EQ(why["causes"][0]["kind"], "sleep");
      EXPECT_NEAR(why["failures"]["range"].get<double>(), tenths / 10.0, 0.05) << why["verdict"];
    }
  }
}

TEST(Incidents, AWarmUpIsNoBaseline) {
  const Workload usual = Calls(kRead, 100, 60 * kMillisecond);
  FakeResults results;
  results.Add(Calls(kRead, 100, 110 * kMillisecond), 0, 20).Add(usual, 20, 40);
  const Json why = results.Add(Sleeping(usual, 40), 40, 55).Why();
  ASSERT_EQ(why["state"], "rise");
  EXPECT_GE(Seconds(why["baseline"]["from_ns"]), 20);
}

// The first seconds may have none of the slow ones, and the later time may have many by chance.
TEST(Incidents, RareSlowRequestsAreNoLastingOneThoughTheFirstSecondsLackThem) {
  int alarms = 0;
  for (uint64_t seed = 0; seed < 60; ++seed) {
    const Workload site = With(Calls({}, 21, 30 * kMillisecond), [=](Nanos now, Request& request) {
      if (now > 6 * kSecond && Mix(now, seed) % 1000 < 14)
        Workload::Spend(request, 1, {550 * kMillisecond, Kind::kIpc, 0});
    });
    FakeResults results;
    results.Add(site, 0, 20);
    for (int now = 20; now < 120; now += 20)
      alarms += results.Add(site, now, now + 20).Why()["state"] == "rise" ? 1 : 0;
  }
  EXPECT_EQ(alarms, 0);
}

TEST(Incidents, ABaselineThatIsTooShortForTheTailTellsOnlyOfWhatItHas) {
  const auto site = [](Nanos ms) {
    return With(Calls({}, 21, ms * kMillisecond), [=](Nanos now, Request& request) {
      if (now > 6 * kSecond && Mix(now) % 1000 < 14)
        Workload::Spend(request, 1, {550 * kMillisecond, Kind::kIpc, 0});
    });
  };
  EXPECT_THAT(FakeResults().Add(site(30), 0, 6).Add(site(60), 6, 60).Why()["verdict"],
              ContainsRegex("^p90 rose .* disk"));
}

TEST(Incidents, TwoInARangeStayTwo) {
  const Workload usual = Calls(kRead, 50);
  FakeResults results;
  results.Add(usual, 0, 90).Add(Calls(kRead, 50, 200 * kMillisecond), 90, 150);
  results.Add(usual, 150, 270).Add(Sleeping(usual, 30), 270, 310);
  const Json why = results.Why({{"range", "-5m..now"}});
  EXPECT_EQ(why["causes"][0]["kind"], "sleep");
  EXPECT_EQ(Seconds(why["began_ns"]), 270);
  EXPECT_NEAR(Seconds(why["others"][0]["ended_ns"]), 150, 1);

  const auto check = [](const std::vector<Json>& both, double slack) {
    ASSERT_EQ(both.size(), 2);
    EXPECT_THAT(both[0]["verdict"], HasSubstr("waiting for the disk"));
    EXPECT_NEAR(Seconds(both[0]["began_ns"]), 90, 1);
    EXPECT_NEAR(Seconds(both[0]["ended_ns"]), 150, slack);
    EXPECT_THAT(both[1]["verdict"], HasSubstr("sleeping"));
    EXPECT_EQ(both[1]["state"], "rise");
    EXPECT_EQ(both[1]["entry"], "gateway");
  };
  check(Incidents(results), 1);
  EXPECT_EQ(Incidents(results).back()["ended_ns"], nullptr);
  check(Incidents(results.Add(usual, 310, 2000)), 4);
  EXPECT_EQ(Incidents(results, {{"range", Between(200, 400)}}).size(), 1);
}

TEST(Incidents, OfADayKeepTheirOwnTimesHoweverShort) {
  const Workload usual = Calls(kRead, 2, 20 * kMillisecond);
  // The first two share a block, and the third is lost in one.
  const std::vector<std::pair<double, double>> times = {
      {3000, 3060}, {3200, 3260}, {9000, 9020}, {12'010, 17'030}};
  FakeResults results;
  double now = 0;
  for (const auto& [began, ended] : times)
    results.Add(usual, std::exchange(now, ended), began).Add(Sleeping(usual, 200), began, ended);
  const std::vector<Json> list = Incidents(results.Add(usual, now, 40'000));
  ASSERT_EQ(list.size(), times.size());
  for (size_t i = 0; i < list.size(); ++i) {
    EXPECT_NEAR(Seconds(list[i]["began_ns"]), times[i].first, 3);
    EXPECT_NEAR(Seconds(list[i]["ended_ns"]), times[i].second, 3);
  }
}

TEST(Incidents, PausesWithUnlikeCausesDoNotRecur) {
  const Workload usual = Calls(kRead, 200);
  FakeResults results;
  results.Add(usual, 0, 100).Add(Calls(kRead, 200, 200 * kMillisecond), 100, 103);
  results.Add(usual, 103, 130).Add(Sleeping(usual, 200), 130, 133).Add(usual, 133, 145);
  EXPECT_THAT(results.Why()["verdict"], Not(HasSubstr("times")));
  EXPECT_EQ(Incidents(results).size(), 2);
}

TEST(Incidents, OnlyPausesOfOneCauseCountAsItsTimes) {
  const Workload usual = Calls(kRead, 200);
  FakeResults results;
  results.Add(usual, 0, 100).Add(Calls(kRead, 200, 200 * kMillisecond), 100, 103);
  results.Add(usual, 103, 130).Add(Sleeping(usual, 200), 130, 133).Add(usual, 133, 160);
  const Json why = results.Add(Sleeping(usual, 200), 160, 163).Add(usual, 163, 170).Why();
  EXPECT_THAT(why["verdict"], HasSubstr("has come 2 times"));
  EXPECT_NEAR(Seconds(why["began_ns"]), 130, 1);
}

// Two or three incidents, each steady or in pulses with one of these periods. With an odd seed the
// calm has busy moments. A bare `why` must tell of the last, from its own start.
void ExpectTheLastOfSeveral(uint32_t seed, const std::vector<int>& periods) {
  constexpr std::array kKinds = {Kind::kSleep, Kind::kLock, Kind::kDisk, Kind::kCpu};
  std::mt19937 dice(seed);
  const auto pick = [&](const std::vector<int>& among) { return among[dice() % among.size()]; };
  const Workload usual = With(Calls(kRead, 60), [=](Nanos now, Request& request) {
    if (seed % 2 == 1 && Mix(now / (kSecond / 10), seed) % 150 == 0)
      Workload::Spend(request, 1, {20 * kMillisecond, Kind::kRunqueue, 0});
  });
  FakeResults results;
  int now = 90, began = 0;
  Kind kind{};
  results.Add(usual, 0, now);
  for (int each = 0, count = pick({2, 3}); each < count; ++each) {
    began = now + (each > 0 ? pick({6, 12, 20, 45}) : 0);
    const int ended = began + pick({15, 30});
    const Nanos period = pick(periods) * kSecond;
    const Nanos delay = pick({period == 0 ? 40 : 200, 150, 400}) * kMillisecond;
    kind = kKinds[(seed + each) % kKinds.size()];
    const auto trouble = [=](Nanos at, Request& request) {
      const Nanos into = period == 0 ? 0 : (at - began * kSecond) % period;
      Workload::Spend(request, 1, {delay - into, kind, 0});
    };
    results.Add(usual, std::exchange(now, ended), began).Add(With(usual, trouble), began, ended);
  }
  const Json why = results.Why();
  SCOPED_TRACE(fmt::format("seed {}: {}", seed, why["verdict"].dump()));
  ASSERT_NE(why["began_ns"], nullptr);
  EXPECT_EQ(why["causes"][0]["kind"], kKindNames[static_cast<size_t>(kind)]);
  EXPECT_NEAR(Seconds(why["began_ns"]), began, 6);
}

TEST(Incidents, InCloseSuccessionKeepTheirOwnStarts) {
  for (uint32_t seed = 0; seed < 30; ++seed) ExpectTheLastOfSeveral(seed, {0, 1, 3});
}

TEST(Incidents, AFewBriefPausesKeepTheirOwnStart) {
  for (const uint32_t seed : {9, 39, 156}) ExpectTheLastOfSeveral(seed, {0, 1, 3, 5});
}

TEST(Incidents, TwoPausesJustAfterAnotherIncidentAreOneOfTheirOwn) {
  ExpectTheLastOfSeveral(2179, {0, 1, 3, 5});
}

// Two short incidents, 6 to 9 s apart. The second spares the quicker endpoint.
void ExpectBothOfTwo(uint32_t seed) {
  std::mt19937 dice(seed);
  const auto pick = [&](const std::vector<int>& among) { return among[dice() % among.size()]; };
  const int ended = 40 + pick({8, 12}), began = ended + pick({6, 8, 9});
  const int end = began + pick({6, 9, 12});
  const Nanos first = pick({150, 300}) * kMillisecond, second = pick({60, 150}) * kMillisecond;
  const Nanos period = pick({0, 1}) * kSecond + 1;
  const auto story = [&](const Route& route, double rate, Nanos usual) {
    return With(Calls(route, rate, usual), [=](Nanos now, Request& request) {
      if (seed % 2 == 1 && Mix(now / (kSecond / 10), seed) % 100 == 0)
        Workload::Spend(request, 1, {25 * kMillisecond, Kind::kRunqueue, 0});
      if (now >= 40 * kSecond && now < ended * kSecond)
        Workload::Spend(request, 2, {first - now % period, Kind::kLock, 0});
      if (now >= began * kSecond && now < end * kSecond && route.id == kPay.id)
        Workload::Spend(request, 1, {second, Kind::kSleep, 0});
    });
  };
  const int now = end + pick({0, 15});
  FakeResults results;
  results.Add(story(kRead, 60, 0), 0, now).Add(story(kPay, 20, 20 * kMillisecond), 0, now);
  const std::vector<Json> list = Incidents(results);
  for (const auto& wanted : {std::pair("on a lock", 40), {"sleeping", began}}) {
    const auto is_it = [&](const Json& each) {
      return each["verdict"].dump().find(wanted.first) != std::string::npos &&
             std::abs(Seconds(each["began_ns"]) - wanted.second) < 5;
    };
    EXPECT_EQ(std::ranges::count_if(list, is_it), 1) << "seed " << seed << ": " << wanted.first;
  }
}

TEST(Incidents, OneEndpointsRiseSwallowsNoLaterOneOfItsTier) {
  for (uint32_t seed = 0; seed < 12; ++seed) ExpectBothOfTwo(seed);
}

// Three incidents of unlike sorts in a row. The list must have each once, from its own start.
void ExpectEachOfThree(uint32_t seed) {
  std::mt19937 dice(seed);
  const auto pick = [&](const std::vector<int>& among) { return among[dice() % among.size()]; };
  const auto failing_down_to = [](int last) {
    return With(Calls(kPay, 20), [=](Nanos now, Request& request) {
      for (int node = 0; node <= last && now % (4 - last) == 0; ++node)
        request.nodes[node].hop.status = Status::kFailed;
    });
  };
  const Workload read = Calls(kRead, 60), pay = Calls(kPay, 20);
  std::vector<std::tuple<std::string, Workload, Workload>> sorts = {
      {"the disk", Calls(kRead, 60, 200 * kMillisecond), Calls(kPay, 20, 200 * kMillisecond)},
      {"sleeping", read, Sleeping(pay, 80)},
      {"begin in order", read, failing_down_to(1)},
      {"begin in ledger", read, failing_down_to(2)},
      {"429", Answering(read, 5, Status::kClientError, 429), pay}};
  std::ranges::shuffle(sorts, dice);
  FakeResults results;
  std::map<std::string, int> starts;
  int now = 0;
  for (const auto& [text, reads, pays] : std::span(sorts).first(3)) {
    const int began = starts[text] = now == 0 ? 60 : now + pick({7, 15, 30});
    results.Add(read, now, began).Add(pay, now, began);
    now = began + pick({8, 12, 25});
    results.Add(reads, began, now).Add(pays, began, now);
  }
  const int end = now + pick({1, 20});
  const std::vector<Json> list = Incidents(results.Add(read, now, end).Add(pay, now, end));
  for (const auto& start : starts) {
    const auto is_it = [&](const Json& each) {
      return each["verdict"].dump().find(start.first) != std::string::npos &&
             std::abs(Seconds(each["began_ns"]) - start.second) < 3;
    };
    EXPECT_EQ(std::ranges::count_if(list, is_it), 1) << "seed " << seed << ": " << start.first;
  }
}

TEST(Incidents, OutagesAndRisesInARowStayApart) {
  for (const uint32_t seed : {0, 1, 2, 12, 41, 52, 96}) ExpectEachOfThree(seed);
}

TEST(Incidents, ATailThatIsOftenAsSlowHidesNoneThatSlowsAllRequests) {
  const Workload usual = Calls(kRead, 30, 30 * kMillisecond);
  FakeResults results;
  for (int second = 0; second < 40; second += 8) {
    results.Add(usual, second + 3, second + 8);
    results.Add(With(usual,
                     [](Nanos now, Request& request) {
                       if (now % 5 == 0)
                         Workload::Spend(request, 1, {140 * kMillisecond, Kind::kRunqueue, 0});
                     }),
                second, second + 3);
  }
  const Json why = results.Add(Sleeping(usual, 190), 40, 48).Why();
  ASSERT_EQ(why["state"], "rise");
  EXPECT_EQ(why["causes"][0]["kind"], "sleep");
  EXPECT_NEAR(Seconds(why["began_ns"]), 40, 1);
}

TEST(Incidents, OneThatSlowsAllRequestsToTheOldTailIsToldAtTheMedian) {
  const auto slow = [](int of_forty) {
    return With(Calls(kRead, 80, 90 * kMillisecond), [=](Nanos now, Request& request) {
      if (now % 40 < of_forty) Workload::Spend(request, 1, {40 * kMillisecond, Kind::kSleep, 0});
    });
  };
  EXPECT_THAT(FakeResults().Add(slow(2), 0, 12).Add(slow(40), 12, 20).Why()["verdict"],
              ContainsRegex("^p50 rose .* sleeping"));
  EXPECT_EQ(FakeResults().Add(slow(10), 0, 12).Add(slow(30), 12, 20).Why()["state"], "calm");
}

TEST(Incidents, OneSlowMomentDoesNotPassThePresentCauseOffAsABacklog) {
  const Workload usual = Calls(kRead, 80);
  FakeResults results;
  results.Add(usual, 0, 12)
      .Add(Calls(kRead, 80, 150 * kMillisecond), 12, 18)
      .Add(Sleeping(usual, 30), 18, 45);
  results.Add(Sleeping(usual, 50), 45, 45.5).Add(Sleeping(usual, 30), 45.5, 52);
  EXPECT_EQ(results.Why()["causes"][0]["kind"], "sleep");
}

TEST(Incidents, OutagesRecurOnlyWithOneCulprit) {
  const Workload usual = Calls(kPay, 200);
  const auto failing_down_to = [&](int last) {
    return With(usual, [=](Nanos, Request& request) {
      for (int node = 0; node <= last; ++node) request.nodes[node].hop.status = Status::kFailed;
    });
  };
  for (const int second : {1, 2}) {
    FakeResults results;
    results.Add(usual, 0, 100).Add(failing_down_to(2), 100, 110).Add(usual, 110, 140);
    const std::string verdict = results.Add(failing_down_to(second), 140, 150).Why()["verdict"];
    EXPECT_EQ(verdict.find("has come 2 times") != verdict.npos, second == 2) << verdict;
  }
}

TEST(Incidents, ASecondCauseAtAnotherEndpointIsTold) {
  const auto others = [](const Workload& paying) {
    FakeResults results;
    results.Add(Calls(kRead, 200), 0, 30).Add(Calls(kPay, 40), 0, 30);
    return results.Add(Calls(kRead, 200, 300 * kMillisecond), 30, 45)
        .Add(paying, 30, 45)
        .Why()["others"];
  };
  const Json second = others(Sleeping(Calls(kPay, 40), 30));
  ASSERT_EQ(second.size(), 1);
  EXPECT_THAT(second[0]["verdict"], ContainsRegex("POST /pay rose .* sleeping"));
  EXPECT_EQ(others(Calls(kPay, 40, 100 * kMillisecond)), Json::array());
}

TEST(Why, TellsAFallASmallRiseAndNoBaselineFromNoise) {
  FakeResults results;
  results.Add(Calls(kRead, 300, 600 * kMillisecond), 0, 30)
      .Add(Calls(kRead, 300, 100 * kMillisecond), 30, 90);
  results.Add(Calls(kRead, 300, 116 * kMillisecond), 90, 150);
  const auto why = [&](double range, double baseline) {
    return results.Why(
        {{"range", Between(range, range + 25)}, {"baseline", Between(baseline, baseline + 25)}});
  };
  EXPECT_THAT(why(35, 2)["verdict"], HasSubstr(": it fell"));
  EXPECT_THAT(why(100, 35)["verdict"], HasSubstr(": a small rise"));
  EXPECT_THAT(why(62, 35)["verdict"], HasSubstr(": no rise beyond noise"));
  EXPECT_THAT([&] { why(35, 35); }, ThrowsMessage<UsageError>(HasSubstr("the range itself")));
}

TEST(Incidents, ANewFloodOfRefusalsIsOne) {
  const auto why = [](int before, Code code) {
    const auto refusing = [&](int tenths) {
      return Answering(Calls(kPay, 100), tenths, Status::kClientError, code);
    };
    return FakeResults().Add(refusing(before), 0, 30).Add(refusing(4), 30, 45).Why();
  };
  EXPECT_EQ(why(0, 429)["state"], "failures");
  EXPECT_THAT(why(0, 429)["verdict"],
              ContainsRegex("^[34].% of .* are refused .* 429, against none"));
  EXPECT_EQ(why(4, 429)["state"], "calm");
  EXPECT_EQ(why(0, 404)["state"], "calm");
}

TEST(Incidents, AnOutageNeedsNoCalmBeforeIt) {
  const Workload usual = Calls(kPay, 10);
  for (const auto [tenths, length] : {std::pair(10, 20), {4, 100}, {10, 400}}) {
    FakeResults results;
    results.Add(Answering(usual, tenths, Status::kFailed), 0, length);
    for (const Json& why : {results.Why(), results.Why({{"range", "-10s..now"}})})
      EXPECT_THAT(why["verdict"], ContainsRegex("fail, from the start .* begin in gateway"));
    EXPECT_EQ(Incidents(results).at(0)["ended_ns"], nullptr);
    for (const auto [from, to] : {std::pair(0, 30), {30, 600}}) {
      const std::vector<Json> list = Incidents(results.Add(usual, length + from, length + to));
      ASSERT_EQ(list.size(), 1) << length << " " << to;
      EXPECT_EQ(list[0]["state"], "failures");
      EXPECT_EQ(Seconds(list[0]["began_ns"]), 0);
      EXPECT_NEAR(Seconds(list[0]["ended_ns"]), length, 2);
    }
  }
}

TEST(Incidents, FailuresFromTheStartMayBeUsualAndHideNoLaterOne) {
  const auto failing = [](int tenths) {
    return Answering(Calls(kPay, 100), tenths, Status::kFailed);
  };
  FakeResults few;
  EXPECT_EQ(Incidents(few.Add(failing(1), 0, 60)).size(), 0);
  EXPECT_EQ(Incidents(few.Add(failing(0), 60, 90)).size(), 1) << "they were not usual after all";
  EXPECT_EQ(Incidents(few, {{"range", Between(59.7, 90)}}).size(), 0);
  FakeResults many;
  many.Add(failing(4), 0, 60).Add(Sleeping(failing(4), 30), 60, 80);
  EXPECT_EQ(many.Why()["causes"][0]["kind"], "sleep");
  EXPECT_EQ(Seconds(Incidents(many).at(1)["began_ns"]), 60);
}

TEST(Incidents, ASlightRiseJustBeforeOneDoesNotDateItButTheFootOfARampDoes) {
  const Workload usual = Calls(kRead, 60);
  FakeResults step;
  step.Add(usual, 0, 10).Add(Calls(kRead, 60, 6 * kMillisecond), 10, 30);
  step.Add(Sleeping(usual, 60), 30, 50).extent.live = false;
  EXPECT_NEAR(Seconds(step.Why()["began_ns"]), 30, 1);
  const Workload ramp = With(usual, [](Nanos now, Request& request) {
    Workload::Spend(request, 1, {(now - 10 * kSecond) / 100, Kind::kSleep, 0});
  });
  EXPECT_NEAR(Seconds(FakeResults().Add(usual, 0, 10).Add(ramp, 10, 50).Why()["began_ns"]), 10, 1);
}

TEST(Why, CountsFailuresOnlyAmongStatusesThatWereSeen) {
  const Workload unseen = Answering(Calls({}, 900), 10, Status::kUnknown);
  const Workload failing = Answering(Calls({}, 100), 5, Status::kFailed);
  const Json blind = FakeResults().Add(unseen, 0, 30).Why();
  EXPECT_EQ(blind["state"], "too_little_data");
  EXPECT_THAT(blind["verdict"], HasSubstr("errors would not show for 100% of requests"));

  const Json upgraded = FakeResults().Add(unseen, 0, 70).Add(failing, 70, 90).Why();
  EXPECT_EQ(upgraded["failures"], nullptr);
  EXPECT_EQ(upgraded["state"], "too_little_data");

  const Json some =
      FakeResults().Add(unseen, 0, 40).Add(Calls({}, 100), 0, 20).Add(failing, 20, 40).Why();
  EXPECT_NEAR(some["failures"]["range"], 0.5, 0.05);
}

TEST(Why, SeesHangUpsWhereItSeesNoStatus) {
  const Workload unseen = Answering(Calls({}, 200), 10, Status::kUnknown);
  const Workload dropping =
      With(Answering(unseen, 3, Status::kFailed), [](Nanos now, Request& request) {
        if (now % 10 < 3) request.nodes[0].hop.outcome = Outcome::kServerClosed;
      });
  EXPECT_NEAR(FakeResults().Add(unseen, 0, 20).Add(dropping, 20, 40).Why()["failures"]["range"],
              0.3, 0.05);
}

TEST(Incidents, AreFoundInEveryOrigin) {
  for (const Origin origin : {Origin::kInternal, Origin::kUnknown}) {
    const Workload usual = With(Calls(kPay, 50), [=](Nanos, Request& one) { one.origin = origin; });
    FakeResults results;
    const Json why = results.Add(Calls(kRead, 200), 0, 40)
                         .Add(usual, 0, 25)
                         .Add(Sleeping(usual, 40), 25, 40)
                         .Why();
    ASSERT_EQ(why["state"], "rise");
    EXPECT_EQ(why["origin"], kOriginNames[static_cast<size_t>(origin)]);
    EXPECT_EQ(why["causes"][0]["kind"], "sleep");
  }
}

TEST(Incidents, TrafficThatGetsAnotherOriginHasNotStopped) {
  const Workload usual = Calls(kPay, 50);
  const Workload moved = With(usual, [](Nanos, Request& one) { one.origin = Origin::kUnknown; });
  EXPECT_NE(FakeResults().Add(usual, 0, 40).Add(moved, 40, 70).Why()["state"], "stopped");
  EXPECT_NE(FakeResults().Add(usual, 0, 40).Add(moved, 69, 70).Why()["state"], "stopped")
      << "the join has left most windows for later";
}

TEST(Why, DoesNotKnowWhetherTheFirstLongPollsHang) {
  const auto why = [](Kind kind, double now = 40) {
    return FakeResults()
        .Add(Calls(kRead, 100), 0, now)
        .AddHang("gateway", 60, 20, now, {3, "GET /poll"}, kind)
        .Why();
  };
  EXPECT_EQ(why(Kind::kSleep)["state"], "hang");
  EXPECT_EQ(why(Kind::kSleep, 90)["state"], "hang");
  EXPECT_THAT(why(Kind::kSleep)["verdict"], HasSubstr("may be long polls"));
  EXPECT_THAT(why(Kind::kLock)["verdict"], AllOf(HasSubstr("hung"), Not(HasSubstr("long polls"))));
}

TEST(Why, TellsOfANewStreamThatMayHangOrBeAFeed) {
  const auto why = [](double since) {
    return FakeResults()
        .Add(Calls(kRead, 100), 0, 60)
        .AddHang("gateway", 1, since, 60, {3, "/Rows/Export"}, Kind::kNetwork,
                 {Doubts::Bit(Doubt::kSubscription)})
        .Why();
  };
  EXPECT_EQ(why(55)["state"], "calm");
  EXPECT_THAT(why(55)["verdict"], HasSubstr("/Rows/Export has had only its headers for 5"));
}

TEST(Incidents, SayThatFailuresMayBeUnseenHoweverFewStatusesAre) {
  FakeResults results;
  results.Add(Calls(kRead, 1000), 0, 30).Add(Answering(Calls({}, 1), 10, Status::kUnknown), 0, 30);
  EXPECT_THAT(results.Why()["verdict"], HasSubstr("errors would not show"));
  EXPECT_THAT(AnswerIncidents(results, {"incidents"}, 0).note, HasSubstr("Errors would not show"));
}

TEST(Incidents, UsualSlowRequestsJustBeforeOneDoNotDateIt) {
  const auto slow_every = [](int requests, Nanos ms) {
    return With(Calls(kRead, 30), [=, count = std::make_shared<int>()](Nanos, Request& request) {
      if (++*count % requests == 0)
        Workload::Spend(request, 1, {ms * kMillisecond, Kind::kSleep, 0});
    });
  };
  FakeResults results;
  results.Add(slow_every(50, 100), 0, 20).Add(slow_every(8, 100), 20, 24);
  EXPECT_NEAR(Seconds(results.Add(slow_every(1, 150), 24, 40).Why()["began_ns"]), 24, 1);
}

TEST(Incidents, WorkersThatPollForFewerJobsAreNone) {
  const auto why = [](double jobs) {
    const auto polls = [](double rate) {
      return With(Calls({3, "GET /next"}, rate), [=](Nanos, Request& request) {
        const auto wait = static_cast<Nanos>(8 * kSecond / rate);
        request.nodes.resize(1);
        request.nodes[0].hop.calls.clear();
        request.nodes[0].hop.segments = {{wait, Kind::kWait}};
        request.path = {{request.latency = wait, Kind::kWait}};
      });
    };
    FakeResults results;
    results.Add(polls(100), 0, 30).Add(Calls(kPay, 100), 0, 30);
    return results.Add(polls(20), 30, 60).Add(Calls(kPay, jobs), 30, 60).Why();
  };
  EXPECT_EQ(why(20)["state"], "calm");
  EXPECT_THAT(why(20).dump(), HasSubstr("GET /next only waits longer for work: POST /pay fell"));
  EXPECT_EQ(why(100)["state"], "rise") << "as many jobs come, and are not handed out";
}

TEST(Incidents, AFewHungRequestsAndAnUnrelatedRiseAreTwo) {
  for (const Nanos ms : {4, 300}) {
    FakeResults results;
    results.Add(Calls(kPay, 400), 0, 25).Add(Sleeping(Calls(kPay, 400), ms), 25, 40);
    const std::string told = results.AddHang("gateway", 8, 22, 40, kPay).Why().dump();
    EXPECT_THAT(told, AllOf(HasSubstr("have hung"), HasSubstr("sleeping"))) << ms;
  }
}

// Of so many ledgers, one has `trouble`.
Workload Fleet(int ledgers, const std::function<void(Request&)>& trouble = {}) {
  return {
      .workers = 1000, .ledgers = ledgers, .rate = 3000, .trouble = [=](Nanos, Request& request) {
        const Nanos before = request.latency;
        if (trouble && request.nodes[2].hop.host == "ledger-7") trouble(request);
        request.nodes[1].hop.calls[0].end =
            request.nodes[2].hop.segments[0].duration + request.latency - before;
      }};
}

TEST(Fleet, OneSlowHostIsAnIncidentThoughItMovesNoPercentile) {
  FakeResults results;
  results.Add(Fleet(600), 0, 40)
      .Add(Fleet(600,
                 [](Request& request) {
                   Workload::Spend(request, 2, {40 * kMillisecond, Kind::kDisk, 0});
                 }),
           40, 70);
  for (const Json& why : {results.Why(), results.Why({{"range", "-20s..now"}})}) {
    ASSERT_EQ(why["state"], "rise");
    EXPECT_EQ(why["site"]["host"], "ledger-7");
    EXPECT_THAT(why["verdict"], HasSubstr("on ledger-7 waiting for the disk"));
    EXPECT_NEAR(Seconds(why["began_ns"]), 40, 4);
    EXPECT_EQ(why["ended_ns"], nullptr);
  }
  const std::vector<Json> list = Incidents(results.Add(Fleet(600), 70, 90));
  ASSERT_EQ(list.size(), 1);
  EXPECT_NEAR(Seconds(list[0]["ended_ns"]), 70, 4);
}

// ledger-7 is slower by `ms`. The requests of another host always own the entry's percentile.
Workload SmallFleet(Nanos ms) {
  Workload fleet = Fleet(12, [=](Request& request) {
    Workload::Spend(request, 2, {ms * kMillisecond, Kind::kDisk, 0});
  });
  fleet.rate = 24;
  return With(fleet, [](Nanos, Request& request) {
    if (request.nodes[2].hop.host == "ledger-1")
      Workload::Spend(request, 0, {200 * kMillisecond, Kind::kSleep, 0});
  });
}

TEST(Fleet, ShortIncidentsOfOneHostAreListedHoursLater) {
  FakeResults results;
  results.Add(SmallFleet(0), 0, 600).Add(SmallFleet(60), 600, 630);
  results.Add(SmallFleet(0), 630, 1500).Add(SmallFleet(0), 50'000, 50'060);
  const std::vector<Json> list = Incidents(results);
  ASSERT_EQ(list.size(), 1);
  EXPECT_EQ(list[0]["site"]["host"], "ledger-7");
  EXPECT_NEAR(Seconds(list[0]["began_ns"]), 600, 4);
}

TEST(Fleet, ATinyPercentileIsThatOfTheFastestRequests) {
  FakeResults results;
  results.Add(SmallFleet(0), 0, 300).Add(SmallFleet(60), 300, 330).Add(SmallFleet(0), 330, 400);
  EXPECT_EQ(Incidents(results, {{"percentile", "1e-300"}}).size(),
            Incidents(results, {{"percentile", "1e-9"}}).size());
}

TEST(Fleet, ShortIncidentsThatHarmFewRequestsAreListedHoursLater) {
  FakeResults results;
  results.Add(SmallFleet(0), 0, 602).Add(SmallFleet(60), 602, 610);
  results.Add(SmallFleet(0), 610, 1500).Add(SmallFleet(0), 50'000, 50'060);
  ASSERT_EQ(Incidents(results, {{"range", Between(500, 700)}}).size(), 1);
  EXPECT_EQ(Incidents(results).size(), 1);
}

TEST(Fleet, OneSlowHostStaysAnIncidentAsItAges) {
  for (const double began : {60, 400}) {
    FakeResults results;
    results.Add(SmallFleet(0), 0, began);
    for (double now = began; const double age : {300, 600, 630, 680, 1000}) {
      const Json why =
          results.Add(SmallFleet(60), std::exchange(now, began + age), began + age).Why();
      ASSERT_EQ(why["state"], "rise") << began << " " << age;
      EXPECT_NEAR(Seconds(why["began_ns"]), began, 32) << age;
    }
  }
}

TEST(Fleet, OneHostThatFailsEverythingIsAnIncidentAmongUsualFailures) {
  const auto fails = [](Request& request) {
    for (Node& node : request.nodes) node.hop.status = Status::kFailed;
  };
  const auto usually = [&](Nanos now, Request& request) {
    if (now % 50 == 0) fails(request);
  };
  FakeResults results;
  const Json why = results.Add(With(Fleet(600), usually), 0, 60)
                       .Add(With(Fleet(600, fails), usually), 60, 90)
                       .Why();
  ASSERT_EQ(why["state"], "failures");
  EXPECT_THAT(why["verdict"], ContainsRegex("^100% of requests to ledger on ledger-7 fail"));
  EXPECT_EQ(why["failures"]["host"], "ledger-7");
}

TEST(Fleet, AHostsFailuresAreDatedAndCountedByTheWindow) {
  const auto fails = [](Request& request) { request.nodes[2].hop.status = Status::kFailed; };
  FakeResults results;
  const Json why = results.Add(Fleet(12), 0, 31).Add(Fleet(12, fails), 31, 44).Why();
  EXPECT_THAT(why["verdict"], ContainsRegex("^(99|100)% of requests to ledger on ledger-7 fail"));
  EXPECT_NEAR(Seconds(why["began_ns"]), 31, 0.5);
}

TEST(Fleet, CallsThatBeginToFailAreAnIncidentThoughNoRequestShowsIt) {
  const Workload usual = Answering(Calls({}, 100), 10, Status::kUnknown);
  const Workload dead =
      With(usual, [](Nanos, Request& request) { request.nodes[2].hop.calls[0].answered = false; });
  const Json why = FakeResults().Add(usual, 0, 30).Add(dead, 30, 45).Why();
  EXPECT_THAT(why["verdict"], ContainsRegex("% of calls from ledger .*fail, against none"));
  EXPECT_EQ(why["others"], Json::array());
}

TEST(Filters, ThatNameNothingGetTheNearestNames) {
  FakeResults results;
  results.Add(Calls(kPay, 20), 0, 10).Add(Calls(kRead, 20), 0, 100).AddBatch(50, 0, 0, 5);
  LocalAnswerer answerer(results);
  const auto refused = [&](const char* question, const char* filter, const char* name,
                           const char* nearest) {
    EXPECT_THAT(
        [&] { answerer.Ask({question, {{filter, name}}}); },
        ThrowsMessage<NotFound>(AllOf(HasSubstr(name), HasSubstr(std::string(": ") + nearest))))
        << question;
  };
  for (const char* question : {"why", "incidents", "requests", "windows", "heatmap", "blame"}) {
    refused(question, "entry", "Gateway", "gateway");
    refused(question, "endpoint", "/pay", "POST /pay");
    EXPECT_NO_THROW(answerer.Ask({question, {{"entry", "batch"}}})) << "it is only idle";
  }
  for (const char* question : {"why", "requests"}) {
    refused(question, "tier", "legder", "ledger");
    refused(question, "host", "ledger1", "ledger-");
    EXPECT_NO_THROW(answerer.Ask({question, {{"host", "ledger-1"}}}));
  }
}

// Two endpoints get slow for unlike reasons, at times that overlap or follow each other.
TEST(Incidents, EachThatIsListedOpensAsItself) {
  std::mt19937 random(1);
  size_t opened = 0;
  for (int round = 0; round < 8; ++round) {
    const double first = 40.0 + random() % 10;
    const double second = first + 12 + random() % 40;
    FakeResults results;
    results.extent.live = round % 2 == 0;
    results.Add(Calls(kRead, 60), 0, first).Add(Sleeping(Calls(kRead, 60), 400), first, first + 30);
    results.Add(Calls(kRead, 60), first + 30, 130).Add(Calls(kPay, 60), 0, second);
    results.Add(Calls(kPay, 60, 120 * kMillisecond), second, second + 12);
    results.Add(Calls(kPay, 60), second + 12, 130);
    LocalAnswerer answerer(results, {}, 1, [&] { return StartOf(results.extent.windows.end); });
    ForEachLine(answerer, {"incidents"}, [&](std::string_view line) {
      const Json row = Json::parse(line);
      const Json why = results.Why({{"incident", row["incident"]}});
      ++opened;
      for (const char* key : {"endpoint", "began_ns", "ended_ns", "state"})
        EXPECT_EQ(why[key], row[key]) << row["verdict"] << why["verdict"];
      EXPECT_EQ(why["range"]["from_ns"], row["from_ns"]);
      EXPECT_EQ(why["range"]["to_ns"], row["to_ns"]);
    });
  }
  EXPECT_GE(opened, 16);
}

}  // namespace
}  // namespace stitch
