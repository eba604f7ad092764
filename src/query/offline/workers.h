#pragma once

#include <cstddef>
#include <functional>

namespace stitch::offline {

// Calls `work` with each number below `count`, on all cores. When all have ended, throws what the
// lowest number that failed threw.
void InParallel(size_t count, const std::function<void(size_t)>& work);

}  // namespace stitch::offline
