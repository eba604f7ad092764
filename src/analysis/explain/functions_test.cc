#include "analysis/explain/why_test.h"

namespace stitch {
namespace {

using testing::Why;
using testing::Workload;

// Every request renders, and one in fifty also rebuilds an index.
auto Computes(Nanos render, Nanos rebuild) {
  return [=](Nanos now, Request& request) {
    Workload::SpendIn(request, 1, "parse\nserve\n", 2 * kMillisecond);
    Workload::SpendIn(request, 1, "render\nserve\n", render * kMillisecond);
    if (rebuild > 0 && now % 50 == 0)
      Workload::SpendIn(request, 1, "rebuild\nserve\n", rebuild * kMillisecond);
  };
}

TEST(Functions, NamesTheOneThatRoseInTheSlowRequests) {
  const Why why({.workers = 64, .trouble = Computes(1, 0)},
                {.workers = 64, .trouble = Computes(7, 50)});
  EXPECT_EQ(why.Causes().at(0).where.function, "rebuild");
}

TEST(Functions, NamesTheInnermostCallerOfNewWorkThatIsSpreadThin) {
  const auto commits = [](Nanos now, Request& request) {
    constexpr std::array kSteps = {"a\ncommit\nload\nserve\n", "b\ncommit\nload\nserve\n",
                                   "c\ncommit\nload\nserve\n", "d\ncommit\nload\nserve\n",
                                   "e\ncommit\nload\nserve\n", "f\ncommit\nload\nserve\n"};
    Computes(1, 0)(now, request);
    for (const char* stack : kSteps) Workload::SpendIn(request, 1, stack, 5 * kMillisecond);
    Workload::SpendIn(request, 1, "read\nload\nserve\n", 6 * kMillisecond);
  };
  const Why why({.workers = 64, .trouble = Computes(1, 0)}, {.workers = 64, .trouble = commits}, 2);
  EXPECT_EQ(why.Causes().at(0).where.function, "commit");
}

TEST(Functions, NamesTheLibraryCallThatHasTheNewTime) {
  const auto signs = [](std::string_view stack) {
    return
        [=](Nanos, Request& request) { Workload::SpendIn(request, 1, stack, 20 * kMillisecond); };
  };
  for (const auto& [stack, entry] : {std::pair("~[libcrypto]\n~Key.load\nsign\n", "Key.load"),
                                     {"~[libcrypto]\nsign\n", ""},
                                     {"~futex_wait\n~pthread_cond_wait\nsign\n", ""}}) {
    const Why why({.workers = 64}, {.workers = 64, .trouble = signs(stack)}, 2);
    EXPECT_EQ(why.Causes().at(0).where.function, "sign");
    EXPECT_EQ(why.Causes().at(0).where.entry, entry);
  }
}

TEST(Functions, NamesThatOfANewEndpoint) {
  const auto serves = [](bool exports) {
    return [=](Nanos now, Request& request) {
      const bool dear = exports && now % 20 == 0;
      request.nodes[0].hop.route = dear ? Route{2, "GET /export"} : Route{1, "GET /"};
      if (dear) Workload::SpendIn(request, 1, "export\n", 50 * kMillisecond);
    };
  };
  const Why why({.workers = 64, .trouble = serves(false)}, {.workers = 64, .trouble = serves(true)},
                2);
  EXPECT_EQ(why.Causes().at(0).where.function, "export");
}

TEST(Functions, NamesWhereThreadsAwaitAPlaceInAPool) {
  const auto borrows = [](Nanos, Request& request) {
    request.nodes[1].hop.stacks = {"~[libc]\n~Pool.borrow\ninvoice\n"};
    Workload::Spend(request, 1,
                    {.duration = 20 * kMillisecond,
                     .kind = Kind::kQueue,
                     .actor = 0,
                     .reason = Reason::kFullPool,
                     .stack = 0});
  };
  const Why why({.workers = 64}, {.workers = 64, .trouble = borrows}, 2);
  EXPECT_EQ(why.Causes().at(0).where.entry, "Pool.borrow");
}

TEST(Functions, GivesEachOfTwoItsOwnShare) {
  for (const Nanos render : {30, 50}) {
    const Why why({.workers = 128, .trouble = Computes(1, 0)},
                  {.workers = 128, .trouble = Computes(1 + render, 60)});
    const std::vector<Cause> causes = why.Causes();
    EXPECT_EQ(causes.at(0).where.function, "rebuild");
    EXPECT_NEAR(causes.at(0).share, 60.0 / (60 + render), 0.03);
    EXPECT_EQ(causes.at(1).where.function, "render");
  }
}

TEST(Functions, NamesNoneThatTheSlowestRequestsAlwaysRan) {
  const Why why({.workers = 64, .trouble = Computes(1, 50)},
                {.workers = 64, .trouble = Computes(21, 50)});
  EXPECT_EQ(why.Causes().at(0).where.function, "render");
}

TEST(Functions, NamesNoneThatAFewSlowRequestsWereSampledInByChance) {
  const auto computes = [](bool stalls) {
    return [=](Nanos now, Request& request) {
      // There is as much parsing as ever.
      const Nanos parsed = !stalls ? 2000 : now % 50 == 0 ? 21'600 : 1600;
      Workload::SpendIn(request, 1, "parse\nserve\n", parsed * kMicrosecond);
      Workload::SpendIn(request, 1, "render\nserve\n", 2 * kMillisecond);
    };
  };
  const Why why({.workers = 64, .trouble = computes(false)},
                {.workers = 64, .trouble = computes(true)});
  EXPECT_EQ(why.Causes().at(0).where.function, "");
}

TEST(Functions, NamesNoneThatRanUnderAnotherLock) {
  for (const std::string_view other_holder : {"compactor", "flusher"}) {
    const auto trouble = [&](Nanos now, Request& request) {
      Hop& hop = request.nodes[2].hop;
      hop.locks.push_back({0xb0});
      hop.actors.push_back({other_holder, 8, 10});
      hop.stacks = {"compact\nmain\n", "flush\nmain\n"};
      const auto wait = [&](Nanos ms, uint32_t lock) {
        Workload::Spend(request, 2,
                        {.duration = ms * kMillisecond,
                         .kind = Kind::kLock,
                         .actor = 0,
                         .lock = lock,
                         .holder = 1 + lock,
                         .doing = Kind::kSleep,
                         .holder_stack = lock});
      };
      if (now % 50 == 0) wait(50, 0);
      wait(30, 1);
    };
    const Why why({.ledgers = 1}, {.workers = 128, .ledgers = 1, .trouble = trouble});
    EXPECT_EQ(why.Causes().at(0).holder_where.function, "compact");
    EXPECT_EQ(why.Causes().at(1).holder_where.function, "flush");
  }
}

TEST(Functions, NamesNoneOfAShortStallForALongWait) {
  const auto trouble = [](Nanos, Request& request) {
    request.nodes[2].hop.stacks = {"accept\nmain\n"};
    Workload::Spend(request, 2, {100 * kMillisecond, Kind::kWait, 0});
    Workload::Spend(request, 2,
                    {.duration = kMillisecond, .kind = Kind::kWait, .actor = 0, .stack = 0});
  };
  const Why why({}, {.workers = 256, .trouble = trouble});
  EXPECT_EQ(why.Causes().at(0).owner.kind, Kind::kWait);
  EXPECT_EQ(why.Causes().at(0).where.function, "");
}

TEST(Functions, AreNotHiddenByARestThatWasHardlySampled) {
  const auto computes = [](Nanos hashing, Nanos rest) {
    return [=](Nanos now, Request& request) {
      Workload::SpendIn(request, 1, "hash\nserve\n", hashing);
      Workload::SpendIn(request, 1, "poll\nserve\n", now % 1000 == 0 ? rest : 256);
    };
  };
  const Why why({.workers = 64, .trouble = computes(2 * kMillisecond, 256)},
                {.workers = 64, .trouble = computes(30 * kMillisecond, 50 * kMillisecond)});
  EXPECT_EQ(why.Causes().at(0).where.function, "hash");
}

}  // namespace
}  // namespace stitch
