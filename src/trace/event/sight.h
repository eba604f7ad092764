// What a collector cannot see on its host.
#pragma once

#include <array>
#include <cstdint>
#include <string_view>

namespace stitch {

// The numbers are stored, as bits of BatchHeader::blind, so keep the order.
enum class Blind : uint8_t {
  kMessages,
  kCpuFunctions,
  kOtherUsers,
  kProbes,
  // The rest hold only while the host runs a program that they concern.
  kGoroutines,
  kTls,
  kRuntime,
  kIoUring,
};

struct BlindSpot {
  Blind id;
  std::string_view name;    // In JSON and metrics.
  std::string_view unseen;  // Follows "cannot see".
  std::string_view remedy;
};

inline constexpr auto kBlindSpots = std::to_array<BlindSpot>({
    {Blind::kMessages, "messages", "endpoints, statuses or goroutines",
     "run the collector without --kernel-only"},
    {Blind::kCpuFunctions, "cpu_functions", "which functions use the CPU",
     "grant the collector CAP_SYS_ADMIN and perf_event_open"},
    {Blind::kOtherUsers, "other_users", "functions, goroutines or TLS in other users' processes",
     "grant the collector CAP_SYS_PTRACE and CAP_DAC_READ_SEARCH, and exempt it from AppArmor and "
     "SELinux"},
    {Blind::kProbes, "probes", "goroutines, or endpoints and statuses inside TLS",
     "grant the collector CAP_SYS_ADMIN and fanotify"},
    {Blind::kGoroutines, "goroutines", "the goroutines of some Go program",
     "the collector's log says which, and why"},
    {Blind::kTls, "tls", "endpoints and statuses inside some server's TLS",
     "only OpenSSL and Go's TLS are read, so terminate it in a proxy that uses one; the "
     "collector's log gives the port"},
    {Blind::kRuntime, "runtime",
     "the functions and locks of some Java, Python, Node.js, PHP or Ruby program",
     "the collector's log says which, and why"},
    {Blind::kIoUring, "io_uring", "what io_uring sends and receives", "use Linux 6.3 or later"},
});

using BlindSet = uint32_t;

constexpr BlindSet BitOf(Blind spot) { return BlindSet{1} << static_cast<int>(spot); }

}  // namespace stitch
