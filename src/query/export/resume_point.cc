#include "query/export/resume_point.h"

#include <unistd.h>

#include <fstream>

#include "base/core/hash.h"
#include "base/core/log.h"

namespace stitch {

ResumePoint::ResumePoint(const std::filesystem::path& folder, std::string_view errand) {
  if (!folder.empty()) file_ = folder / fmt::format("{:016x}", HashBytes(errand));
}

std::optional<Window> ResumePoint::Read() const {
  if (file_.empty()) return std::nullopt;
  std::ifstream in(file_);
  if (Window next = 0; in >> next && next >= 0 && next < WindowOf(INT64_MAX)) return next;
  if (in.is_open()) Log("{} is damaged, so the export cannot go on where it was", file_.string());
  return std::nullopt;
}

void ResumePoint::Write(Window next) {
  if (file_.empty()) return;
  const std::string draft = fmt::format("{}.{}", file_.string(), getpid());
  std::error_code error;
  std::filesystem::create_directories(file_.parent_path(), error);
  if (!error && !(std::ofstream(draft) << next << '\n' << std::flush))
    error.assign(errno, std::generic_category());
  if (!error) std::filesystem::rename(draft, file_, error);
  if (std::exchange(failing_, !!error) || !error) return;
  Log("cannot write {}: {}. After a restart, what was not yet sent will be missing; set "
      "XDG_STATE_HOME to a folder that lasts",
      file_.string(), error.message());
}

}  // namespace stitch
