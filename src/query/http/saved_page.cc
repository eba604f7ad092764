#include "query/http/saved_page.h"

#include <absl/strings/escaping.h>
#include <absl/strings/str_cat.h>
#include <absl/strings/str_replace.h>
#include <openssl/sha.h>

#include <nlohmann/json.hpp>
#include <set>

#include "query/answers/typed_range.h"
#include "web/assets.h"

namespace stitch {
namespace {

using Json = nlohmann::json;

constexpr std::string_view kPage = R"(<!doctype html>
<html lang="en">
<head>
  <meta charset="utf-8">
  <meta name="viewport" content="width=device-width, initial-scale=1">
  <meta http-equiv="Content-Security-Policy"
        content="default-src 'none'; style-src data:; script-src data: 'sha256-{}'; base-uri 'none'; form-action 'none'">
  <title>stitch</title>
  <link rel="stylesheet" href="{}">
  <script type="importmap">{}</script>
  <script src="{}"></script>
  <script type="module" src="{}"></script>
</head>
<body><main></main></body>
</html>
)";

// No name can end an element or an attribute in this form.
std::string DataUrl(std::string_view type, const std::string& body) {
  return fmt::format("data:text/{};charset=utf-8;base64,{}", type, absl::Base64Escape(body));
}

std::string Asset(std::string_view name) {
  return std::string(web::FindAsset(fmt::format("/{}", name))->body);
}

// One object, by their paths in the API.
Page AnswersFor(Answerer& answerer, const Question& question) {
  Json answers;
  const auto ask = [&](const std::string& path, Question each) {
    std::erase_if(each.parameters, [](const auto& parameter) { return parameter.second.empty(); });
    Json rows = Json::array();
    std::string note;
    ForEachLine(
        answerer, each, [&](auto line) { rows.push_back(Json::parse(line)); },
        [&](auto text) { note = text; });
    answers[path] = {{"rows", rows}, {"note", note}};
    return rows;
  };
  const Json why = ask("why", question).at(0);
  const auto text = [&](const char* key) {
    return why[key].is_null() || why.contains("peers") ? "" : why[key].get<std::string>();
  };
  const Nanos from = why["range"]["from_ns"];
  const Nanos to = why["range"]["to_ns"];
  const Json& start = (why.contains("of_requests") ? why["backlogs"][0] : why)["began_ns"];
  const Nanos began = start.is_null() ? from : std::min(from, start.get<Nanos>());
  if (from >= to) throw NotFound("there are no results to save in that range");
  const Nanos margin = std::max(to - began, 90 * kSecond);
  const auto over = [&](const char* name, Nanos begin, Nanos end) {
    return Question{name,
                    {{"range", UnixRange(begin, end)},
                     {"entry", text("entry")},
                     {"endpoint", text("endpoint")}}};
  };
  ask("heatmap", over("heatmap", began - margin, to + margin));
  ask("blame", over("blame", from, to));
  Question slowest = over("requests", from, to);
  slowest.parameters.insert({{"slowest", "8"}, {"brief", "true"}});
  std::vector<std::string> ids;
  for (const Json& request : ask("requests", slowest)) ids.push_back(request["id"]);
  for (const Json& cause : why["causes"])
    ids.insert(ids.end(), cause["examples"].begin(), cause["examples"].end());
  for (const Json& backlog : why.value("backlogs", Json::array())) {
    if (!backlog["examples"].empty()) ids.push_back(backlog["examples"][0]);
  }
  // A request can be huge, so it is not parsed.
  const auto rooms = std::make_shared<std::vector<AnswerRoom::Reservation>>();
  Page all{.lines = answers.dump(), .room = rooms};
  all.lines.pop_back();
  for (std::set<std::string> seen; const std::string& id : ids) {
    // The file will say that it lacks one that has expired, or that had no room beside the others.
    try {
      if (!seen.insert(id).second) continue;
      const Page one = answerer.Ask({"show", {{"id", id}}});
      if (one.room) rooms->push_back(one.room);
      absl::StrAppend(&all.lines, R"(,"requests/)", id, R"(":{"note":)", Json(one.note).dump(),
                      R"(,"rows":[)", one.lines, "]}");
    } catch (const NotFound&) {
      continue;
    } catch (const NoRoom&) {
      if (rooms->empty()) throw;
    }
  }
  all.lines += '}';
  return all;
}

}  // namespace

Page SavedPage(Answerer& answerer, Question why) {
  why.name = "why";
  Json imports;
  for (const std::string_view name : web::AssetNames()) {
    if (!name.ends_with(".js") || name.ends_with(".min.js")) continue;
    imports[name] =
        DataUrl("javascript", absl::StrReplaceAll(Asset(name), {{"from './", "from '"}}));
  }
  const std::string map = Json{{"imports", imports}}.dump();
  std::string hash(SHA256_DIGEST_LENGTH, '\0');
  SHA256(reinterpret_cast<const uint8_t*>(map.data()), map.size(),
         reinterpret_cast<uint8_t*>(hash.data()));
  const std::string style =
      absl::StrReplaceAll(Asset("page.css"), {{R"(@import "charts.css";)", Asset("charts.css")}});
  // Each form replaces the last, so that few are held at once.
  Page page = AnswersFor(answerer, why);
  std::string& text = page.lines;
  text = Json(std::move(text)).dump();
  text = absl::StrCat(Asset("d3.min.js"), "\n;", Asset("dagre.min.js"),
                      "\n;var savedAnswers = JSON.parse(", text, ");");
  text = DataUrl("javascript", text);
  text = fmt::format(kPage, absl::Base64Escape(hash), DataUrl("css", style), map, text,
                     DataUrl("javascript", "import 'saved.js';"));
  return page;
}

}  // namespace stitch
