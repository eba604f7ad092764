#pragma once

#include <optional>

#include "base/system/marked_work.h"

namespace stitch {

// From now on, a crash of MarkedWork runs this same build anew in this process, as StartAgain does.
// That needs no service manager, which may wait for minutes before a second restart. Returns the
// crash that ended the last run, if one did. Call it on the main thread, before any other starts.
std::optional<Crash> RestartAfterCrashes(bool (*is_slowed)());

}  // namespace stitch
