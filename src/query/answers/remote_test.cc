#include "query/answers/remote.h"

#include <gtest/gtest.h>

#include "base/system/testing.h"
#include "query/answers/awaited.h"

namespace stitch {
namespace {

// A stitcher whose every answer is its own address.
struct Member : Answerer {
  explicit Member(Nanos patience = QueryService::kPatience) {
    peer.loop->Await(
        [&] { service.emplace(*peer.loop, *peer.network, *this, [&] { return of; }, patience); });
  }
  ~Member() override {
    service.reset();
    peer.loop->Stop();
  }

  Page Ask(const Question& question) override {
    ++asked;
    if (question.name == "fatal") throw FatalQuestion("it crashed");
    if (question.name == "buggy") throw std::out_of_range("no such hop");
    AwaitedAnswer::RequireWaiting();
    return {address};
  }
  void Join(QueryService::Cluster cluster) {
    peer.loop->Await([&] { of = std::move(cluster); });
  }

  std::atomic<int> asked = 0;
  TestPeer peer;
  const std::string address = peer.Serve();
  QueryService::Cluster of;
  std::optional<QueryService> service;
};

TEST(Remote, KeepsToItsClusterWhenAnotherAnswersAtTheGivenAddress) {
  Member given, other;
  for (Member* member : {&given, &other}) member->Join({1, {other.address}});
  const auto cluster = AskCluster({{given.address}});
  EXPECT_EQ(cluster->Ask({"status"}).lines, given.address);
  given.Join({2, {"stranger:1"}});
  EXPECT_EQ(cluster->Ask({"status"}).lines, other.address);
}

TEST(Remote, CarriesAFatalQuestionToNoOtherStitcher) {
  Member first, second;
  const auto cluster = AskCluster({{first.address, second.address}});
  EXPECT_THROW(cluster->Ask({"fatal"}), FatalQuestion);
  EXPECT_THROW(cluster->Ask({"buggy"}), FatalQuestion);
  EXPECT_EQ(first.asked, 2);
  EXPECT_EQ(second.asked, 0);
}

TEST(Remote, GivesUpAQuestionForWhichTwoStitchersRanOutOfTime) {
  Member first(0), second(0), third;
  EXPECT_EQ(AskCluster({{first.address, third.address}})->Ask({"why"}).lines, third.address);
  EXPECT_THROW(AskCluster({{first.address, second.address, third.address}})->Ask({"why"}), Error);
  EXPECT_EQ(third.asked, 1);
}

TEST(Remote, GoesOverToOneThatIsRebuiltInItsPlace) {
  Member given;
  given.Join({1, {given.address}});
  const auto cluster = AskCluster({{given.address}});
  EXPECT_EQ(cluster->Ask({"status"}).lines, given.address);
  given.Join({2, {"stranger:1"}});
  EXPECT_THROW(cluster->Ask({"status"}), Error);
  given.Join({3, {given.address}});
  EXPECT_EQ(cluster->Ask({"status"}).lines, given.address);
  EXPECT_EQ(cluster->Ask({"status"}).cluster, 3);
}

}  // namespace
}  // namespace stitch
