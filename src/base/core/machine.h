#pragma once

namespace stitch {

// What this program was built for. If not, x86-64.
#ifdef __aarch64__
inline constexpr bool kArm64 = true;
#else
inline constexpr bool kArm64 = false;
#endif

}  // namespace stitch
