// What one linker is told of a host window, besides the skeletons of its hops:
// docs/formats/skeletons.md.
#pragma once

#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

#include "analysis/graph/host_window.h"
#include "trace/event/window.h"

namespace stitch::join {

// If a hop is served on this connection, then the server that its caller dialled is traced.
struct Probe {
  uint64_t connection = 0;
  uint64_t server = 0;  // ServerKey
};

// A server that left a call unanswered.
struct Unanswered {
  uint64_t server = 0;   // ServerKey
  uint64_t address = 0;  // Its guise, with any port.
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
  StreamId stream = 0;
  // It is a lone linker's, which reads the calls from their hops' skeletons and not from `calls`.
  bool whole = false;
  Ledger ledger;                  // One linker gets it.
  std::vector<uint64_t> servers;  // ServerKey. Every linker gets them all.
  std::string_view attendances;   // For Attendance::Decode. Likewise.
  std::string_view uses;          // For ConnectionUse::Decode.
  std::string_view specimens;     // For WireReader::Fixed<Specimen>.
  std::string_view probes;        // For WireReader::Fixed<Probe>.
  std::string_view calls;         // For CallRange::Decode.
  std::string_view open_calls;    // Likewise.
  std::string_view unanswered;    // For WireReader::Fixed<Unanswered>. Every linker gets them all.
  // Only among loose records: the calls of hops that were booked as unmatched. Like `calls`.
  std::string_view disowned;

  std::string Encode() const;
  // Throws Error.
  static Share Decode(std::string_view bytes);
  // Its stream as the roll knows it, or 0.
  StreamId Attendant() const;
};

// Makes each linker's share of one host window. Throws Error.
class Splitter {
 public:
  // The host window must last until Finish.
  Splitter(const HostWindow& host, size_t linkers);

  // The ranges of a closed hop.
  void AddCalls(std::string_view ranges) {
    if (sections_.size() > 1) SplitCalls(ranges);
  }
  std::string Finish(StreamId stream, size_t linker) const;

 private:
  struct Sections {
    WireWriter uses;
    WireWriter specimens;
    WireWriter probes;
    WireWriter calls;
    WireWriter open_calls;
  };

  Sections& To(uint64_t connection);
  void SplitCalls(std::string_view ranges);

  const HostWindow& host_;
  std::vector<Sections> sections_;
  std::vector<uint64_t> servers_;
  WireWriter unanswered_;
};

}  // namespace stitch::join
