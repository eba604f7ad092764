// A stored request beside the supplement of its own host, while another host is absent.
#include <gtest/gtest.h>

#include "analysis/join/graphs.h"
#include "analysis/join/testing.h"
#include "analysis/skeleton/local_join.h"
#include "query/answers/fake_results_test.h"
#include "query/answers/with_supplements.h"
#include "query/answers/words.h"

namespace stitch {
namespace {

constexpr Window kStored = 10, kLate = 11;
constexpr uint64_t kKept = 7;  // A connection to an untraced server.

class BesideASupplement : public testing::FakeResults, public ::testing::Test {
 protected:
  // Each has one request, which calls on that connection.
  static Bytes RecordsOf(Window window) {
    HostWindowWriter writer;
    const auto number = static_cast<uint32_t>(window);
    writer.AddHop(testing::HopBuilder("shop", {number}, StartOf(window))
                      .Call({kKept, 100 * number}, kMillisecond));
    return Bytes(writer.Finish());
  }

  BesideASupplement() {
    LocalJoin join(1, kSkewWindows);
    const Bytes records = RecordsOf(kStored);
    join.AddRecords(kStored, {&records, 1});
    testing::AddPieces(join.Settle({0, 20}, true), settled_);
    for (const Bytes& graphs : settled_[kStored].graphs)
      ForEachRequest(graphs.view(), [&](const Request& request) { id_ = request.id; });
    extent = {.windows = {0, 20}, .final_before = 20};
    extent.absences = [](WindowRange) { return std::vector{Absence{"worker", {5, 20}}}; };
  }

  std::vector<WindowInfo> Windows(WindowRange range, const EntryLatencies::Wanted&) override {
    if (kStored < range.begin || kStored >= range.end) return {};
    return {{kStored, true, settled_[kStored].head}};
  }
  std::vector<Bytes> Graphs(Window window, bool) override { return settled_[window].graphs; }
  std::optional<Bytes> Graph(RequestId id) override {
    for (const Bytes& graphs : settled_[id.window].graphs) {
      if (auto found = FindRequest(graphs.view(), id)) return Bytes(std::move(*found));
    }
    return std::nullopt;
  }
  std::vector<LateWindow> LateWindows(WindowRange range) override {
    if (kLate < range.begin || kLate >= range.end) return {};
    std::vector<LateWindow> all{{kLate, 99, RecordsOf(kLate)}};
    all.insert(all.end(), more_.begin(), more_.end());
    return all;
  }

  std::string Show() {
    AnswerRoom room;
    return AnswerShow(*this, rejoined_, room, {"show", {{"id", IdText(id_)}}}, 0).lines;
  }

  std::map<Window, testing::Settled> settled_;
  std::vector<LateWindow> more_;
  RejoinedWindows rejoined_;
  RequestId id_;
};

TEST_F(BesideASupplement, ItsUntracedServerStaysExternal) {
  extent.supplements = {{"shop", {kLate, 20}}};
  const std::optional<Bytes> graph = WithSupplements(*this, rejoined_).RejoinedGraph(id_);
  ASSERT_TRUE(graph);
  ForEachRequest(graph.value_or(Bytes()).view(), [](const Request& request) {
    EXPECT_TRUE(request.doubts.empty());
    EXPECT_EQ(request.path.at(0).kind, Kind::kExternal);
  });
}

// Here the second join would take that server for a traced one, since it is later on.
TEST_F(BesideASupplement, ItIsShownAsItWasUnlessItGainsAHop) {
  const std::string stored = Show();
  HostWindowWriter writer;
  writer.AddHop(testing::HopBuilder("cache", {kKept, 5000}, StartOf(kLate)).Spend(Kind::kCpu, 1));
  more_ = {{kLate, 98, Bytes(writer.Finish())}};
  extent.supplements = {{"shop", {kLate, 20}}};
  EXPECT_EQ(Show(), stored);
}

}  // namespace
}  // namespace stitch
