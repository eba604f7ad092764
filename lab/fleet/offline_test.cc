// `--input`, on recordings of a simulated fleet.
#include "query/offline/offline.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <deque>
#include <set>
#include <span>

#include "base/core/error.h"
#include "base/core/testing.h"
#include "lab/fleet/fleet.h"
#include "query/answers/answers.h"
#include "query/answers/bookmarks.h"
#include "query/answers/request_json.h"
#include "query/offline/inputs.h"
#include "trace/event/recording.h"

namespace stitch {
namespace {

namespace fs = std::filesystem;
using ::testing::_;
using ::testing::AllOf;
using ::testing::Contains;
using ::testing::Each;
using ::testing::Gt;
using ::testing::HasSubstr;
using ::testing::Pair;
using ::testing::ThrowsMessage;

class OfflineTest : public ::testing::Test {
 protected:
  OfflineTest() {
    options_.duration = 3 * kSecond;
    options_.events_per_second = 30'000;
  }

  // Simulates a fleet into a new folder. The first host's clock is ahead by `ahead`.
  fs::path Record(const std::string& name, Nanos ahead = 0) {
    fs::path folder = root_ / name;
    fs::create_directory(folder);
    std::deque<RecordingWriter> files;
    totals_ = fleet::Simulate(options_, nullptr, [&](std::vector<std::string> batches, Nanos) {
      BatchHeader header = ReadBatchHeader(batches[0]);
      header.clock_offset += ahead;
      batches[0] = ReplaceBatchHeader(batches[0], header);
      for (size_t i = 0; i < batches.size(); ++i) {
        if (i == files.size()) files.emplace_back(folder / fmt::format("{}.stitch", i));
        files[i].Append(batches[i]);
      }
    });
    return folder;
  }

  static PieceHead Sum(Results& results) {
    PieceHead sum;
    for (const WindowInfo& info : results.Windows(results.GetExtent().windows)) sum += info.head;
    return sum;
  }

  // Each request by its events, which do not depend on any clock.
  static std::set<uint64_t> Graphs(Results& results) {
    std::set<uint64_t> graphs;
    for (const WindowInfo& info : results.Windows(results.GetExtent().windows)) {
      for (const Bytes& bytes : results.Graphs(info.window, false)) {
        ForEachRequest(bytes.view(), [&](const Request& request) {
          graphs.insert(request.events.checksum);
          EXPECT_TRUE(results.Graph(request.id));
        });
      }
    }
    return graphs;
  }

