// Who holds each locked part of a file, and who sleeps between tries for one, as SQLite does.
#pragma once

#include "analysis/slice/host.h"

namespace stitch::slice {

void EnterFileLock(Thread& thread, const Event& entry);

// Of a lock or an unlock, whatever its result.
void ExitFileLock(Host& host, Thread& thread, Object& file, const Event& exit);

}  // namespace stitch::slice
