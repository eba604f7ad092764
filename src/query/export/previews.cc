#include "query/export/previews.h"

#include <algorithm>
#include <nlohmann/json.hpp>

#include "analysis/graph/doubts.h"
#include "query/answers/words.h"

namespace stitch {
namespace {

// Those that further events may end. Any other stays when the request is stored.
constexpr Doubt kPassingDoubts[] = {Doubt::kMissingCallee, Doubt::kOpenCallee,
                                    Doubt::kMissingCaller, Doubt::kEndUnseen};

}  // namespace

bool Previews::Admit(std::string_view line, bool of_stored, bool last) {
  // The rest of the line is a hundred times as long, and other threads parse that.
  const auto head =
      nlohmann::json::parse(std::string(line.substr(0, line.find(",\"events\":"))) + "}");
  const RequestId id = ParseId(head.at("id").get<std::string>()).value();
  if (sent_.contains(id.hash)) return false;
  const bool stored = of_stored || head.at("final");
  if (stored && last) return true;
  const auto has = [&](Doubt doubt) {
    const nlohmann::json name = kDoubtTexts[static_cast<size_t>(doubt)].name;
    return std::ranges::count(head.at("doubts"), name) > 0;
  };
  if (!stored && std::ranges::any_of(kPassingDoubts, has)) {
    ++held_back_;
    return false;
  }
  admitted_.push_back(id);
  return true;
}

void Previews::Conclude(bool delivered) {
  for (const RequestId& id : std::exchange(admitted_, {})) {
    if (delivered) sent_[id.hash] = id.window;
  }
}

void Previews::Forget(Window before) {
  if (before < forgotten_ + kHorizonWindows) return;
  forgotten_ = before;
  absl::erase_if(sent_, [&](const auto& one) { return one.second < before - kHorizonWindows; });
}

}  // namespace stitch
