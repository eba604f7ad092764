#include "query/report/queue_text.h"

#include <fmt/format.h>

#include <map>

#include "query/answers/sentence.h"
#include "query/answers/words.h"
#include "query/report/report.h"

namespace stitch {
namespace {

std::string CountCell(const Json& count) { return Count(count.get<double>()); }

std::string ProducerText(const Json& job) {
  static const std::map<std::string, std::string_view> kMissing = {
      {"not_seen", "No traced host was seen to enqueue it"},
      {"too_old", "It was enqueued before the oldest results, or by an untraced host"},
      {"host_absent", "That time was stored without some host, which may have put its message"},
      {"alike", "Its message looks the same as others"},
      {"no_request", "It was enqueued outside any request, or by one that has not ended"}};
  if (!job.at("producer").is_null()) {
    return fmt::format("Request {} made it ({})", Cell(job.at("producer")),
                       Cell(job.at("producer_evidence")));
  }
  const auto missing = kMissing.find(job.value("producer_missing", ""));
  return std::string(missing != kMissing.end() ? missing->second : "Its producer is unknown");
}

}  // namespace

std::string BacklogsText(const Json& why) {
  if (!why.contains("backlogs")) return "";
  const Json& all = why.at("backlogs");
  Table table("<>>>>>");
  table.Add({"QUEUE", "MADE A SECOND", "BEGUN A SECOND", "WORKERS", "BUSY", "P99 WAIT"});
  for (const Json& backlog : all) {
    const auto both = [&](const char* key, const auto& cell) {
      return fmt::format("{} -> {}", cell(backlog.at("baseline").at(key)),
                         cell(backlog.at("range").at(key)));
    };
    table.Add({Cell(backlog.at("queue")), both("made_per_second", CountCell),
               both("started_per_second", CountCell), both("workers", CountCell),
               both("busy", CountCell), both("wait_p99_ns", DurationCell)});
  }
  Table facts("<<");
  const Json& ended = all[0].at("ended_ns");
  facts.Add({"backlog", "began " + TimeText(all[0].at("began_ns")) +
                            (ended.is_null() ? "" : ", and ended " + TimeText(ended))});
  if (!all[0].at("examples").empty()) facts.Add({"long jobs", NameList(all[0].at("examples"))});
  for (size_t other = 1; other < all.size(); ++other)
    facts.Add({"also", Cell(all[other].at("verdict"))});
  const std::string requests =
      why.contains("of_requests")
          ? "Of requests: " + Cell(why.at("of_requests").at("verdict")) + ".\n\n"
          : "";
  return table.Text() + '\n' + facts.Text() + '\n' + requests;
}

std::string LinksText(const Json& request) {
  std::string text;
  if (request.contains("queue")) {
    const Json& queued = request.at("queued_ns");
    text = fmt::format("It is a job of queue {}{}{}. {}.\n", Cell(request.at("queue")),
                       queued.is_null() ? "" : ", where it waited " + DurationCell(queued),
                       request.contains("redelivered") ? ", and was redelivered" : "",
                       ProducerText(request));
  }
  if (!request.contains("jobs")) return text;
  Table table("<<<><");
  table.Add({"JOB THAT IT MADE", "QUEUE", "STATE", "WAITED", "LINK"});
  for (const Json& job : request.at("jobs")) {
    table.Add({Cell(job.at("id")), Cell(job.at("queue")), Cell(job.at("state")),
               DurationCell(job.at("queued_ns")), Cell(job.at("evidence"))});
  }
  const size_t messages = request.at("messages"), listed = request.at("jobs").size();
  if (messages > listed) table.Add({fmt::format("and {} more", messages - listed)});
  return text + '\n' + table.Text();
}

std::string QueuesText(std::span<const std::string> lines) {
  if (lines.empty()) return "No traced worker took jobs from a queue in this range.\n";
  Table table("<<>>>>>>>>>>");
  table.Add({"QUEUE", "TIER", "MADE", "BEGUN", "FAILED", "WAITING", "OLDEST", "P50 WAIT",
             "P99 WAIT", "P50 JOB", "WORKERS", "BUSY"});
  std::string verdicts;
  Json queue;
  for (const std::string& line : lines) {
    queue = Json::parse(line);
    table.Add({Cell(queue.at("queue")), NameList(queue.at("tiers")), CountText(queue.at("made")),
               CountText(queue.at("started")), CountText(queue.at("failed")),
               CountText(queue.at("waiting")),
               queue.at("waiting") == 0 ? "-" : DurationCell(queue.at("oldest_ns")),
               DurationCell(queue.at("wait_p50_ns")), DurationCell(queue.at("wait_p99_ns")),
               DurationCell(queue.at("p50_ns")), CountCell(queue.at("workers")),
               CountCell(queue.at("busy"))});
    if (!queue.at("backlog").is_null()) verdicts += Cell(queue.at("backlog").at("verdict")) + ".\n";
  }
  return fmt::format("{}\n{}range  {}..{}\n", table.Text(), verdicts.empty() ? "" : verdicts + '\n',
                     TimeText(queue.at("from_ns")), TimeText(queue.at("to_ns")));
}

}  // namespace stitch
