// A host is known by the key in its spool. Its name is only a label: it can change, and other hosts
// can have it too. See docs/security.md.
#pragma once

#include <fmt/core.h>

#include <string>
#include <string_view>

#include "base/core/hash.h"
#include "base/core/keyed_hash.h"

namespace stitch {

using HostId = uint64_t;
inline constexpr HostId kNoHost{};

// The id may be shown to anyone, since the key cannot be worked out from it.
inline HostId IdOfKey(std::string_view key) { return KeyedHash(key, "host") | 1; }

// A replay has no key, nor has a collector before 0.6.0. Such a host is known by its name.
inline HostId IdOfName(std::string_view name) { return HashBytes(name) | 1; }

inline std::string IdText(uint64_t id) { return fmt::format("{:016x}", id); }

}  // namespace stitch
