#include "trace/collector/statements/book.h"

#include <fcntl.h>

#include <fstream>

#include "base/core/descriptor.h"
#include "base/core/log.h"

namespace stitch::statements {

namespace fs = std::filesystem;

void Book::Add(uint64_t id, std::string_view shape) {
  if (folder_.empty()) return;
  if (lacks_some_ && lacks_some_.exchange(false)) added_.clear();
  if (waiting_bytes_ > kMostBytes || !added_.insert(id).second) return;
  std::string line = fmt::format("{:016x} {}\n", id, shape);
  waiting_bytes_ += line.size();
  scribe_.Post([this, file = fs::path(folder_) / kBookName, line = std::move(line)] {
    Write(file, line);
    waiting_bytes_ -= line.size();
  });
}

void Book::Write(const fs::path& file, std::string_view line) try {
  const Descriptor out(
      open(file.c_str(), O_WRONLY | O_CREAT | O_APPEND | O_NOFOLLOW | O_CLOEXEC, 0600),
      "open " + file.string());
  Must(write(out.get(), line.data(), line.size()), "write " + file.string());
  if (fs::file_size(file) < kMostBytes) return;
  fs::rename(file, file.string() + ".old");
  lacks_some_ = true;
} catch (const std::exception& error) {
  lacks_some_ = true;
  if (!std::exchange(failed_, true)) Log("some statements cannot be looked up: {}", error.what());
}

std::optional<std::string> LookUp(const fs::path& folder, uint64_t id) {
  const std::string start = fmt::format("{:016x} ", id);
  for (const fs::path& file :
       fs::recursive_directory_iterator(folder, fs::directory_options::skip_permission_denied)) {
    if (file.stem() != kBookName) continue;
    std::ifstream lines(file);
    for (std::string line; std::getline(lines, line);) {
      if (line.starts_with(start)) return line.substr(start.size());
    }
  }
  return std::nullopt;
}

}  // namespace stitch::statements
