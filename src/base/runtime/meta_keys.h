// The prefixes of the meta store's keys that several parts must know. docs/formats/replication.md
// lists all keys, with what becomes of each in a rebuild.
#pragma once

namespace stitch {

inline constexpr const char* kDeparturePrefix = "stitch/departed/";
inline constexpr const char* kEnrolmentPrefix = "stitch/enrolled/";
// An exporter's place, and its copy in the registry.
inline constexpr const char* kPlacePrefix = "stitch/exports/";
inline constexpr const char* kKeptPlacePrefix = "stitch/places/";

}  // namespace stitch
