#pragma once

#include <absl/container/node_hash_map.h>

#include <optional>
#include <vector>

#include "trace/collector/framing/transfer.h"
#include "trace/collector/ring.h"

namespace stitch::framing {

// The rings of excerpts, one for each CPU. bpf/excerpts.h has the writing side.
class ExcerptRings {
 public:
  struct Taken {
    Transfer transfer;
    std::optional<uint32_t> written;
  };

  // Each has room for `ring_bytes`, of which it has `own_bytes` to itself.
  ExcerptRings(int excerpts_fd, int states_fd, size_t rings, size_t ring_bytes, size_t own_bytes,
               Spills spills);

  // Before the rings of events are read.
  void BeginPoll();

  // The transfer that the kernel's event stands for, until the next call. Nothing if it has been
  // overwritten.
  std::optional<Taken> Take(const Event& event, const Event& before);

  // Gives the kernel the room of all that it has written. Returns whether a ring was filling fast.
  bool Release();

  // For any event, a little before it may be taken.
  void Prefetch(const Event& event) const;

 private:
  const char* InOwnMemory(uint16_t ring, uint32_t place) const;
  // Null if it has been overwritten.
  const char* Find(uint16_t ring, uint32_t place);

  size_t rings_;
  size_t ring_bytes_;
  size_t own_bytes_;
  SharedMap excerpts_;
  SharedMap states_;
  Spills spills_;
  absl::node_hash_map<std::pair<uint16_t, uint32_t>, spill_block> blocks_;  // Read in this poll.
  std::vector<uint32_t> polled_;  // By ring: its head at the start of this poll.
  std::vector<Piece> pieces_;
};

}  // namespace stitch::framing
