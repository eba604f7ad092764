// The methods and limits of the calls that come from outside the cluster.
#pragma once

#include <cstddef>
#include <cstdint>
#include <string_view>

#include "base/core/time.h"

namespace stitch {

inline constexpr uint32_t kIngestVersion = 1;

inline constexpr std::string_view kClusterMethod = "ingest.cluster";
inline constexpr std::string_view kClockMethod = "ingest.clock";
inline constexpr std::string_view kExpectMethod = "ingest.expect";
inline constexpr std::string_view kOpenMethod = "ingest.open";
inline constexpr std::string_view kAppendMethod = "ingest.append";
inline constexpr std::string_view kAccountMethod = "ingest.account";
inline constexpr std::string_view kReceiptsMethod = "ingest.receipts";
inline constexpr std::string_view kLookMethod = "ingest.look";
inline constexpr std::string_view kEnrolMethod = "enrol.host";
inline constexpr std::string_view kRevokeMethod = "peer.revoke";
inline constexpr std::string_view kStatusMethod = "query.status";
inline constexpr std::string_view kRetireMethod = "peer.retire";
inline constexpr std::string_view kDrainMethod = "peer.drain";
inline constexpr std::string_view kRawMethod = "peer.raw";

inline constexpr size_t kMaxStreamsInACall = 10000;
inline constexpr int kMaxReceipts = 16;        // In one call.
inline constexpr int kMaxScopeHashes = 128;    // In an Origin.
inline constexpr int kMaxAddresses = 256;      // In an OpenRequest.
inline constexpr size_t kMaxCredit = 3 << 20;  // No append is larger.
inline constexpr uint64_t kMaxSequence = uint64_t{1} << 60;
inline constexpr Nanos kMaxClockLead = 10 * kSecond;
// Of two clocks that are further apart, one is wrong.
inline constexpr Nanos kClockDispute = kMaxClockLead / 2;
// Batches that are no further behind the clock than this are about the present.
inline constexpr Nanos kLiveLag = 15 * kSecond;
// A running owner answers an append within about this long, with RETRY if need be. So a collector
// that has waited for twice as long, plus the time to send, should ask another node.
inline constexpr Nanos kCreditWait = 500 * kMillisecond;
// A replay that is stopped and run again within this time goes on with no seam.
inline constexpr Nanos kLeavePatience = 10 * kSecond;
// A collector that needs a tenure asks another stitcher at least this often, answered or not.
inline constexpr Nanos kOpenPeriod = 500 * kMillisecond;

}  // namespace stitch