  const ScratchFolder scratch_;
  const fs::path root_ = scratch_.path();
  fleet::Options options_;
  fleet::Totals totals_;
};

// Each request as its start and the durations and kinds along its path.
std::multiset<std::vector<int64_t>> Paths(Results& results) {
  std::multiset<std::vector<int64_t>> paths;
  for (const WindowInfo& info : results.Windows(results.GetExtent().windows)) {
    for (const Bytes& bytes : results.Graphs(info.window, false)) {
      ForEachRequest(bytes.view(), [&](const Request& request) {
        std::vector<int64_t> path = {request.start};
        for (const Step& step : request.path) {
          path.insert(path.end(), {step.duration, static_cast<int64_t>(step.kind)});
        }
        paths.insert(path);
      });
    }
  }
  return paths;
}

TEST_F(OfflineTest, OneHostsRequestsAreTheSameWhenOnlyTheyAreUnpacked) {
  options_.hosts = 60;
  options_.duration = kSecond;
  const auto results = StitchRecordings({Record("many")});
  size_t spared = 0;
  for (const WindowInfo& info : results->Windows(results->GetExtent().windows)) {
    for (const Bytes& graphs : results->Graphs(info.window, false)) {
      std::map<std::string, std::set<std::string>> by_host;
      size_t all = 0;
      ForEachRequest(graphs.view(), [&](const Request& request) {
        ++all;
        const std::string line = RequestLine(request, true, Detail::kWaterfall);
        for (const Node& node : OwnNodes(request)) by_host[std::string(node.hop.host)].insert(line);
      });
      for (const auto& [host, lines] : by_host) {
        const RequestFilter filter{.selector = {.host = host}};
        WindowRequests picked(PickFrom(graphs, filter), filter);
        std::set<std::string> found;
        for (const auto& one : picked.list())
          found.insert(RequestLine(one.Decode(), true, Detail::kWaterfall));
        EXPECT_TRUE(found == lines) << host;
        EXPECT_EQ(picked.candidates(), all) << host;
        spared += join::StoredRequests(graphs.view(), host).LeftOut(Origin::kOutside);
      }
    }
  }
  EXPECT_GT(spared, options_.hosts * Sum(*results).requests / 2);
}

TEST_F(OfflineTest, PathsDoNotDependOnWhichEventsAreQuiet) {
  const fs::path quiet = Record("quiet");
  const fs::path loud = root_ / "loud";
  fs::create_directory(loud);
  Batch batch;
  for (const fs::path& file : FindRecordings({quiet})) {
    RecordingReader reader(file);
    RecordingWriter writer(loud / file.filename());
    while (const std::optional<Bytes> bytes = reader.Next()) {
      DecodeBatch(bytes->view(), batch);
      // Calls on the files of earlier batches become markers.
      writer.Append(EncodeBatch(batch));
    }
    ASSERT_NE(fs::file_size(file), fs::file_size(loud / file.filename()));
  }
  const auto paths = Paths(*StitchRecordings({quiet}));
  EXPECT_GT(paths.size(), 100);
  EXPECT_TRUE(paths == Paths(*StitchRecordings({loud})));
}

TEST_F(OfflineTest, FindsEveryRequestAndAccountsForEveryEvent) {
  const auto results = StitchRecordings({Record("a")});
  EXPECT_EQ(Graphs(*results).size(), totals_.requests);
  const Audit audit = results->GetAudit();
  EXPECT_EQ(audit.acknowledged, totals_.events);
  Tally settled = audit.settled.in_graphs;
  for (const Tally& tally : audit.settled.unmatched) settled += tally;
  EXPECT_EQ(settled, audit.settled.arrived);
  EXPECT_EQ(settled.count, totals_.events);
}

TEST_F(OfflineTest, CountsARecordingOnceHoweverItIsGiven) {
  const fs::path folder = Record("a");
  fs::copy(folder, root_ / "copy");
  EXPECT_EQ(Sum(*StitchRecordings({folder / "3.stitch", root_ / "copy", folder})).digest,
            Sum(*StitchRecordings({folder})).digest);
}

TEST_F(OfflineTest, RefusesTwoVersionsOfOneStream) {
  const std::vector<std::string> both = {Record("a"), Record("b", kSecond)};
  EXPECT_THAT([&] { StitchRecordings(both); },
              ThrowsMessage<Error>(HasSubstr("different recordings of one stream")));
}

TEST_F(OfflineTest, TakesRecordingsOfTheSameHostsFromYearsApart) {
  const fs::path first = Record("a");
  const uint64_t requests = totals_.requests;
  options_.start -= 100'000'000 * kSecond;
  options_.seed = 2;
  const auto results = StitchRecordings({first, Record("b")});
  EXPECT_EQ(Sum(*results).requests, requests + totals_.requests);
}

TEST_F(OfflineTest, LeavesCloseClocksAlone) {
  const fs::path skewed = Record("skewed", 180 * kMillisecond);
  EXPECT_THAT(AlignRecordings(DistinctRecordings({skewed})), Each(0));
  EXPECT_EQ(Graphs(*StitchRecordings({skewed})), Graphs(*StitchRecordings({Record("a")})));
}

TEST_F(OfflineTest, MovesAClockThatIsFarOff) {
  const auto expected = Graphs(*StitchRecordings({Record("a")}));
  for (const Nanos ahead : {500 * kMillisecond, 5 * kSecond, -86'400 * kSecond}) {
    const fs::path skewed = Record(std::to_string(ahead), ahead);
    const std::vector<Nanos> moves = AlignRecordings(DistinctRecordings({skewed}));
    EXPECT_NEAR(moves[0], -ahead, 10 * kMillisecond);
    EXPECT_THAT(std::span(moves).subspan(1), Each(0));
    EXPECT_EQ(Graphs(*StitchRecordings({skewed})), expected);
  }
}

TEST_F(OfflineTest, NamesTheFileAndPlaceOfDamage) {
  const fs::path folder = Record("a");
  fs::copy(folder / "2.stitch", root_ / "whole.stitch");
  // A hole in the middle. A file that is only cut short still answers.
  const uintmax_t size = fs::file_size(folder / "2.stitch");
  fs::resize_file(folder / "2.stitch", size * 2 / 3);
  fs::resize_file(folder / "2.stitch", size - 1);
  EXPECT_THAT([&] { StitchRecordings({folder}); },
              ThrowsMessage<Error>(AllOf(HasSubstr("2.stitch"), HasSubstr("byte"))));
  const std::vector<std::string> both = {folder, root_ / "whole.stitch"};
  EXPECT_THAT([&] { StitchRecordings(both); },
              ThrowsMessage<Error>(AllOf(HasSubstr("2.stitch"), HasSubstr("whole.stitch"))));
}

// Counts how often a whole window is read.
class CountingResults : public Results {
 public:
  explicit CountingResults(Results& inner) : inner_(inner) {}

  Extent GetExtent() override { return inner_.GetExtent(); }
  std::vector<WindowInfo> Windows(WindowRange range,
                                  const EntryLatencies::Wanted& wanted) override {
    return inner_.Windows(range, wanted);
  }
  Summary Summarize(WindowRange range) override { return inner_.Summarize(range); }
  std::vector<Bytes> Graphs(Window window, bool slow_only) override {
    reads[window] += slow_only ? 0 : 1;
    return inner_.Graphs(window, slow_only);
  }
  std::optional<Bytes> Graph(RequestId id) override { return inner_.Graph(id); }
  Audit GetAudit() override { return inner_.GetAudit(); }

  std::map<Window, int> reads;

 private:
  Results& inner_;
};

TEST_F(OfflineTest, AListReadsEachWindowOnceAndMayGoOnElsewhere) {
  options_ = {
      .hosts = 12, .duration = kSecond, .shape = fleet::Shape::kLean, .events_per_second = 70'000};
  const auto results = StitchRecordings({Record("a")});
  CountingResults counting(*results);
  const auto list = [&](bool keep_bookmarks) {
    Bookmarks bookmarks;
    Question question{"requests"};
    std::string lines;
    do {
      if (!keep_bookmarks) bookmarks.Expire(60 * kSecond);
      const Page page = AnswerRequests(counting, bookmarks, question, 0);
      lines += page.lines;
      question.parameters["after"] = page.next;
    } while (!question.parameters["after"].empty());
    return lines;
  };
  const std::string lines = list(true);
  EXPECT_EQ(std::ranges::count(lines, '\n'), Sum(*results).requests);
  EXPECT_THAT(counting.reads, Each(Pair(_, 1)));
  EXPECT_TRUE(list(false) == lines);
  EXPECT_THAT(counting.reads, Contains(Pair(_, Gt(3)))) << "a window fills several pages";
}

TEST_F(OfflineTest, APageEndsInTimeWhetherOrNotAnyRequestPasses) {
  options_.shape = fleet::Shape::kLean;
  const auto results = StitchRecordings({Record("a")});
  size_t pages = 0;
  const auto list = [&](Question question, Nanos page_time) {
    Bookmarks bookmarks;
    std::string lines;
    for (pages = 1;; ++pages) {
      const Page page = AnswerRequests(*results, bookmarks, question, 0, page_time);
      lines += page.lines;
      if (page.next.empty()) return lines;
      question.parameters["after"] = page.next;
    }
  };
  EXPECT_TRUE(list({"requests"}, 0) == list({"requests"}, 3600 * kSecond));
  EXPECT_EQ(list({"requests", {{"entry", "nowhere"}}}, 0), "");
  EXPECT_GT(pages, 3);
}

}  // namespace
}  // namespace stitch
