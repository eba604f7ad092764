#include <gmock/gmock.h>

#include "analysis/explain/estate_test.h"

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

}  // namespace
}  // namespace stitch::testing
