#include "query/export/resume_point.h"

#include <unistd.h>

#include <fstream>
#include <nlohmann/json.hpp>

#include "base/core/hash.h"

namespace stitch {

ResumePoint::ResumePoint(Answerer& cluster, const std::string& errand, const std::string& id,
                         const std::filesystem::path& folder,
                         const std::vector<std::string>& file_names)
    : cluster_(cluster),
      question_{
          "place",
          {{"errand", std::to_string(HashBytes(errand))}, {"id", std::to_string(HashBytes(id))}}} {
  for (const std::string& name : file_names) {
    if (!folder.empty())
      files_.push_back(folder / fmt::format("{:016x}", HashBytes(id, HashBytes(name))));
  }
}

std::optional<ResumePoint::Place> ResumePoint::Read() const {
  std::optional<Place> place;
  for (const std::filesystem::path& file : files_) {
    Window next = 0;
    if (!place && std::ifstream(file) >> next && next >= 0 && next < WindowOf(INT64_MAX))
      place = {next, true};
  }
  try {
    const auto kept = nlohmann::json::parse(cluster_.Ask(question_).lines);
    if (!kept["next"].is_null())
      return Place{std::max(kept["next"].get<Window>(), place.value_or(Place()).next), true};
    if (!place && !kept["earliest"].is_null()) return Place{kept["earliest"]};
  } catch (const Error&) {
    if (!place) throw;
  }
  return place;
}

void ResumePoint::Write(Window next) {
  std::error_code error;
  for (const std::filesystem::path& file : files_) {
    const std::string draft = fmt::format("{}.{}", file.string(), getpid());
    if (!error) std::filesystem::create_directories(file.parent_path(), error);
    if (!error && !(std::ofstream(draft) << next << '\n' << std::flush))
      error.assign(errno, std::generic_category());
    if (!error) std::filesystem::rename(draft, file, error);
  }
  Question write = question_;
  write.parameters["next"] = std::to_string(next);
  try {
    cluster_.Ask(write);
    failing_ = false;
  } catch (const Error& refusal) {
    if (!std::exchange(failing_, true))
      Log("the cluster cannot keep this export's place: {}", refusal.what());
  }
}

}  // namespace stitch
