// Why a collector does not read the TLS or the goroutines of some process.
#pragma once

#include <array>
#include <cstdint>
#include <string_view>

namespace stitch {

// The numbers are stored, so keep the order.
enum class Obstacle : uint8_t {
  kOther,
  kOtherLibrary,
  kUnknownCode,
  kOtherUser,
  kNoRightToProbe,
  kFileServer,
  kTooMany,
  kShortLived,
  kEarlierRelease,
  kBusyScheduler,
  kNotTied,
  kEnded,
};

struct ObstacleText {
  std::string_view name;  // In JSON.
  std::string_view why;
};

inline constexpr auto kObstacles = std::to_array<ObstacleText>({
    {"other", "something failed"},
    {"other_library",
     "it uses neither OpenSSL nor Go's TLS, so terminate its TLS in a proxy that does"},
    {"unknown_code", "its build of Go or OpenSSL is not one that this release of stitch knows"},
    {"other_user", "the collector may not read its files, which needs CAP_SYS_PTRACE"},
    {"no_right_to_probe", "on this kernel, probes need CAP_SYS_ADMIN and fanotify"},
    {"file_server", "its code is on a file server, which needs --risky-probes"},
    {"too_many", "too many other processes have probes"},
    {"short_lived", "it has yet to get probes, which takes longer if many processes come and go"},
    {"earlier_release", "a collector still has probes in an earlier version of its file"},
    {"busy_scheduler", "it switches goroutines so often that probes would slow it"},
    {"not_tied",
     "it has probes, but that TLS traffic bypasses them, or cannot be matched to its socket"},
    {"ended", "it has ended. A server that forks for each connection gets its probes too late"},
});

constexpr const ObstacleText& TextOf(Obstacle obstacle) {
  return kObstacles[static_cast<size_t>(obstacle)];
}

// They share BatchHeader::blind with the spots of sight.h, and have its upper half.
constexpr uint32_t BitOf(Obstacle obstacle) { return 1U << (16 + static_cast<int>(obstacle)); }

struct Unread {
  uint32_t pid = 0;
  uint16_t port = 0;  // On which it serves that TLS. 0 if this is about its goroutines.
  Obstacle obstacle = Obstacle::kOther;
};

}  // namespace stitch
