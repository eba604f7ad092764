#include "query/answers/job_links.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <deque>
#include <nlohmann/json.hpp>

#include "analysis/detect/backlog.h"
#include "analysis/detect/timeline.h"
#include "query/answers/queue_series.h"
#include "query/answers/queues.h"
#include "query/answers/words.h"

namespace stitch {
namespace {

using Json = nlohmann::json;

constexpr Nanos kStart = 1'000'000 * kSecond;

// One queue's results. Times are in seconds.
class Post : public Results {
 public:
  const Request& Put(MessageMark mark, double time, double clock_step = 0) {
    Notice("web", {.mark = mark, .time = At(time + clock_step)});
    return File({.mark = mark, .time = At(time)});
  }
  const Request& Run(MessageMark mark, double time, uint8_t bits = 0, const char* tier = "worker") {
    Notice(tier, {.step = QueueNote::kStart, .bits = bits, .mark = mark, .time = At(time)});
    return File({.step = QueueNote::kRun, .bits = bits, .mark = mark, .time = At(time)});
  }
  void Empty(double time) { Notice("worker", {.step = QueueNote::kEmpty, .time = At(time)}); }
  void Busy(double time, uint32_t busy = 2) {
    Notice("worker", {.step = QueueNote::kWorkers, .time = At(time), .count = 2, .busy = busy});
  }
  // With a verdict that jobs have failed in the last 20 s.
  Json Why() {
    const Nanos now = StartOf(extent.windows.end);
    const Json why = {{"verdict", "jobs fail"},
                      {"state", "failures"},
                      {"origin", "job"},
                      {"entry", "worker"},
                      {"ended_ns", nullptr},
                      {"note", nullptr},
                      {"range", {{"from_ns", now - 20 * kSecond}, {"to_ns", now}}}};
    Page page;
    page.lines = why.dump();
    AddBacklogsToWhy(*this, {"why"}, now, page);
    return Json::parse(page.lines);
  }

  Json Show(const Request& request) {
    JobLinks links;
    links.NoteWithJobs(request);
    std::string line = fmt::format("{{\"id\":\"{}\"}}\n", IdText(request.id));
    links.AddTo(*this, line);
    return Json::parse(line);
  }
  std::string Producer(const Request& job) {
    const Json shown = Show(job);
    if (shown["producer"].is_null()) return shown["producer_missing"];
    return fmt::format("{} {}", ParseId(shown["producer"].get<std::string>())->hash,
                       shown["producer_evidence"].get<std::string>());
  }

  Extent GetExtent() override { return extent; }
  std::vector<WindowInfo> Windows(WindowRange range, const EntryLatencies::Wanted&) override {
    std::vector<WindowInfo> infos;
    for (auto at = heads_.lower_bound(range.begin); at != heads_.lower_bound(range.end); ++at)
      infos.push_back({at->first, true, at->second});
    for (WindowInfo& info : infos) {
      if (info.window >= extent.final_before) info.waiting_for = {"worker-1"};
    }
    return infos;
  }
  std::vector<Posting> Postings(WindowRange range, std::span<const MessageMark> marks) override {
    std::vector<Posting> found;
    for (auto at = postings_.lower_bound(range.begin); at != postings_.lower_bound(range.end); ++at)
      DecodePostings(PostingsWithMarks(at->second, marks), at->first, found);
    read += found.size();
    return found;
  }
  Summary Summarize(WindowRange) override { return {}; }
  std::vector<Bytes> Graphs(Window, bool) override { return {}; }
  std::optional<Bytes> Graph(RequestId) override { return std::nullopt; }
  Audit GetAudit() override { return {}; }

  static Nanos At(double seconds) { return kStart + static_cast<Nanos>(seconds * kSecond); }

  Extent extent{.windows = {WindowOf(kStart), WindowOf(kStart)}, .graphs_from = WindowOf(kStart)};
  size_t read = 0;
  std::string_view name = "mail";

 private:
  std::string_view Keep(QueueNote note) {
    note.queue = {1, name};
    WireWriter out;
    note.Encode(out);
    extent.final_before = extent.windows.end =
        std::max(extent.windows.end, WindowOf(note.time) + 1);
    return notes_.emplace_back(out.Take());
  }
  void Notice(const char* tier, const QueueNote& note) {
    const Hop notice{.tier = tier, .queue_notes = Keep(note)};
    PostingWriter writer;
    writer.AddNotice(notice);
    postings_[WindowOf(note.time)] += writer.Finish();
    heads_[WindowOf(note.time)].latencies.AddQueueNotice(notice);
  }
  // Requests are numbered from 1.
  const Request& File(const QueueNote& note) {
    Request& request = requests_.emplace_back(Request{{WindowOf(note.time), requests_.size() + 1}});
    request.nodes = {{.hop = {.queue_notes = Keep(note)}}};
    request.nodes[0].hop.route = {1, "mail"};
    PostingWriter writer;
    writer.Add(request);
    postings_[request.id.window] += writer.Finish();
    return request;
  }

