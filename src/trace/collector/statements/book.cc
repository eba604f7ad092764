#include "trace/collector/statements/book.h"

#include <fcntl.h>

#include <fstream>

#include "base/core/descriptor.h"
#include "base/core/log.h"

namespace stitch::statements {

namespace fs = std::filesystem;

void Book::Add(uint64_t id, std::string_view shape) {
  if (folder_.empty() || written_.contains(id)) return;
  const fs::path file = fs::path(folder_) / kBookName;
  const std::string line = fmt::format("{:016x} {}\n", id, shape);
  try {
    const Descriptor out(
        open(file.c_str(), O_WRONLY | O_CREAT | O_APPEND | O_NOFOLLOW | O_CLOEXEC, 0600),
        "open " + file.string());
    Must(write(out.get(), line.data(), line.size()), "write " + file.string());
    written_.insert(id);
    if (fs::file_size(file) < kMostBytes) return;
    fs::rename(file, file.string() + ".old");
    written_.clear();
  } catch (const std::exception& error) {
    if (!std::exchange(failed_, true)) Log("some statements cannot be looked up: {}", error.what());
  }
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
