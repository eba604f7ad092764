#pragma once

#include <list>
#include <mutex>
#include <optional>
#include <string>

#include "query/answers/window_requests.h"

namespace stitch {

// A large fleet's window fills a hundred pages of a list. This keeps the rest of it from one page
// to the next, for a few lists and a short time. Any thread may call.
class Bookmarks {
 public:
  struct Key {
    std::string cursor;
    RequestFilter filter;

    bool operator==(const Key&) const = default;
  };

  void Put(Key key, WindowRequests rest, Nanos now);
  std::optional<WindowRequests> Take(const Key& key);
  // Frees those of lists that were given up.
  void Expire(Nanos now);

 private:
  struct Bookmark {
    Key key;
    WindowRequests rest;
    Nanos time = 0;
  };

  std::mutex mutex_;
  std::list<Bookmark> bookmarks_;  // The oldest first.
};

}  // namespace stitch
