#pragma once

namespace stitch {

// Set on a thread while it does work that is not urgent.
inline thread_local void (*give_way)() = nullptr;

// Long work calls it about every millisecond, with no lock held. It may pause there.
inline void GiveWay() {
  if (give_way != nullptr) give_way();
}

}  // namespace stitch
