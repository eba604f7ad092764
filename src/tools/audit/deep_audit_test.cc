#include "tools/audit/deep_audit.h"

#include <gmock/gmock.h>

#include <climits>
#include <filesystem>

#include "analysis/slice/trace_test.h"
#include "base/core/error.h"
#include "base/core/testing.h"
#include "query/offline/offline.h"
#include "tools/audit/provenance.h"
#include "trace/event/recording.h"

namespace stitch {
namespace {

// Two threads serve requests in turn, with calls of no interest and idle time between.
std::vector<std::string> Serve(int requests) {
  Trace trace;
  const Id threads[] = {trace.Thread("a"), trace.Thread("b")};
  const Id sockets[] = {trace.Inbound(), trace.Inbound()};
  for (int i = 0; i < requests; ++i) {
    const Id thread = threads[i % 2];
    trace.At(i * 100'000).Receive(thread, sockets[i % 2]).Call(thread, Op::kOther);
    trace.At(i * 100'000 + 150'000).Write(thread, sockets[i % 2]).Poll(thread);
  }
  return trace.Encode(1'700'000'000 * kSecond);
}

// Passes on other results, with each window's graphs as often as it is told.
class Tampered : public Results {
 public:
  Tampered(Results& results, int copies) : results_(results), copies_(copies) {}

  Extent GetExtent() override {
    Extent extent = results_.GetExtent();
    if (copies_ == 0 && expires_at_look-- <= 0) extent.graphs_from = extent.windows.end;
    extent.upgraded_at = upgraded_at;
    if (awaited) {
      extent.awaited = {{*awaited, extent.windows.begin}};
      extent.absences = [this](WindowRange range) {
        return std::vector<Absence>{{*awaited, range}};
      };
    }
    return extent;
  }
  std::vector<WindowInfo> Windows(WindowRange range,
                                  const EntryLatencies::Wanted& wanted) override {
    return results_.Windows(range, wanted);
  }
  Summary Summarize(WindowRange range) override { return results_.Summarize(range); }
  std::optional<Bytes> Graph(RequestId id) override { return results_.Graph(id); }
  Audit GetAudit() override { return results_.GetAudit(); }
  std::vector<Bytes> Graphs(Window window, bool slow_only) override {
    std::vector<Bytes> graphs;
    for (int i = 0; i < copies_; ++i) {
      std::ranges::copy(results_.Graphs(window, slow_only), std::back_inserter(graphs));
    }
    return graphs;
  }

  // With no copies: the call of GetExtent, from 0, that first says that the graphs have expired.
  int expires_at_look = INT_MAX;
  Window upgraded_at = 0;
  std::optional<std::string> awaited;  // All windows were stored without a host of this name.

 private:
  Results& results_;
  int copies_;
};

class DeepAuditTest : public ::testing::Test {
 protected:
  std::string Record(const std::string& name, const std::vector<std::string>& batches) {
    RecordingWriter writer(folder_.path() / name);
    for (const std::string& batch : batches) writer.Append(batch);
    return folder_.path() / name;
  }

  DeepAudit Run(Results& results, const std::string& raw) {
    return RunDeepAudit(results, RecordingsSource({raw}), results.GetExtent().windows, {},
                        [&](const OwnedEvents& events) {
                          if (events.request) listed_[*events.request] += events.count;
                        });
  }

  const ScratchFolder folder_;
  const std::string path_ = Record("a.stitch", Serve(40));
  const std::unique_ptr<Results> results_ = StitchRecordings({path_});
  std::map<RequestId, uint64_t> listed_;
};

TEST_F(DeepAuditTest, ListsForEachRequestTheEventsThatItsGraphCounts) {
  const DeepAudit audit = Run(*results_, path_);
  EXPECT_TRUE(audit.passed());
  EXPECT_EQ(audit.events, results_->GetAudit().acknowledged);
  EXPECT_EQ(audit.in_graphs, results_->GetAudit().settled.in_graphs.count);
  ASSERT_EQ(listed_.size(), 40);
  for (const auto& [id, events] : listed_) {
    ForEachRequest(results_->Graph(id)->view(),
                   [&](const Request& request) { EXPECT_EQ(request.events.count, events); });
  }
}

TEST_F(DeepAuditTest, FindsTheOwnersInABatchThatBeganLongBeforeTheRange) {
  Trace trace;
  const Id thread = trace.Thread("a");
  const Id socket = trace.Inbound();
  for (int i = 0; i < 5; ++i) trace.At(i * 10'000).Receive(thread, socket).Write(thread, socket);
  const std::string batch = trace.Encode(1'700'000'000 * kSecond).at(0);
  BatchHeader paused = ReadBatchHeader(batch);
  paused.progress += 10 * kSecond;
  const std::string path = Record("b.stitch", {ReplaceBatchHeader(batch, paused)});
  const std::unique_ptr<Results> results = StitchRecordings({path});
  const Window end = WindowOf(paused.progress + paused.clock_offset);
  const DeepAudit audit = RunDeepAudit(*results, RecordingsSource({path}), {end - 2, end}, {},
                                       [](const OwnedEvents&) {});
  EXPECT_TRUE(audit.passed());
  EXPECT_GT(audit.in_graphs, 0);
  EXPECT_EQ(audit.in_graphs, results->GetAudit().settled.in_graphs.count);
}

TEST_F(DeepAuditTest, SlicesOnBehindAPauseAtTheEndOfTheRange) {
  constexpr Nanos kOffset = 1'700'000'000 * kSecond;
  constexpr size_t kSkipped = 80;  // Empty batches, which the first takes the place of.
  Trace trace;
  const Id thread = trace.Thread("a");
  const Id socket = trace.Inbound();
  trace.At(0).Receive(thread, socket);
  trace.At(9'000'000).Write(thread, socket).Poll(thread);
  std::vector<std::string> batches = trace.Encode(kOffset);
  batches.erase(batches.begin() + 1, batches.begin() + 1 + kSkipped);
  for (size_t i = 0; i < batches.size(); ++i) {
    BatchHeader header = ReadBatchHeader(batches[i]);
    header.sequence = i;
    if (i == 0) header.progress = ReadBatchHeader(batches[1]).begin;
    batches[i] = ReplaceBatchHeader(batches[i], header);
  }
  const std::string path = Record("b.stitch", batches);
  const Window begin = WindowOf(ReadBatchHeader(batches[0]).begin + kOffset);
  const DeepAudit audit = RunDeepAudit(*StitchRecordings({path}), RecordingsSource({path}),
                                       {begin, begin + 2}, {}, [](const OwnedEvents&) {});
  EXPECT_TRUE(audit.passed());
  EXPECT_GT(audit.in_graphs, 0);
  EXPECT_EQ(audit.open, 0);
}

TEST_F(DeepAuditTest, CatchesEventsThatAreInTwoGraphs) {
  Tampered twice(*results_, 2);
  EXPECT_EQ(Run(twice, path_).with_several_owners, results_->GetAudit().settled.in_graphs.count);
}

TEST_F(DeepAuditTest, ChecksAStreamThoughAnotherOfItsNameIsAwaited) {
  Tampered beside(*results_, 1);
  beside.awaited = ReadBatchHeader(Serve(1).at(0)).host;
  const DeepAudit audit = Run(beside, path_);
  EXPECT_TRUE(audit.passed());
  EXPECT_EQ(audit.in_graphs, results_->GetAudit().settled.in_graphs.count);
}

TEST_F(DeepAuditTest, CatchesGraphsThatAreMissing) {
  Tampered none(*results_, 0);
  EXPECT_FALSE(Run(none, path_).passed());
}

TEST_F(DeepAuditTest, GivesNoVerdictAgainstTheGraphsOfAnEarlierRelease) {
  Tampered other(*results_, 0), same(*results_, 1);
  other.upgraded_at = same.upgraded_at = results_->GetExtent().windows.end;
  EXPECT_THAT([&] { Run(other, path_); },
              ::testing::ThrowsMessage<Error>(::testing::HasSubstr("an earlier release")));
  EXPECT_TRUE(Run(same, path_).passed());
}

TEST_F(DeepAuditTest, CatchesOtherEventsOfTheSameNumber) {
  std::vector<std::string> others = Serve(40);
  for (std::string& batch : others) {
    BatchHeader header = ReadBatchHeader(batch);
    header.stream += 1000;
    batch = ReplaceBatchHeader(batch, header);
  }
  const DeepAudit audit = Run(*results_, Record("b.stitch", others));
  EXPECT_EQ(audit.events, results_->GetAudit().acknowledged);
  EXPECT_GT(audit.hops_not_in_log, 0);
  EXPECT_GT(audit.windows_differing, 0);
}

// A source whose streams lack all but their first batch.
RawSource CutShort(const std::string& path) {
  return [path](const RawQuery& query, const auto& visit) {
    RecordingsSource({path})(query, [&](RawStream stream) {
      const Bytes first = *stream.next();
      const BatchHeader header = ReadBatchHeader(first.view());
      stream.next = [rest = std::optional(first)]() mutable { return std::exchange(rest, {}); };
      stream.truncated = false;
      stream.stops_at = header.progress + header.clock_offset;
      visit(std::move(stream));
    });
  };
}

TEST_F(DeepAuditTest, DoesNotPassAPartOfAHostsEventsThoughNoRequestLacksAny) {
  Trace trace;
  const Id thread = trace.Thread("idle");
  for (int i = 0; i < 40; ++i) trace.At(i * 100'000).Call(thread, Op::kOther);
  const std::string path = Record("idle.stitch", trace.Encode(1'700'000'000 * kSecond));
  const auto results = StitchRecordings({path});
  const auto run = [&](const RawSource& source) {
    return RunDeepAudit(*results, source, results->GetExtent().windows, "h", [](const auto&) {});
  };
  EXPECT_TRUE(run(RecordingsSource({path})).passed());
  EXPECT_THROW(run(CutShort(path)), Error);
}

TEST_F(DeepAuditTest, SaysThatBatchesExpiredUnlessTheFaultIsCertain) {
  const RawSource absent = [](const RawQuery&, const auto&) {};
  for (const RawSource& source : {absent, CutShort(path_)}) {
    const auto run = [&](Results& results) {
      return RunDeepAudit(results, source, results.GetExtent().windows, {}, [](const auto&) {});
    };
    EXPECT_THAT([&] { run(*results_); },
                ::testing::ThrowsMessage<Error>(::testing::HasSubstr("expired")));
    Tampered twice(*results_, 2);
    EXPECT_FALSE(run(twice).passed());
  }
}

TEST_F(DeepAuditTest, SaysThatBatchesWentWithADiskThoughTheirHostHasOthers) {
  const auto run = [&](bool cut) {
    const RawSource source = [&](const RawQuery& query, const auto& visit) {
      (cut ? CutShort(path_) : RecordingsSource({path_}))(query, [&](RawStream stream) {
        stream.truncated |= cut;
        stream.stops_at.reset();
        stream.lost_copies = true;
        visit(std::move(stream));
      });
    };
    return RunDeepAudit(*results_, source, results_->GetExtent().windows, {}, [](const auto&) {});
  };
  EXPECT_TRUE(run(false).passed());
  EXPECT_THAT([&] { run(true); },
              ::testing::ThrowsMessage<Error>(::testing::HasSubstr("went with a disk")));
}

TEST_F(DeepAuditTest, GraphsThatExpireBeforeOrMeanwhileAreNoFault) {
  for (const int look : {1, 2}) {
    Tampered expired(*results_, 0);
    expired.expires_at_look = look;
    EXPECT_THAT([&] { Run(expired, path_); },
                ::testing::ThrowsMessage<Error>(::testing::HasSubstr("--keep-graphs")));
  }
}

// As a faulty collector might make it: the last column is missing, under a sound checksum.
std::string WithMalformedQuietEvents(std::string batch) {
  constexpr size_t kChecksumAt = 4;
  batch.pop_back();
  WireReader in(std::string_view(batch).substr(kChecksumAt + sizeof(uint64_t)));
  const uint64_t seed = HashBytes(in.String(), kBatchVersion);
  const uint64_t checksum = HashBytes(in.rest(), seed);
  std::memcpy(batch.data() + kChecksumAt, &checksum, sizeof checksum);
  return batch;
}

TEST_F(DeepAuditTest, QuietEventsThatCannotBeUnpackedStillHaveOneOwner) {
  std::vector<std::string> batches = Serve(40);
  std::ranges::transform(batches, batches.begin(), WithMalformedQuietEvents);
  Batch whole;
  EXPECT_THROW(DecodeBatch(batches[0], whole), Error);
  const DeepAudit audit = Run(*results_, Record("b.stitch", batches));
  EXPECT_TRUE(audit.passed());
  EXPECT_EQ(audit.in_graphs, results_->GetAudit().settled.in_graphs.count);
}

TEST(Provenance, TellsOfEventsWithNoOwnerOrTwo) {
  Batch batch{.header = {.stream = 5, .host = "h"},
              .events = {{.thread = 1}, {.thread = 2}, {.thread = 3}}};
  const auto event = [](uint64_t index) { return Tally{1, EventChecksum(5, index)}; };
  Provenance provenance;
  provenance.AddBatch(EncodeBatch(batch));
  std::vector<Tally> owners = {event(0), event(1)};
  owners[0] += event(1);
  EXPECT_EQ(provenance.Resolve(owners),
            (std::vector{0, Provenance::kTwoOwners, Provenance::kNoOwner}));
}

}  // namespace
}  // namespace stitch
