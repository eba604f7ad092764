#include <gmock/gmock.h>

#include "analysis/explain/estate_test.h"
#include "analysis/explain/failure_codec.h"

namespace stitch::testing {
namespace {

Culprit OnlyCulprit(const Estate& estate, Fate fate = Fate::kError, std::string_view at = {}) {
  const Failures failures = DescribeFailures(estate.Read(true), estate.Read(false), fate, at);
  EXPECT_EQ(failures.culprits.size(), 1);
  return failures.culprits.at(0);
}

void Refuse(Call& call) {
  call.answered = false;
  call.outcome = Outcome::kRefused;
}

TEST(Culprit, IsADeadCalleeThatOnlyTheBaselineKnows) {
  const Estate estate([](Draft& request, int, bool incident) {
    if (!incident) return void(request.CallHost(0, "fraud-1", 20));
    Refuse(request.CallPeer(0, 20));
    Draft::Answer(request.hop(0), 500);
  });
  const Culprit culprit = OnlyCulprit(estate);
  EXPECT_EQ(culprit.host, "fraud-1");
  EXPECT_EQ(culprit.peer, "10.0.0.20:80");
  EXPECT_EQ(culprit.outcome, Outcome::kRefused);
  EXPECT_EQ(culprit.last_answer, Estate::Windows(false).end - 1);
  EXPECT_TRUE(culprit.example);
}

TEST(Culprit, ThatStillAnswersSomeHasNoLastAnswer) {
  const Estate estate([](Draft& request, int number, bool incident) {
    if (!incident || number % 2 == 0) return void(request.CallHost(0, "fraud-1", 20));
    Refuse(request.CallPeer(0, 20));
    Draft::Answer(request.hop(0), 500);
  });
  EXPECT_EQ(OnlyCulprit(estate).tier, "fraud");
  EXPECT_FALSE(OnlyCulprit(estate).last_answer);
}

TEST(Culprit, IsTheUntracedPeerWhoseErrorsMatter) {
  const Estate estate([](Draft& request, int number, bool incident) {
    const uint32_t payments = request.CallHost(0, "payments-1", 40);
    if (incident) Draft::Answer(request.CallPeer(payments, 98), 500);
    Call& call = request.CallPeer(payments, 99);
    if (!incident || number % 10 >= 3) return;
    Draft::Answer(call, 503);
    Draft::Answer(request.hop(payments), 502);
    Draft::Answer(request.hop(0), 500);
  });
  const Culprit culprit = OnlyCulprit(estate);
  EXPECT_EQ(culprit.tier, "");
  EXPECT_EQ(culprit.peer, "10.0.0.99:80");
  EXPECT_EQ(culprit.caller, "payments");
  EXPECT_EQ(culprit.code, 503);
}

TEST(Culprit, MayOnlyRefuse) {
  for (const Code passed_on : {429, 500}) {
    const Estate estate([&](Draft& request, int, bool incident) {
      const uint32_t rates = request.CallHost(0, "rates-1", 40);
      if (!incident) return;
      Draft::Answer(request.hop(rates), 429);
      Draft::Answer(request.hop(0), passed_on);
    });
    const Culprit culprit = OnlyCulprit(estate, passed_on == 429 ? Fate::kRefused : Fate::kError);
    EXPECT_EQ(culprit.host, "rates-1");
    EXPECT_EQ(culprit.code, 429);
  }
}

TEST(Culprit, IsFoundBelowAnEntryWhoseStatusesAreHidden) {
  const Estate estate([](Draft& request, int, bool incident) {
    request.hop(0).status = Status::kUnknown;
    const uint32_t app = request.CallHost(0, "app-1", 1);
    const uint32_t db = request.CallHost(app, "db-1", 2);
    if (!incident) return;
    for (const uint32_t node : {app, db}) Draft::Answer(request.hop(node), 500);
  });
  EXPECT_EQ(OnlyCulprit(estate, Fate::kError, "app").tier, "db");
  EXPECT_EQ(OnlyCulprit(estate, Fate::kError, std::string("web") + kRouteEnd).tier, "db");
}

TEST(Culprit, HasItsShareOfRequestsHoweverOftenEachIsTried) {
  for (const int tries : {1, 3, 8}) {
    const Estate estate([&](Draft& request, int number, bool incident) {
      const uint32_t ledger = request.CallHost(0, "ledger-1", 1);
      if (incident && number % 10 < 5) Draft::Answer(request.hop(0), 500);
      if (incident && number % 10 < 3) return Draft::Answer(request.hop(ledger), 500);
      if (!incident || number % 10 >= 5) return void(request.CallHost(0, "mail-1", 2));
      for (int each = 0; each < tries; ++each)
        Draft::Answer(request.hop(request.CallHost(0, each % 2 ? "mail-1" : "mail-2", 2)), 503);
    });
    const Failures failures = DescribeFailures(estate.Read(true), estate.Read(false));
    ASSERT_EQ(failures.culprits.size(), 2);
    EXPECT_EQ(failures.culprits[0].tier, "ledger");
    EXPECT_NEAR(failures.culprits[0].share, 0.6, 0.01);
  }
}

// Each try fails with that chance. Returns whether one succeeded.
bool Retry(Draft& request, std::string_view host, int tries, int percent) {
  for (int each = 0; each < tries; ++each) {
    const uint32_t callee = request.CallHost(0, host, 1, request.hop(0).end);
    request.hop(0).end += Ms(1);
    if (std::cmp_greater_equal(Mix(request.start, callee) % 100, percent)) return true;
    Draft::Answer(request.hop(callee), 503);
  }
  return false;
}

TEST(Culprit, IsNoCalleeWhoseErrorsItsCallerGetsOver) {
  for (const int callees : {1, 2}) {
    for (const int tries : {1, 3, 12}) {
      for (const int percent : {60, 90, 97, 99, 100}) {
        SCOPED_TRACE(::testing::Message() << callees << " x" << tries << ", " << percent << "%");
        const Estate estate([&](Draft& request, int number, bool incident) {
          Retry(request, "ads-1", tries, incident ? percent : 0);
          if (callees > 1) Retry(request, "tips-1", tries, incident ? percent : 0);
          if (incident && number % 5 == 0) Draft::Answer(request.hop(0), 500);
        });
        EXPECT_EQ(OnlyCulprit(estate).tier, "web");
      }
    }
  }
}

TEST(Culprit, IsACalleeThatOutlastsTheRetries) {
  for (const int percent : {60, 80, 90}) {
    const Estate estate([&](Draft& request, int, bool incident) {
      Retry(request, "ads-1", 1, incident ? percent : 0);
      for (int item = 0; item < 3; ++item) {
        if (!Retry(request, "stock-1", 8, incident ? percent : 0))
          Draft::Answer(request.hop(0), 500);
      }
    });
    SCOPED_TRACE(percent);
    EXPECT_EQ(OnlyCulprit(estate).tier, "stock");
  }
}

TEST(Culprit, IsNoRetriedCalleeThatFailingHopsOnlyCallMoreOften) {
  for (const bool as_ever : {false, true}) {
    for (const int percent : {10, 20, 40}) {
      SCOPED_TRACE(::testing::Message() << as_ever << ", " << percent << "%");
      const Estate estate([&](Draft& request, int number, bool incident) {
        const bool large = number % 5 == 0;
        for (int item = 0; item < (large ? 8 : 1); ++item)
          Retry(request, "cache-1", 20, incident || as_ever ? percent : 0);
        if (incident && large) Draft::Answer(request.hop(0), 500);
      });
      EXPECT_EQ(OnlyCulprit(estate).tier, "web");
    }
  }
}

TEST(Culprit, IsNoRetriedCalleeThoughEveryFailingHopMeetsItsNewErrors) {
  const Estate estate([](Draft& request, int number, bool incident) {
    const bool large = number % 5 == 0;
    for (int item = 0; item < (large ? 20 : 1); ++item)
      Retry(request, "cache-1", 20, incident ? 40 : 0);
    if (incident && large) Draft::Answer(request.hop(0), 500);
  });
  EXPECT_EQ(DescribeFailures(estate.Read(true), estate.Read(false)).tier, "web");
}

TEST(Culprit, IsACalleeThatOutlastsTheRetriesOfLargeRequests) {
  for (const int usual : {0, 20}) {
    const Estate estate([&](Draft& request, int number, bool incident) {
      for (int item = 0; item < (number % 5 == 0 ? 20 : 1); ++item) {
        if (!Retry(request, "stock-1", 3, incident ? 30 : usual))
          Draft::Answer(request.hop(0), 500);
      }
    });
    EXPECT_EQ(OnlyCulprit(estate).tier, "stock") << usual;
  }
}

TEST(Culprit, IsNoCalleeThatIsOnlyTriedAgainWithIt) {
  for (const bool as_ever : {false, true}) {
    const Estate estate([&](Draft& request, int, bool incident) {
      for (int attempt = 0; attempt < 3; ++attempt) {
        Retry(request, "cache-1", 1, incident || as_ever ? 40 : 0);
        if (Retry(request, "db-1", 1, incident ? 60 : 0)) return;
      }
      Draft::Answer(request.hop(0), 500);
    });
    EXPECT_EQ(OnlyCulprit(estate).tier, "db") << as_ever;
  }
}

TEST(Culprit, IsTheFallbackOfACacheThatFailsAsOftenAsEver) {
  for (const int percent : {10, 30}) {
    const Estate estate([&](Draft& request, int, bool incident) {
      if (!Retry(request, "cache-1", 1, percent) && !Retry(request, "db-1", 1, incident ? 100 : 0))
        Draft::Answer(request.hop(0), 500);
    });
    EXPECT_EQ(OnlyCulprit(estate).tier, "db") << percent;
  }
}

TEST(Culprit, IsAFlakyCalleeWhoseErrorsNowComeInBursts) {
  for (const int items : {1, 4}) {
    const Estate estate([&](Draft& request, int number, bool incident) {
      const int percent = incident ? (number % 50 < 3 ? 100 : 0) : 20;
      for (int item = 0; item < items; ++item) {
        if (!Retry(request, "store-1", 3, percent)) return Draft::Answer(request.hop(0), 500);
      }
    });
    EXPECT_EQ(OnlyCulprit(estate).tier, "store") << items;
  }
}

TEST(Culprit, IsAFlakyCalleeWhoseErrorsNowLeaveNoTimeToRetry) {
  for (const int most_items : {1, 8}) {
    const Estate estate([&](Draft& request, int number, bool incident) {
      for (int item = 0; item < (number % 4 == 0 ? most_items : 1); ++item) {
        if (Retry(request, "store-1", incident ? 1 : 3, 20)) continue;
        if (incident) request.nodes.back().hop.end = request.hop(0).calls.back().end = Ms(150);
        Draft::Answer(request.hop(0), 500);
      }
    });
    EXPECT_EQ(OnlyCulprit(estate).tier, "store") << most_items;
  }
}

// The callee takes `needs`, and its caller waits for at most `limit`.
bool CallWithin(Draft& request, std::string_view host, Nanos needs, Nanos limit) {
  request.CallHost(0, host, 3, 0, std::min(needs, limit));
  Call& call = request.hop(0).calls.back();
  call.answered = needs <= limit;
  call.outcome = call.answered ? Outcome::kReplied : Outcome::kClientLeft;
  return call.answered;
}

TEST(Culprit, IsNoSiblingThatWasCancelled) {
  for (const int siblings : {1, 4, 20}) {
    const Estate estate([&](Draft& request, int number, bool incident) {
      const bool fails = incident && number % 4 != 0;
      const uint32_t price = request.CallHost(0, "price-1", 1, 0, Ms(8));
      for (int each = 0; each < siblings; ++each)
        CallWithin(request, "stock-1", Ms(30), fails ? Ms(8) : Ms(1000));
      if (!fails) return;
      for (const uint32_t node : {0U, price}) Draft::Answer(request.hop(node), 503);
    });
    EXPECT_EQ(OnlyCulprit(estate).tier, "price");
  }
}

TEST(Culprit, OfTimeOutsIsTheCalleeOnlyIfItGotSlower) {
  for (const bool slower : {false, true}) {
    const Estate estate([&](Draft& request, int number, bool incident) {
      const Nanos needs = number % 3 != 0 ? Ms(20) : incident && slower ? Ms(400) : Ms(60);
      if (!CallWithin(request, "store-1", needs, incident && !slower ? Ms(40) : Ms(200)))
        Draft::Answer(request.hop(0), 504);
    });
    EXPECT_EQ(OnlyCulprit(estate).tier, slower ? "store" : "web");
  }
}

TEST(Culprit, OfTimeOutsIsNoCalleeThatIsOnlyALittleSlower) {
  const Estate estate([](Draft& request, int number, bool incident) {
    const bool stalls = incident && number % 12 == 0;
    const Nanos query = incident ? Ms(70) : Ms(2);
    CallWithin(request, "mid-1", stalls ? Ms(400) : query, Ms(250));
    request.Spend(1, {stalls ? Ms(250) : query, Kind::kSleep});
    if (stalls) return Draft::Answer(request.hop(0), 504);
    request.CallHost(1, "db-1", 4, 0, query);
  });
  EXPECT_EQ(OnlyCulprit(estate).tier, "mid");
}

TEST(Culprit, OfTimeOutsIsNotExcusedByAUsualNotFound) {
  const Estate estate([](Draft& request, int number, bool incident) {
    request.CallHost(0, "coupons-1", 1, 0, Ms(60));
    Draft::Answer(request.hop(0).calls.back(), 404);
    if (!CallWithin(request, "db-1", incident && number % 3 == 0 ? Ms(400) : Ms(5), Ms(100)))
      Draft::Answer(request.hop(0), 504);
  });
  EXPECT_EQ(OnlyCulprit(estate).tier, "db");
}

TEST(Culprit, MayBeANewCalleeThatRefuses) {
  const Estate estate([](Draft& request, int number, bool incident) {
    if (!incident || number % 3 != 0) return;
    const uint32_t fraud = request.CallHost(0, "fraud-1", 1);
    Draft::Answer(request.hop(fraud), 403);
    Draft::Answer(request.hop(0), 500);
  });
  EXPECT_EQ(OnlyCulprit(estate).tier, "fraud");
}

TEST(Culprit, IsNotWhomFailuresAreReportedTo) {
  const Estate estate([](Draft& request, int number, bool incident) {
    if (number % (incident ? 3 : 200) != 0) return;
    Draft::Answer(request.hop(0), 500);
    const uint32_t tracker = request.CallHost(0, "tracker-1", 1);
    if (incident) Draft::Answer(request.hop(tracker), 429);
  });
  EXPECT_EQ(OnlyCulprit(estate).tier, "web");
}

TEST(Culprit, IsNoTrackerThatHasNeverAnswered) {
  const Estate estate([](Draft& request, int, bool incident) {
    if (!incident) return;
    Draft::Answer(request.hop(0), 500);
    Draft::Answer(request.hop(request.CallHost(0, "tracker-1", 1)), 429);
  });
  EXPECT_EQ(OnlyCulprit(estate).tier, "web");
}

TEST(Culprit, IsNoTrackerThatRefusesAKeyOrASize) {
  for (const Code code : {401, 413}) {
    const Estate estate([&](Draft& request, int, bool incident) {
      if (!incident) return;
      Draft::Answer(request.hop(0), 500);
      Draft::Answer(request.hop(request.CallHost(0, "tracker-1", 1)), code);
    });
    EXPECT_EQ(OnlyCulprit(estate).tier, "web");
  }
}

TEST(Culprit, KeepsItsBlameThoughItsOtherCallsAreCancelled) {
  const Estate estate([&](Draft& request, int, bool incident) {
    for (int each = 0; each < 3; ++each)
      CallWithin(request, "stock-1", Ms(30), Ms(incident ? 8 : 1000));
    const uint32_t last = request.CallHost(0, "stock-1", 3, 0, Ms(8));
    if (!incident) return;
    Draft::Answer(request.hop(0).calls.back(), 503);
    for (const uint32_t node : {0U, last}) Draft::Answer(request.hop(node), 503);
  });
  EXPECT_EQ(OnlyCulprit(estate).tier, "stock");
}

TEST(Culprit, MayAnswerNotFoundIfThatIsNew) {
  for (const bool usual : {false, true}) {
    const Estate estate([&](Draft& request, int, bool incident) {
      const uint32_t catalog = request.CallHost(0, "catalog-1", 1);
      if (incident || usual) Draft::Answer(request.hop(catalog), 404);
      if (incident) Draft::Answer(request.hop(0), 500);
    });
    EXPECT_EQ(OnlyCulprit(estate).tier, usual ? "web" : "catalog");
  }
}

TEST(Failures, HaveTheCodeThatIsNew) {
  const Estate estate([](Draft& request, int number, bool incident) {
    if (incident && number % 2 == 1) Draft::Answer(request.hop(0), 401);
    if (number % 100 == 0) Draft::Answer(request.hop(0), 429);
  });
  EXPECT_EQ(DescribeFailures(estate.Read(true), estate.Read(false), Fate::kRefused).code, 401);
}

TEST(Culprit, IsNoCacheThatMissesAsOftenAsEver) {
  const Estate estate([](Draft& request, int number, bool incident) {
    const uint32_t cache = request.CallHost(0, "cache-1", 1);
    if (number % 10 >= 3) return;
    Draft::Answer(request.hop(cache), 404);
    const uint32_t db = request.CallHost(0, "db-1", 2);
    if (!incident) return;
    for (const uint32_t node : {0U, db}) Draft::Answer(request.hop(node), 500);
  });
  EXPECT_EQ(OnlyCulprit(estate).tier, "db");
}

TEST(Culprit, MayAnswerAnyNumberOfCallsBeforeTheOneThatFails) {
  const Estate estate([](Draft& request, int, bool incident) {
    for (int each = 0; each < (incident ? 40 : 5); ++each) request.CallHost(0, "db-1", 2);
    const uint32_t commit = request.CallHost(0, "db-1", 2);
    if (!incident) return;
    for (const uint32_t node : {0U, commit}) Draft::Answer(request.hop(node), 500);
  });
  EXPECT_EQ(OnlyCulprit(estate).tier, "db");
}

TEST(Culprit, OfTimeOutsIsJudgedByTheSameOperation) {
  const Estate estate([](Draft& request, int, bool incident) {
    CallWithin(request, "db-1", Ms(150), Ms(1000));
    request.nodes.back().hop.route = {1, "GET /report"};
    if (!CallWithin(request, "db-1", Ms(incident ? 2000 : 2), Ms(100)))
      Draft::Answer(request.hop(0), 504);
    request.nodes.back().hop.route = {2, "GET /lookup"};
  });
  EXPECT_EQ(OnlyCulprit(estate).tier, "db");
}

TEST(Culprit, IsACalleeThatBreaksOffItsReplyOrResetsItsStream) {
  for (const Status seen : {Status::kOk, Status::kUnknown}) {
    const Estate estate([&](Draft& request, int, bool incident) {
      Call& call = request.CallPeer(0, 20);
      call.status = incident ? seen : Status::kOk;
      if (!incident) return;
      call.outcome = Outcome::kServerClosed;
      Draft::Answer(request.hop(0), 502);
    });
    const Culprit culprit = OnlyCulprit(estate);
    EXPECT_EQ(culprit.peer, "10.0.0.20:80");
    EXPECT_EQ(culprit.outcome, Outcome::kServerClosed);
  }
}

TEST(FailureTable, HasNoSiblingThatWasCancelledForANotFound) {
  const Estate estate([](Draft& request, int, bool) {
    Draft::Answer(request.hop(request.CallHost(0, "catalog-1", 1, 0, Ms(8))), 404);
    Draft::Answer(request.hop(0).calls[0], 404);
    CallWithin(request, "stock-1", Ms(30), Ms(8));
    Draft::Answer(request.hop(0), 500);
  });
  std::set<std::string_view> tiers;
  ForEachOrigin(estate.Read(true).profile.Of("").failures,
                [&](const FailureOrigin& origin, uint64_t) { tiers.insert(origin.tier); });
  EXPECT_THAT(tiers, ::testing::ElementsAre("catalog"));
}

TEST(Culprit, IsNoSiblingThatWasCancelledForABrokenReply) {
  const Estate estate([](Draft& request, int number, bool incident) {
    const bool fails = incident && number % 4 != 0;
    Call& price = request.CallPeer(0, 20, 0, Ms(8));
    price.status = Status::kOk;
    if (fails) price.outcome = Outcome::kServerClosed;
    CallWithin(request, "stock-1", Ms(fails ? 30 : 5), fails ? Ms(8) : Ms(1000));
    if (fails) Draft::Answer(request.hop(0), 502);
  });
  EXPECT_EQ(OnlyCulprit(estate).peer, "10.0.0.20:80");
}

void LeaveUnread(Call& call) {
  call.answered = false;
  call.outcome = Outcome::kLeftUnread;
}

TEST(Culprit, IsACalleeWhoseErrorPageGoesUnread) {
  for (const Outcome outcome : {Outcome::kLeftUnread, Outcome::kClientLeft}) {
    for (const Code code : {429, 503}) {
      const Estate estate([&](Draft& request, int, bool incident) {
        const uint32_t stock = request.CallHost(0, "stock-1", 20);
        if (!incident) return;
        Call& call = request.hop(0).calls[0];
        std::tie(call.answered, call.outcome) = std::pair(false, outcome);
        Draft::Answer(call, code);
        Draft::Answer(request.hop(stock), code);
        Draft::Answer(request.hop(0), 500);
      });
      const Culprit culprit = OnlyCulprit(estate);
      EXPECT_EQ(culprit.tier, "stock");
      EXPECT_EQ(culprit.code, code);
    }
  }
}

TEST(Culprit, IsAProxyThatRejectsASoundReply) {
  const Estate estate([](Draft& request, int, bool incident) {
    request.CallHost(0, "app-1", 20, 0, Ms(incident ? 3 : 1));
    if (!incident) return;
    LeaveUnread(request.hop(0).calls[0]);
    Draft::Answer(request.hop(0), 502);
  });
  const Culprit culprit = OnlyCulprit(estate);
  EXPECT_EQ(culprit.tier, "web");
  EXPECT_EQ(culprit.code, 502);
}

// web passes on php's 500, which is not seen as php's.
Estate BehindPhp(bool redis_fails) {
  return Estate([=](Draft& request, int number, bool incident) {
    const uint32_t php = request.CallHost(0, "php-1", 20);
    request.hop(php).status = Status::kUnknown;
    const uint32_t redis = request.CallHost(php, "redis-1", 30);
    Draft::Answer(request.CallPeer(php, 99), 500);
    if (!incident || number % 2 == 0) return;
    if (redis_fails) Draft::Answer(request.hop(redis), 503);
    Draft::Answer(request.hop(0), 500);
  });
}

TEST(Culprit, IsFoundBeyondATierWhoseStatusesAreNotSeen) {
  const Estate estate = BehindPhp(true);
  const Culprit culprit = OnlyCulprit(estate);
  EXPECT_EQ(culprit.tier, "redis");
  EXPECT_EQ(culprit.rival.name, "");
}

TEST(Culprit, MayPassOnTheErrorsOfSuchATier) {
  const Estate estate = BehindPhp(false);
  const Culprit culprit = OnlyCulprit(estate);
  EXPECT_EQ(culprit.tier, "web");
  EXPECT_EQ(culprit.rival.name, "php");
}

TEST(Culprit, IsBehindTheBackEndThatWorksAndNotTheOneThatIsAlwaysPassedOver) {
  for (const Code code : {500, 503}) {
    const Estate estate([&](Draft& request, int number, bool incident) {
      if (number % 2 == 0) Draft::Answer(request.hop(request.CallHost(0, "app-1", 1)), 503);
      const uint32_t app = request.CallHost(0, "app-2", 2);
      const uint32_t db = request.CallHost(app, "db-1", 3);
      if (!incident || number % 5 >= 2) return;
      for (const uint32_t node : {0U, app, db}) Draft::Answer(request.hop(node), code);
      if (number % 2 == 1) Draft::Answer(request.hop(request.CallHost(0, "app-1", 1)), 503);
    });
    EXPECT_EQ(OnlyCulprit(estate).host, "db-1") << code;
  }
}

TEST(Culprit, HasItsCallerForARivalIfThatGoesOnAndNeverSucceeds) {
  for (const bool goes_on : {false, true}) {
    const Estate estate([&](Draft& request, int, bool incident) {
      request.hop(0).end = Ms(5);
      const uint32_t ads = request.CallHost(0, "ads-1", 1);
      if (!incident || goes_on) request.CallHost(0, "db-1", 2, Ms(2));
      if (!incident) return;
      for (const uint32_t node : {0U, ads}) Draft::Answer(request.hop(node), 500);
    });
    EXPECT_EQ(OnlyCulprit(estate).tier, "ads");
    EXPECT_EQ(OnlyCulprit(estate).rival.name, goes_on ? "web" : "");
  }
}

TEST(Culprit, HasItsCallerForARivalIfThatCallIsItsLastAndNoneSucceeds) {
  for (const int one_in : {1, 2}) {
    const Estate estate([&](Draft& request, int number, bool incident) {
      request.hop(0).end = Ms(5);
      request.CallHost(0, "db-1", 2);
      const uint32_t ads = request.CallHost(0, "ads-1", 1, Ms(2));
      if (!incident || number % one_in != 0) return;
      for (const uint32_t node : {0U, ads}) Draft::Answer(request.hop(node), 500);
    });
    EXPECT_EQ(OnlyCulprit(estate).tier, "ads");
    EXPECT_EQ(OnlyCulprit(estate).rival.name, one_in == 1 ? "web" : "");
  }
}

TEST(Culprit, IsACalleeThatAnswersOnlyOneOfTwoLikeCallsSideBySide) {
  const Estate estate([](Draft& request, int number, bool incident) {
    request.hop(0).end = Ms(5);
    const uint32_t first = request.CallHost(0, "stock-1", 1);
    const uint32_t retried = request.CallHost(0, "stock-1", 1);
    if (!incident) return;
    if (number % 2 == 0) {
      Draft::Answer(request.hop(retried), 500);
      request.CallHost(0, "stock-1", 1, Ms(2));
    }
    if (number % 5 != 0) return;
    for (const uint32_t node : {0U, first}) Draft::Answer(request.hop(node), 500);
  });
  EXPECT_EQ(OnlyCulprit(estate).tier, "stock");
}

TEST(Culprit, TellsWhatItsFailingHopsRanOutOf) {
  const Estate estate([](Draft& request, int, bool incident) {
    const uint32_t db = request.CallHost(0, "db-1", 1);
    if (!incident) return;
    request.Spend(db, {.duration = 1, .kind = Kind::kCpu, .reason = Reason::kDiskFull});
    for (const uint32_t node : {0U, db}) Draft::Answer(request.hop(node), 500);
  });
  EXPECT_EQ(OnlyCulprit(estate).shortage, Reason::kDiskFull);
}

TEST(Culprit, TellsOfTheServerThatItLostThoughItTriesThatOnlyLate) {
  const Estate estate([](Draft& request, int number, bool incident) {
    if (!incident) return;
    Draft::Answer(request.hop(0), 500);
    if (number < 700) return;
    request.hop(0).leads = {{.peer = AddressOf(7)}};
    request.Spend(0,
                  {.duration = 1, .kind = Kind::kExternal, .reason = Reason::kRefused, .lead = 0});
  });
  EXPECT_EQ(OnlyCulprit(estate).lost_peer, "10.0.0.7:80");
}

TEST(Culprit, OfTwoCalleesThatFailSideBySideIsTheOneThatFailedForGoodFirst) {
  for (const bool retried : {false, true}) {
    const Estate estate([&](Draft& request, int, bool incident) {
      request.hop(0).end = Ms(5);
      const uint32_t stock = request.CallHost(0, "stock-1", 3, 0, Ms(1));
      const uint32_t price = request.CallHost(0, "price-1", 1, 0, Ms(3));
      if (!incident) return;
      for (const uint32_t node : {0U, stock, price}) Draft::Answer(request.hop(node), 503);
      Draft::Answer(request.hop(0).calls[1], 503);
      if (!retried) return;
      CallWithin(request, "stock-1", Ms(30), Ms(3));
      request.hop(0).calls.back().start = Ms(1);
    });
    EXPECT_EQ(OnlyCulprit(estate).tier, retried ? "price" : "stock");
  }
}

TEST(Culprit, ThatMostlyFailsJustAfterAnotherIsNamedToo) {
  const Estate estate([](Draft& request, int number, bool incident) {
    const uint32_t stock = request.CallHost(0, "stock-1", 3, 0, Ms(number % 20 == 0 ? 1 : 3));
    const uint32_t price = request.CallHost(0, "price-1", 1, 0, Ms(2));
    if (!incident) return;
    for (const uint32_t node : {0U, stock, price}) Draft::Answer(request.hop(node), 503);
  });
  const Failures failures = DescribeFailures(estate.Read(true), estate.Read(false));
  ASSERT_EQ(failures.culprits.size(), 2);
  EXPECT_EQ(failures.culprits[1].tier, "stock");
}

TEST(Culprit, IsNamedByItsHostIfOnlyThatAnswersNotFound) {
  const Estate estate([](Draft& request, int number, bool incident) {
    const uint32_t catalog = request.CallHost(0, number % 2 == 0 ? "catalog-1" : "catalog-2", 1);
    if (!incident || number % 2 == 0) return;
    Draft::Answer(request.hop(catalog), 404);
    Draft::Answer(request.hop(0), 500);
  });
  EXPECT_EQ(OnlyCulprit(estate).host, "catalog-2");
}

// web gets over every error of ads, and fails a fifth of its requests for db-2.
Estate TwoFailingCallees() {
  return Estate([](Draft& request, int number, bool incident) {
    const uint32_t ads = request.CallHost(0, "ads-1", 1);
    const uint32_t app = request.CallHost(0, "app-1", 2);
    const uint32_t db = request.CallHost(app, number % 5 == 0 ? "db-2" : "db-1", 3);
    if (incident) Draft::Answer(request.hop(ads), 503);
    if (!incident || number % 5 != 0) return;
    for (const uint32_t node : {0U, app, db}) Draft::Answer(request.hop(node), 500);
  });
}

TEST(FailureTable, CountsEachFailedRequestOnceWhereItsLastFailedCallLeads) {
  const Estate estate = TwoFailingCallees();
  std::map<std::string_view, uint64_t> by_host;
  ForEachOrigin(
      estate.Read(true).profile.Of("").failures,
      [&](const FailureOrigin& origin, uint64_t count) { by_host[origin.host] += count; });
  EXPECT_THAT(by_host, ::testing::ElementsAre(std::pair("db-2", 200)));
}

TEST(FailureTable, StaysSmallAndExactHoweverManyWaysRequestsFail) {
  Estate estate([](Draft& request, int number, bool) {
    Refuse(request.CallPeer(0, number));
    Draft::Answer(request.hop(0), 500);
  });
  const Period period = estate.Read(true);
  EXPECT_LE(period.profile.Of("").failures.size(), 256);
  EXPECT_EQ(period.profile.Of("").failed, 1000);
}

TEST(Culprit, IsFoundInTheCallsThatEarlierReleasesStored) {
  const Estate estate = TwoFailingCallees();
  Period range = estate.Read(true);
  Profile::Endpoint& stored = range.profile.endpoints.at("");
  stored.failures.clear();
  const std::string route = std::string("web") + kRouteEnd + "app" + kRouteEnd + "db" + kRouteEnd;
  MergeFailures(stored.table, {{{route, "db-2"}, 200}}, stored.failures);
  EXPECT_EQ(FailedRequests(stored.failures), 200);
  EXPECT_EQ(DescribeFailures(range, estate.Read(false)).host, "db-2");
}

TEST(Retries, LoseTheirTimeToWhereTheErrorsBegin) {
  const Estate estate([](Draft& request, int number, bool incident) {
    for (int left = incident && number % 4 == 0 ? 2 : 0; left >= 0; --left) {
      const uint32_t app = request.CallHost(0, "app-1", 1, request.latency, Ms(21));
      request.Spend(0, {.kind = Kind::kNetwork, .call = request.nodes[app].call}, false);
      request.Spend(request.CallHost(app, "price-1", 2), {Ms(20), Kind::kDisk});
      const uint32_t stock = request.CallHost(app, "stock-2", 3);
      request.Spend(stock, {Ms(1), Kind::kCpu});
      if (left == 0) break;
      for (const uint32_t node : {app, stock}) Draft::Answer(request.hop(node), 500);
      request.Spend(0, {Ms(30), Kind::kSleep});
    }
  });
  const Cause first = estate.Why().causes.at(0);
  EXPECT_EQ(first.owner.reason, Reason::kRetries);
  EXPECT_EQ(first.owner.host, "stock-2");
  EXPECT_GT(first.share, 0.9);
}

}  // namespace
}  // namespace stitch::testing
