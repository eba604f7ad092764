// Counts of `services` that could fall short.
#include <gmock/gmock.h>

#include "query/answers/fake_results_test.h"
#include "query/answers/local_answerer.h"

namespace stitch::testing {
namespace {

// The sum of that field over the rows of a tier's named operations.
uint64_t Sum(const Workload& workload, const std::string& tier, const char* field) {
  FakeResults results;
  results.Add(workload, 0, 10);
  LocalAnswerer answerer(results, {}, 1, [&] { return StartOf(results.extent.windows.end); });
  uint64_t sum = 0;
  ForEachLine(answerer, {"services", {{"tier", tier}}}, [&](auto line) {
    const Json row = Json::parse(line);
    if (row.at("callee") == tier && !row.at("operation").is_null())
      sum += row.at(field).get<uint64_t>();
  });
  return sum;
}

TEST(ServiceCounts, BelowTheEntryAreExactForAnyNumberOfOperations) {
  const auto uncounted = [](uint64_t operations) {
    uint64_t made = 0;
    const auto name = [&](Nanos, Request& request) {
      request.nodes[2].hop.route = {1 + made++ % operations};
    };
    const uint64_t counted = Sum({.orders = 1, .ledgers = 1, .trouble = name}, "ledger", "calls");
    return made - counted;
  };
  EXPECT_EQ(uncounted(400), 0);
  EXPECT_EQ(uncounted(600), 0);
}

// The name first comes in a later window than the id.
TEST(ServiceCounts, AreOneForAnOperationThatOnlySomeCollectorsName) {
  uint64_t made = 0;
  const auto name = [&](Nanos, Request& request) {
    ++made;
    const bool named = made > 300 && made % 7 == 0;
    request.nodes[0].hop.route = {0x77, named ? "GET /kestrel" : ""};
    request.nodes[2].hop.route = {0x78, named ? "select a from b" : "select #0000000000000078"};
  };
  FakeResults results;
  results.Add({.orders = 1, .ledgers = 1, .rate = 100, .trouble = name}, 0, 10);
  LocalAnswerer answerer(results, {}, 1, [&] { return StartOf(results.extent.windows.end); });
  const auto lines = [&](const Question& question) {
    std::vector<Json> rows;
    ForEachLine(answerer, question, [&](auto line) { rows.push_back(Json::parse(line)); });
    return rows;
  };
  for (const auto& [tier, operation] :
       {std::pair("gateway", "GET /kestrel"), std::pair("ledger", "select a from b")}) {
    std::map<std::string, uint64_t> calls;
    for (const Json& row : lines({"services", {{"tier", tier}}})) {
      if (row.at("callee") == tier) calls[row.at("operation")] = row.at("calls");
    }
    EXPECT_EQ(calls, (decltype(calls){{operation, made}}));
  }
  uint64_t in_windows = 0;
  for (const Json& row : lines({"windows", {{"endpoint", "GET /kestrel"}}}))
    in_windows += row.at("requests").get<uint64_t>();
  EXPECT_EQ(in_windows, made);
}

// Each client resets its stream after a second with no reply.
TEST(ServiceCounts, AGrpcRequestWhoseDeadlinePassesHasFailed) {
  const auto uncounted = [](const Route& route, Code code = 0) {
    uint64_t made = 0;
    const auto give_up = [&](Nanos, Request& request) {
      request.nodes[0].hop.stream = 1;
      request.nodes[0].hop.status = Status::kUnknown;
      request.nodes[0].hop.outcome = Outcome::kGivenUp;
      request.nodes[0].hop.code = code;
      ++made;
    };
    const uint64_t counted = Sum(With(Calls(route, 100, kSecond), give_up), "gateway", "failed");
    return made - counted;
  };
  EXPECT_EQ(uncounted({1, "GET /orders"}), 0);
  EXPECT_EQ(uncounted({1, "/shop.Orders/Get"}, kDeadlineExceeded), 0);
  EXPECT_GT(uncounted({1, "/shop.Orders/Get"}), 0) << "one that is cancelled in time";
}

}  // namespace
}  // namespace stitch::testing
