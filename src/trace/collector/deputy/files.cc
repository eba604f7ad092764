#include "trace/collector/deputy/files.h"

#include <array>
#include <deque>

#include "trace/collector/deputy/deputy.h"

namespace stitch {
namespace {

using deputy::Letter;
using deputy::Order;

Letter Ask(Order order, const std::filesystem::path& path, int64_t number = 0) {
  Letter answer = deputy::AskClerk({order, number, path.native()});
  if (answer.error == 0) return answer;
  errno = answer.error;
  return {};
}

std::optional<Descriptor> FileIn(Letter answer) {
  if (answer.files.empty()) return std::nullopt;
  return std::move(answer.files[0]);
}

}  // namespace

std::optional<Descriptor> OpenTraced(const std::filesystem::path& path) {
  return FileIn(Ask(Order::kOpen, path));
}

Descriptor MustOpenTraced(const std::filesystem::path& path) {
  std::optional<Descriptor> file = OpenTraced(path);
  if (!file) throw Error("cannot open {}: {}", path.string(), std::strerror(errno));
  return std::move(*file);
}

std::optional<Descriptor> OpenTracedAside(const std::filesystem::path& path) {
  return FileIn(Ask(Order::kOpenAside, path));
}

std::string TextOfTraced(const std::filesystem::path& path, size_t most) {
  const std::optional<Descriptor> file = OpenTraced(path);
  std::string text;
  for (std::array<char, 16 << 10> part; file && text.size() < most;) {
    const ssize_t bytes = read(file->get(), part.data(), std::min(part.size(), most - text.size()));
    if (bytes <= 0) break;
    text.append(part.data(), bytes);
  }
  return text;
}

std::string TextInProc(const std::filesystem::path& path) {
  return Ask(Order::kReadProc, path).text;
}

TracedPart PartOfTraced(const std::filesystem::path& path, uint64_t offset) {
  TracedPart part{.bytes = Ask(Order::kRead, path, static_cast<int64_t>(offset)).text};
  part.bytes.erase(0, part.bytes.copy(reinterpret_cast<char*>(&part.file), sizeof part.file));
  return part;
}

struct stat StatTraced(const std::filesystem::path& path) {
  struct stat status{};
  Ask(Order::kStat, path).text.copy(reinterpret_cast<char*>(&status), sizeof status);
  return status;
}

std::filesystem::path ReadTracedLink(const std::filesystem::path& path) {
  return Ask(Order::kReadLink, path).text;
}

std::vector<TracedEntry> ListTraced(const std::filesystem::path& folder, size_t enough) {
  std::vector<TracedEntry> entries;
  for (bool more = true; more && entries.size() < enough;) {
    const Letter answer = Ask(Order::kList, folder, std::ssize(entries));
    more = answer.number != 0;
    for (std::string_view rest = answer.text; !rest.empty();) {
      std::string_view name = rest.substr(0, rest.find('\0'));
      rest.remove_prefix(std::min(name.size() + 1, rest.size()));
      const bool is_folder = name.ends_with('/');
      name.remove_suffix(is_folder);
      entries.push_back({folder / name, is_folder});
    }
  }
  return entries;
}

std::vector<std::filesystem::path> FilesBelow(const std::filesystem::path& folder, size_t& left) {
  std::vector<std::filesystem::path> files;
  for (std::deque folders = {folder}; !folders.empty(); folders.pop_front()) {
    for (TracedEntry& entry : ListTraced(folders.front(), left)) {
      if (left == 0) return files;
      --left;
      entry.is_folder ? folders.push_back(std::move(entry.path))
                      : files.push_back(std::move(entry.path));
    }
  }
  return files;
}

}  // namespace stitch
