#pragma once

#include <functional>
#include <string>

#include "base/core/time.h"

namespace stitch::payments {

// Starts a named thread that runs until `body` returns or the process ends.
void Spawn(std::string name, std::function<void()> body);

// Does a fixed amount of arithmetic, which takes about that long when it has a CPU to itself.
void Compute(Nanos duration);

void Sleep(Nanos duration);

}  // namespace stitch::payments