  std::deque<std::string> notes_;
  std::deque<Request> requests_;
  std::map<Window, PieceHead> heads_;
  std::map<Window, std::string> postings_;
};

TEST(JobLinks, AJobFindsItsProducerBehindHoursOfOthers) {
  Post post;
  constexpr int kMessages = 20'000;
  const Request& producer = post.Put(7, 1);
  EXPECT_EQ(post.Show(producer)["jobs"][0]["state"], "not_taken");
  for (int other = 2; other < kMessages; ++other) post.Put(Mix(other), other);
  const Request& job = post.Run(7, kMessages + 1);
  post.read = 0;
  EXPECT_EQ(post.Producer(job), "1 proven");
  EXPECT_LT(post.read, 20);
  EXPECT_EQ(post.Show(job)["queued_ns"], kMessages * kSecond);
  EXPECT_EQ(post.Show(producer)["jobs"][0]["id"], IdText(job.id));
  post.extent.graphs_from = WindowOf(Post::At(100));
  EXPECT_EQ(post.Producer(job), "too_old");
}

TEST(JobLinks, MessagesThatAreAlikeArePairedInOrderAndNeverProven) {
  Post post;
  post.Empty(0.5);
  post.Put(7, 1), post.Put(7, 2);
  const Request& first = post.Run(7, 5);
  const Request& second = post.Run(7, 6);
  EXPECT_EQ(post.Producer(first), "1 inferred");
  EXPECT_EQ(post.Producer(second), "2 inferred");
}

TEST(JobLinks, OneLongGoneIsNoRival) {
  Post post;
  post.Put(7, 1), post.Run(7, 2);
  for (int time = 3; time < 3600; ++time) post.Empty(time);
  post.Put(7, 3600);
  EXPECT_EQ(post.Producer(post.Run(7, 3601)), "3 proven");
}

TEST(JobLinks, ASecondRunOfOnePutIsProvenOnlyIfItIsRedeliveredOrAnotherTiers) {
  Post post;
  post.Empty(0.5);
  const Request& producer = post.Put(7, 1);
  post.Run(7, 2);
  EXPECT_EQ(post.Producer(post.Run(7, 2.5, 0, "auditor")), "1 proven");
  EXPECT_EQ(post.Producer(post.Run(7, 3, kMessageCameBefore)), "1 proven");
  EXPECT_EQ(post.Producer(post.Run(7, 4)), "1 inferred");
  EXPECT_EQ(post.Show(producer)["jobs"].size(), 4);
}

TEST(JobLinks, AnUntracedProducerLeavesNoWait) {
  Post post;
  post.Empty(1);
  const Request& job = post.Run(7, 2);
  EXPECT_EQ(post.Producer(job), "not_seen");
  EXPECT_TRUE(post.Show(job)["queued_ns"].is_null());
}

TEST(JobLinks, AMessageThatCannotHaveWaitedLongIsNotTooOld) {
  Post beside_others, after_a_rest, in_a_backlog;
  beside_others.Put(8, 29), beside_others.Run(8, 29.5);
  for (int time = 0; time < 30; ++time) after_a_rest.Busy(time, 0), in_a_backlog.Busy(time);
  EXPECT_EQ(beside_others.Producer(beside_others.Run(7, 30)), "not_seen");
  EXPECT_EQ(after_a_rest.Producer(after_a_rest.Run(7, 30)), "not_seen");
  EXPECT_EQ(in_a_backlog.Producer(in_a_backlog.Run(7, 30)), "too_old");
}

TEST(JobLinks, AStepOfTheClockBreaksNoLink) {
  Post post;
  post.Empty(0.5);
  const Request& producer = post.Put(7, 1, 0.045);
  const Request& job = post.Run(7, 2);
  EXPECT_EQ(post.Producer(job), "1 proven");
  EXPECT_EQ(post.Show(producer)["jobs"][0]["id"], IdText(job.id));
}

TEST(JobLinks, NothingIsDeniedOfATimeThatLacksAHost) {
  Post post;
  post.extent.absences = [](WindowRange range) { return std::vector<Absence>{{"web-1", range}}; };
  post.Empty(1);
  EXPECT_EQ(post.Producer(post.Run(7, 2)), "host_absent");
  EXPECT_EQ(post.Show(post.Put(8, 3))["jobs"][0]["state"], "unknown");
}

TEST(Backlogs, WorkersThatHaveYetToReportAreNotGone) {
  Post post;
  for (int number = 0; number < 800; ++number) {
    const double time = number / 10.0, start = time + (time < 60 ? 0.01 : 15);
    post.Put(Mix(number + 1), time);
    if (start < 80) post.Run(Mix(number + 1), start);
    if (number % 5 == 0 && (time < 62 || time >= 75)) post.Busy(time);
  }
  EXPECT_THAT(post.Why()["verdict"], ::testing::HasSubstr("no worker is left"));
  post.extent.final_before = WindowOf(Post::At(62));
  const std::string verdict = post.Why()["verdict"];
  EXPECT_THAT(verdict, ::testing::HasSubstr("But some hosts have yet to report"));
  EXPECT_THAT(verdict, ::testing::Not(::testing::HasSubstr("no worker is left")));
}

TEST(Backlogs, AFloodsJobsCountInFullAmongWaits) {
  Post post;
  for (int number = 0; number < 600; ++number)
    post.Put(Mix(number + 1), number / 10.0), post.Run(Mix(number + 1), number / 10.0 + 0.01);
  for (int number = 0; number < 3000; ++number) {
    post.Put(Mix(number + 1000), 60 + number / 6000.0);
    post.Run(Mix(number + 1000), 60.5 + number / 60.0);
    if (number % 30 == 0) post.Busy(60 + number / 60.0);
  }
  const QueueSeries series(post, post.extent, post.extent.windows);
  const QueueHistory::Flow flow = series.queues().at(0).FlowIn(post.extent.windows);
  EXPECT_NEAR(flow.waits.Percentile(50, flow.longest_wait), 20.3 * kSecond, kSecond);
  EXPECT_NEAR(flow.waits.Percentile(99, flow.longest_wait), 49.4 * kSecond, 2 * kSecond);
}

// After a minute, six messages come back 100 times a second, and so `block` the others or not.
Json WhyWithPoison(bool block, std::string_view name = "mail") {
  Post post;
  post.name = name;
  for (int number = 0; number < 900; ++number) {
    const double time = number / 10.0;
    post.Put(Mix(number + 1), time);
    if (time < 60.6 || !block) post.Run(Mix(number + 1), time + 0.01);
    for (int again = 0; again < 10 && time > 60.55; ++again)
      post.Run(Mix(601 + again % 6), time + again / 100.0, kMessageCameBefore);
    if (number % 5 == 0) post.Busy(time);
  }
  return post.Why();
}

TEST(Backlogs, MessagesThatKeepComingBackAreNamed) {
  EXPECT_THAT(WhyWithPoison(true)["verdict"],
              ::testing::MatchesRegex("jobs wait .*; the same 6 messages are delivered again.*"));
  EXPECT_EQ(WhyWithPoison(false)["verdict"],
            "jobs fail; in queue mail, the same 6 messages are delivered again and again: 100 "
            "times a second, which is 91% of the jobs");
}

TEST(Backlogs, AQueuesIdComesWithTheWayToItsName) {
  EXPECT_THAT(WhyWithPoison(true, "")["note"], ::testing::HasSubstr("--name-routes"));
  EXPECT_TRUE(WhyWithPoison(true)["note"].is_null());
}

// Ten messages a second. `wait` is of the one that is put then.
std::vector<QueueHistory::Backlog> BacklogsOf(double length, const auto& wait, bool busy = true) {
  Post post;
  for (int number = 0; number < 10 * length; ++number) {
    const double time = number / 10.0;
    post.Put(Mix(number + 1), time);
    if (time + wait(time) < length) post.Run(Mix(number + 1), time + wait(time));
    if (busy && number % 5 == 0) post.Busy(time);
  }
  const QueueSeries series(post, post.extent, post.extent.windows);
  return series.queues().at(0).Backlogs();
}

TEST(Backlogs, OneIsFoundBeforeAnyOfItsJobsBegins) {
  const auto found = BacklogsOf(104, [](double time) { return time < 60 ? 0.01 : 1000; });
  ASSERT_EQ(found.size(), 1);
  EXPECT_FALSE(found[0].ended);
  EXPECT_NEAR(found[0].peak, 44 * kSecond, kSecond);
  EXPECT_NEAR(StartOf(found[0].range.begin), Post::At(60), kSecond);
}

TEST(Backlogs, OneThatHasDrainedIsOver) {
  const auto found =
      BacklogsOf(120, [](double time) { return time < 60 ? 0.01 : std::max(80 - time, 0.01); });
  ASSERT_EQ(found.size(), 1);
  EXPECT_TRUE(found[0].ended);
  EXPECT_NEAR(found[0].peak, 20 * kSecond, kSecond);
}

TEST(Backlogs, IdleWorkersThatPollMakeNone) {
  const auto backed_off = [](double time) { return time < 60 ? 0.01 : 5 - std::fmod(time, 5); };
  EXPECT_FALSE(BacklogsOf(70, backed_off).empty());
  EXPECT_TRUE(BacklogsOf(70, backed_off, false).empty());
}

TEST(Backlogs, ShortWaitsAndBurstsThatAreUsualAreNone) {
  EXPECT_TRUE(BacklogsOf(120, [](double time) { return time < 60 ? 0.01 : 0.3; }).empty());
  const auto every_minute = [](double time) {
    return std::max(std::fmod(600 - time, 60) - 50, 0.01);
  };
  EXPECT_LE(BacklogsOf(590, every_minute).size(), 2);
}

}  // namespace
}  // namespace stitch
