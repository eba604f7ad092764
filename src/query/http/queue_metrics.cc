#include "query/http/queue_metrics.h"

namespace stitch {

void WriteQueues(Answerer& answerer, Exposition& out) {
  using Json = Exposition::Json;
  std::vector<Json> queues;
  ForEachLine(
      answerer, {"queues", {{"range", "-1m..now"}}},
      [&](std::string_view line) { queues.push_back(Json::parse(line)); }, [](auto) {});
  const auto labels = [](const Json& queue) {
    return Json{{"queue", queue["queue"]}, {"tier", queue["tier"]}};
  };
  struct Metric {
    std::string_view field;
    const char* name;
    const char* help;
  };
  for (const auto& [field, name, help] : std::initializer_list<Metric>{
           {"waiting", "queue_waiting", "Messages whose jobs have not begun."},
           {"oldest_ns", "queue_oldest_seconds", "How long the oldest of them has waited."},
           {"wait_p50_ns", "queue_wait_p50_seconds", "The p50 wait of the last minute's jobs."},
           {"wait_p99_ns", "queue_wait_p99_seconds", "The p99 wait of the last minute's jobs."},
           {"made_per_second", "queue_made_per_second", "Messages put in the last minute."},
           {"started_per_second", "queue_started_per_second", "Jobs begun in the last minute."},
           {"workers", "queue_workers", "The mean number of workers in the last minute."},
           {"busy", "queue_busy_workers", "The mean number of those that ran a job."}}) {
    out.Family(name, help);
    for (const Json& queue : queues) {
      const Json& value = queue[std::string(field)];
      if (!value.is_null())
        out.Sample(labels(queue), field.ends_with("_ns") ? Seconds(value) : value.get<double>());
    }
  }
  out.Family("verdict_backlog_seconds", "The longest wait of a backlog that is going on, and why.");
  for (const Json& queue : queues) {
    const Json& backlog = queue["backlog"];
    if (backlog.is_null()) continue;
    Json with_change = labels(queue);
    with_change["change"] = backlog.value("/changes/0/change"_json_pointer, Json("unknown"));
    out.Sample(with_change, Seconds(backlog["peak_wait_ns"]));
  }
}

}  // namespace stitch
