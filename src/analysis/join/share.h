// One partition's share of a lot: docs/formats/join.md.
//
// A lot is the hops of one window that were split together. They stay at one partition, their
// home, until a request takes them. Only their keys go to the partitions of their connections.
#pragma once

#include <cstdint>
#include <string_view>
#include <vector>

#include "analysis/graph/host_window.h"
#include "analysis/graph/skeleton.h"
#include "analysis/join/partition.h"
#include "analysis/join/remainder.h"
#include "base/core/bytes.h"
#include "trace/event/window.h"

namespace stitch::join {

// If a hop is served on this connection, then the server that its caller dialled is traced.
struct Probe {
  uint64_t connection = 0;
  uint64_t server = 0;  // ServerKey
};

// What matching and pulling need to know about a hop.
struct HopKey {
  Link link;
  std::string_view calls;  // For CallRange::Decode. Of an open hop, only the one that it awaits.
  uint32_t id = 0;         // In its lot.
  Guise guise = 0;         // Of its client, unless it is open.
  uint8_t bits = 0;

  bool open() const { return bits & kOpen; }
  bool set_up() const { return bits & kSetUp; }
  // It stands for a whole request, and `calls` are those that might yet get a callee.
  bool guard() const { return id == 0; }
  // About the bytes that it keeps waiting, if it waits.
  size_t weight() const { return kLeastWeight << (bits >> kWeightShift); }

  // A waiting hop keeps its callees waiting too. They are on other hosts, so each is taken to be as
  // large as it.
  static uint8_t WeightBits(size_t bytes, size_t calls) {
    return std::min<int>(std::bit_width(bytes * (1 + calls) / kLeastWeight), 15) << kWeightShift;
  }

  // Its `calls` are then the skeleton's whole record, which so lasts as long as the key does.
  static HopKey Of(const Skeleton& hop) {
    const uint8_t bits = hop.open() ? kOpen
                                    : WeightBits(hop.bytes, hop.range_count) |
                                          (hop.bits & Skeleton::kSetUp ? kSetUp : 0);
    return {hop.link, hop.record(), hop.id, hop.guises[0], bits};
  }

  // Reads the key that follows this one in a share.
  [[gnu::always_inline]] void ReadNext(WireReader& in) {
    id += in.Varint();
    link = {in.Fixed<uint64_t>(), in.Fixed<uint32_t>()};
    guise = in.Fixed<Guise>();
    bits = in.Fixed<uint8_t>();
    calls = bits & kHasCalls ? GetStreamAndRanges(in, link) : std::string_view();
  }

  void ReadGuard(WireReader& in) {
    *this = {{in.Fixed<uint64_t>(), in.Fixed<uint32_t>()}};
    calls = GetStreamAndRanges(in, link);
  }

  enum Bit : uint8_t { kOpen = 1, kSetUp = 2, kHasCalls = 8 };
  static constexpr int kWeightShift = 4;
  static constexpr size_t kLeastWeight = 128;
};

// In a lot's bundles, a hop's tag says whether it is open, and how many ids are unused before it.
// Ids count from 1.
struct LotTag {
  uint32_t id = 0;
  bool open = false;

  void ReadNext(uint64_t tag) { *this = {static_cast<uint32_t>(id + 1 + tag / 2), tag % 2 == 1}; }
  static uint64_t OfClosed(uint32_t id, uint32_t previous) {
    return uint64_t{id - previous - 1} * 2;
  }
};

// Views into a share.
struct Share {
  LotName origin;
  std::vector<uint64_t> servers;  // ServerKey. Every partition gets them all.
  std::string_view attendances;   // For Attendance::Decode. Likewise.
  std::string_view sightings;     // For WireReader::Fixed<Sighting>. Likewise.
  std::string_view uses;          // For ConnectionUse::Decode.
  std::string_view specimens;     // For WireReader::Fixed<Specimen>.
  std::string_view probes;        // For WireReader::Fixed<Probe>.
  std::string_view calls;         // For CallRange::Decode.
  std::string_view open_calls;    // Likewise.
  std::string_view keys;          // For HopKey::ReadNext.
  std::string_view guards;        // For HopKey::ReadGuard.
  std::string_view untraced;      // As in a remainder. At the lot's home only.
  std::string_view trails;        // Bundles.
  std::string_view cargo;         // At the lot's home only: a ledger, and then bundles.

  // Throws Error.
  static Share Decode(std::string_view bytes);
};

// Makes the shares of one lot. What it is given must last until Finish. Throws Error.
class Splitter {
 public:
  Splitter(Window window, LotName origin, size_t partitions);

  void Add(const HostWindow& host);
  void Add(const Remainder& remainder);
  // Hops of a residue. Their calls have been matched already.
  void AddWaiting(std::string_view bundles) { AddBundles(bundles, false); }
  void AddTrails(std::string_view bundles);

  std::vector<Bytes> Finish();

 private:
  struct Sections {
    WireWriter uses;
    WireWriter specimens;
    WireWriter probes;
    WireWriter calls;
    WireWriter open_calls;
    WireWriter keys;
    WireWriter guards;
    WireWriter untraced;
    WireWriter trails;
    uint32_t last_id = 0;
  };

  Sections& To(uint64_t connection);
  void AddContacts(std::string_view attendances, std::string_view uses, std::string_view specimens);
  void AddOpenCalls(std::string_view calls);
  void AddBundles(std::string_view bundles, bool with_calls);
  size_t AddCalls(std::string_view calls, bool send);
  void AddOpenHop(PackedHop hop);
  void AddKey(Link link, Guise guise, uint8_t bits, std::string_view calls);

  const Window window_;
  const LotName origin_;
  std::vector<Sections> sections_;
  std::vector<uint64_t> servers_;
  WireWriter attendances_;
  WireWriter sightings_;
  Ledger ledger_;
  std::vector<std::string_view> bundles_;
  LotTag tag_;  // Of the latest hop.
  Hop open_hop_;
  WireWriter awaited_;
};

}  // namespace stitch::join
