// What some functions and locks of common runtimes mean. It adds words, and moves no share.
#pragma once

#include <string>

#include "analysis/explain/narrow.h"

namespace stitch {

bool IsTheGil(const Owner& lock);

// What of the cause is still only inferred, given its stacks.
Guess GuessOf(const Cause& cause);
// Whether a `wait` is for a database's lock on a row or table.
bool IsASessionsLock(const Cause& cause);

// A clause to follow the cause, or nothing.
std::string Gloss(const Cause& cause);

}  // namespace stitch
