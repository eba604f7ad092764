#include "trace/collector/authorship.h"

#include <unistd.h>

#include <algorithm>
#include <array>

#include "base/core/hash.h"
#include "trace/collector/proc.h"

namespace stitch {
namespace {

namespace fs = std::filesystem;

// How long after its entry a deploy may write the application's other files, and its libraries.
constexpr Nanos kCopyTime = 10 * kSecond;
constexpr Nanos kInstallTime = 600 * kSecond;

Nanos WrittenAt(const struct stat& file) {
  return file.st_mtim.tv_sec * kSecond + file.st_mtim.tv_nsec;
}

// What is there may be of an earlier run, and then its age tells nothing. These are the folders of
// Symfony, Twig, Smarty, Laravel, Drupal, Magento, Mako and their like.
bool IsInCache(const fs::path& path) {
  constexpr auto kCaches = std::to_array<std::string_view>(
      {"/cache/", "/caches/", "_cache/", "-cache/", "/compiled/", "/compile/", "/templates_c/",
       "/storage/framework/", "/php/twig/", "/generated/", "/mako_modules/"});
  return std::ranges::any_of(kCaches, [&](std::string_view folder) {
    return path.native().find(folder) != std::string::npos;
  });
}

}  // namespace

Authorship::Authorship(const fs::path& folder) : user_(FileUserOf(folder)) {
  const auto [pid, uptime] = FounderOf(folder);
  family_ = Mix(Mix(pid, uptime), user_);
  timespec now{};
  clock_gettime(CLOCK_BOOTTIME, &now);
  // The kernel rounds a start down to a tick, and no program has compiled a file within one.
  const Nanos tick = kSecond / sysconf(_SC_CLK_TCK);
  started_ = WallClock() - (now.tv_sec * kSecond + now.tv_nsec) + uptime + tick;
}

bool Authorship::IsNew(const struct stat& file) const { return WrittenAt(file) > started_; }

bool Authorship::NoteEntry(const struct stat& file, const fs::path& path) {
  if (!IsNew(file) || IsInCache(path) || WrittenAt(file) <= deployed_) return false;
  deployed_ = WrittenAt(file);
  return true;
}

bool Authorship::WasGiven(const struct stat& file, const fs::path& path, bool is_library) const {
  if (file.st_uid != user_) return true;
  // Libraries have such folders for their code that handles caches.
  if (!is_library && IsInCache(path)) return false;
  return !IsNew(file) || WrittenAt(file) <= deployed_ + (is_library ? kInstallTime : kCopyTime);
}

}  // namespace stitch
