#include "query/answers/bookmarks.h"

#include <algorithm>

namespace stitch {
namespace {

constexpr size_t kMostBookmarks = 4;
constexpr Nanos kLifetime = 10 * kSecond;

}  // namespace

void Bookmarks::Put(Key key, WindowRequests rest, Nanos now) {
  const std::scoped_lock lock(mutex_);
  if (bookmarks_.size() == kMostBookmarks) bookmarks_.pop_front();
  bookmarks_.push_back({std::move(key), std::move(rest), now});
}

std::optional<WindowRequests> Bookmarks::Take(const Key& key) {
  const std::scoped_lock lock(mutex_);
  const auto found = std::ranges::find(bookmarks_, key, &Bookmark::key);
  if (found == bookmarks_.end()) return std::nullopt;
  WindowRequests rest = std::move(found->rest);
  bookmarks_.erase(found);
  return rest;
}

void Bookmarks::Expire(Nanos now) {
  const std::scoped_lock lock(mutex_);
  bookmarks_.remove_if([&](const Bookmark& bookmark) { return now - bookmark.time > kLifetime; });
}

}  // namespace stitch
