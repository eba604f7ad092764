#include "query/http/saved_page.h"

#include <absl/strings/escaping.h>
#include <absl/strings/str_replace.h>
#include <openssl/sha.h>

#include <nlohmann/json.hpp>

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

// By their paths in the API.
Json AnswersFor(Answerer& answerer, const Question& question) {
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
  const Nanos began =
      why["began_ns"].is_null() ? from : std::min(from, why["began_ns"].get<Nanos>());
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
  for (const std::string& id : ids) {
    try {
      ask("requests/" + id, {"show", {{"id", id}}});
    } catch (const NotFound&) {
      continue;  // It has expired, and the file will say that it lacks it.
    }
  }
  return answers;
}

}  // namespace

std::string SavedPage(Answerer& answerer, Question why) {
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
  const std::string globals =
      fmt::format("{}\n;{}\n;var savedAnswers = JSON.parse({});", Asset("d3.min.js"),
                  Asset("dagre.min.js"), Json(AnswersFor(answerer, why).dump()).dump());
  return fmt::format(kPage, absl::Base64Escape(hash), DataUrl("css", style), map,
                     DataUrl("javascript", globals), DataUrl("javascript", "import 'saved.js';"));
}

}  // namespace stitch
