#pragma once

#include <functional>

namespace stitch {

// Runs `work` on a thread that nobody joins. Throws std::system_error if none can be started.
//
// Use this in place of std::thread::detach. glibc's pthread_detach reads the thread's memory after
// it has let the thread free it, and so can crash if the thread ends just then.
void RunDetached(std::function<void()> work);

}  // namespace stitch
