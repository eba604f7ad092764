// Finds the requests that have lain in a socket for long, because their server is too busy to
// accept or read them. They have no hop yet, and their callers would seem to wait for nothing.
#pragma once

#include <vector>

#include "analysis/slice/host.h"

namespace stitch::slice {

struct Unread {
  const Object* object = nullptr;
  const Thread* reader = nullptr;  // One of those that could read it.
};

// The oldest first. They are dealt in order to the busy threads that read that server's requests.
std::vector<Unread> FindUnreadRequests(Host& host);

}  // namespace stitch::slice
