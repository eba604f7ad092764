// A host is known by the key in its spool. Its name is only a label: it can change, and other hosts
// can have it too. See docs/security.md.
#pragma once

#include <fmt/core.h>

#include <string>
#include <string_view>

#include "base/core/hash.h"
#include "base/core/keyed_hash.h"

namespace stitch {

// A type of its own, since streams, enrolments and the hashes of names are 64 bits too.
enum class HostId : uint64_t {};
inline constexpr HostId kNoHost{};

// For a message's field.
constexpr uint64_t Number(HostId id) { return static_cast<uint64_t>(id); }

// The id may be shown to anyone, since the key cannot be worked out from it.
inline HostId IdOfKey(std::string_view key) { return HostId{KeyedHash(key, "host") | 1}; }

// A replay has no key, nor has a collector before 0.6.0. Such a host is known by its name.
inline HostId IdOfName(std::string_view name) { return HostId{HashBytes(name) | 1}; }

inline std::string IdText(uint64_t id) { return fmt::format("{:016x}", id); }
inline std::string IdText(HostId id) { return IdText(Number(id)); }

}  // namespace stitch
