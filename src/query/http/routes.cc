#include "query/http/routes.h"

#include <arpa/inet.h>
#include <strings.h>

#include <algorithm>
#include <nlohmann/json.hpp>
#include <ranges>
#include <regex>

#include "base/system/security.h"
#include "query/answers/json_writer.h"
#include "query/export/files.h"
#include "query/http/counters.h"
#include "query/http/metrics.h"
#include "query/http/saved_page.h"
#include "web/assets.h"

namespace stitch {
namespace {

constexpr std::string_view kApi = "/api/v1/";
constexpr std::string_view kRetire = "/api/v1/retire";
constexpr std::string_view kOverdue = "/api/v1/overdue";
constexpr const char* kText = "text/plain; charset=utf-8";

// A rebinding attack needs a name of the attacker's; it cannot make a browser send these.
bool IsOwnName(std::string host) {
  if (host.starts_with('[')) return true;
  host = host.substr(0, host.find(':'));
  in_addr ipv4{};
  return host.empty() || strcasecmp(host.c_str(), "localhost") == 0 ||
         inet_pton(AF_INET, host.c_str(), &ipv4) == 1;
}

std::string_view PathOf(std::string_view target) { return target.substr(0, target.find('?')); }

// A plus is a space, as in forms. Between a time of day and digits it can only be a zone's sign.
std::string Decoded(std::string_view text) {
  static const std::regex zone(R"(((?::|%3[Aa])\d\d(?:\.\d{1,9})?(?:%20)?)\+(?=\d))");
  std::string escaped = std::regex_replace(std::string(text), zone, "$1%2B");
  std::ranges::replace(escaped, '+', ' ');
  return Unescape(escaped);
}

Question QuestionOf(std::string_view target) {
  Question question;
  target.remove_prefix(std::min(PathOf(target).size() + 1, target.size()));
  for (const auto part : std::views::split(target, '&')) {
    const std::string_view pair(part.begin(), part.end());
    if (pair.empty()) continue;
    const size_t equals = std::min(pair.find('='), pair.size());
    question.parameters[Decoded(pair.substr(0, equals))] =
        Decoded(pair.substr(std::min(equals + 1, pair.size())));
  }
  return question;
}

HttpReply InParts(std::string first, const Parts& next) {
  HttpReply reply{.body = std::move(first)};
  if (std::string second = next(); !second.empty()) {
    reply.more = [second = std::move(second), next]() mutable {
      return InParts(std::move(second), next);
    };
  }
  return reply;
}

}  // namespace

HttpReply ErrorReply(int status, std::string_view message) {
  HttpReply reply{.status = status};
  JsonWriter json(reply.body);
  json.Line([&] { json.Field("error", message); });
  return reply;
}

Routes::Routes(const HttpOptions& options, Answerer& answerer, std::function<bool()> ready)
    : answerer_(answerer),
      counters_(std::make_shared<Counters>()),
      ready_(std::move(ready)),
      alive_(options.alive),
      repair_deadline_(SteadyClock() + options.repair_patience),
      retire_(options.retire),
      overdue_(options.overdue),
      askers_(options),
      check_host_(!askers_.need_token() && IsLoopback(options.address)) {
  if (options.insecure || IsLoopback(options.address)) return;
  if (!askers_.need_token()) {
    throw UsageError("{} is not a loopback address: give --token-file or --insecure",
                     options.address);
  }
  if (options.certs.empty()) {
    throw UsageError(
        "{} is not a loopback address, and the token would travel in clear: give --http-certs or "
        "--insecure",
        options.address);
  }
}

std::optional<HttpReply> Routes::AnswerAtOnce(const HttpRequest& request) {
  const std::string_view path = PathOf(request.target);
  const bool retires = path == kRetire && retire_;
  if (retires ? request.method != "POST" : request.method != "GET" && request.method != "HEAD") {
    HttpReply refusal =
        ErrorReply(405, retires ? "only POST is served here" : "only GET is served");
    refusal.allow = retires ? "POST" : "GET, HEAD";
    return refusal;
  }
  if (path == "/healthz") {
    return alive_() ? HttpReply{.type = kText, .body = "alive\n"}
                    : ErrorReply(503, "this stitcher's loop is stuck");
  }
  if (path == "/readyz") return std::nullopt;
  if (check_host_ && !IsOwnName(request.host)) {
    return ErrorReply(403,
                      "use localhost or an IP address as the host, or serve with --token-file");
  }
  if (path != "/metrics" && !path.starts_with(kApi)) {
    const std::optional<web::Asset> asset = web::FindAsset(path);
    if (!asset) return ErrorReply(404, "there is no such page");
    return HttpReply{.type = std::string(asset->type), .body = std::string(asset->body)};
  }
  const bool operates = retires || (path == kOverdue && overdue_);
  if (const auto refusal = operates ? askers_.AdmitOperator(request) : askers_.Admit(request))
    return ErrorReply(refusal->status, refusal->reason);
  return std::nullopt;
}

// While a member is down or its disk is bad, a repair may never end. If all stitchers had
// restarted, none would then serve. So one stops waiting: the one that a rolling update takes last.
bool Routes::AwaitsRepair() const {
  auto status = nlohmann::json::parse(answerer_.Ask({"status"}).lines);
  // No repair ends before an upgrade does, so a rolling one must not wait for it.
  if (!status["not_upgraded"].empty()) return false;
  const bool may_last = std::ranges::any_of(status["nodes"], [](const nlohmann::json& node) {
    return !node.value("live", true) || node.value("disk_full", false);
  });
  const auto first = std::ranges::min_element(status["nodes"], {}, [](const nlohmann::json& node) {
    const std::string address = node.value("address", "");
    return std::tuple(!node.value("live", true), address.size(), address);
  });
  const bool gives_up = may_last && SteadyClock() >= repair_deadline_ &&
                        first->value("id", "") == status.value("answered_by", "");
  return status["repairing"] == true && !gives_up;
}

HttpReply Routes::Answer(const HttpRequest& request) const try {
  const std::string_view path = PathOf(request.target);
  if (path == "/readyz") {
    if (!ready_()) return ErrorReply(503, "not ready");
    if (!repaired_ && QuestionOf(request.target).parameters.contains("repaired")) {
      if (AwaitsRepair()) return ErrorReply(503, "repairing");
      repaired_ = true;
    }
    return {.type = kText, .body = "ready\n"};
  }
  if (path == "/metrics") {
    return {.type = "text/plain; version=0.0.4; charset=utf-8",
            .body = Metrics(answerer_, *counters_, ready_())};
  }
  if (request.method == "POST") return Retire(request);
  if (path == kOverdue && overdue_) return ListOverdue(request);
  return AnswerApi(path.substr(kApi.size()), QuestionOf(request.target));
} catch (const UsageError& error) {
  return ErrorReply(400, error.what());
} catch (const NotFound& error) {
  return ErrorReply(404, error.what());
} catch (const std::exception& error) {
  return ErrorReply(503, error.what());
}

HttpReply Routes::Retire(const HttpRequest& request) const {
  auto body = nlohmann::json::parse(request.body, nullptr, false);
  // No other site can make a browser post this type.
  if (!request.type.starts_with("application/json") || !body.is_object() ||
      !body["hosts"].is_array() || body["hosts"].empty() ||
      !std::ranges::all_of(body["hosts"], [](const auto& host) { return host.is_string(); })) {
    throw UsageError(R"(post application/json such as {{"hosts": ["web-1", "web-2"]}})");
  }
  const Retirement done = retire_(body["hosts"].get<std::vector<std::string>>());
  HttpReply reply{.status = done.error.empty() ? 200 : 409};
  JsonWriter json(reply.body);
  json.Line([&] { json.Values("retiring", done.hosts).Optional("error", done.error); });
  return reply;
}

HttpReply Routes::ListOverdue(const HttpRequest& request) const {
  const std::string pool = QuestionOf(request.target).parameters["pool"];
  if (pool.empty()) throw UsageError("give the collectors' --pool as `pool`");
  HttpReply reply{.type = "application/x-ndjson"};
  JsonWriter json(reply.body);
  for (const Overdue& one : overdue_(pool)) {
    json.Line([&] {
      json.Field("host", one.host)
          .Field("id", fmt::format("{:016x}", one.id))
          .Field("stream", fmt::format("{:016x}", one.stream))
          .Field("boot", fmt::format("{:016x}", one.boot))
          .Field("lag_ns", one.lag)
          .Field("succeeded", one.succeeded);
    });
  }
  return reply;
}

HttpReply Routes::AnswerApi(std::string_view path, Question question) const {
  constexpr std::string_view kRequest = "requests/";
  constexpr std::string_view kTrace = "/trace";
  if (path == "stacks") {
    Page page = FoldedStacks(answerer_, question);
    return {.type = kText, .body = std::move(page.lines), .note = page.note};
  }
  if (path == "report") {
    Page page = SavedPage(answerer_, question);
    return {.type = "text/html; charset=utf-8", .body = std::move(page.lines), .room = page.room};
  }
  question.name = path;
  constexpr std::array kLists = {"requests", "windows", "blame",   "samples", "incidents",
                                 "services", "profile", "silence", "queues"};
  if (std::ranges::count(kLists, path) > 0) return List(question);
  if (path.starts_with(kRequest)) {
    path.remove_prefix(kRequest.size());
    const bool trace = path.ends_with(kTrace);
    question.name = "show";
    question.parameters["id"] = path.substr(0, path.size() - (trace ? kTrace.size() : 0));
    if (trace) {
      const Parts next = PerfettoTrace(answerer_, question);
      return InParts(next(), next);
    }
  }
  Page page = answerer_.Ask(question);
  return {.body = std::move(page.lines), .note = page.note, .room = page.room};
}

HttpReply Routes::List(Question question, std::string missing) const {
  Page page = answerer_.Ask(question);
  HttpReply reply{.type = "application/x-ndjson", .body = std::move(page.lines), .note = page.note};
  if (!page.missing.empty()) missing = page.missing;
  if (!page.next.empty()) {
    question.parameters["after"] = page.next;
    reply.more = [=, this] { return List(question, missing); };
  } else if (!missing.empty()) {
    reply.more = [missing]() -> HttpReply { throw Incomplete(missing); };
  }
  return reply;
}

}  // namespace stitch
