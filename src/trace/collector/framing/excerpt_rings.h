#pragma once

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

  ExcerptRings(int excerpts_fd, int states_fd, size_t rings, size_t ring_bytes);

  // The transfer that the kernel's event stands for, until the next call. Nothing if it has been
  // overwritten.
  std::optional<Taken> Take(const Event& event);

  // Gives the kernel the room of all that it has written. Returns whether a ring was filling fast.
  bool Release();

 private:
  size_t rings_;
  size_t ring_bytes_;
  Mapping excerpts_;
  Mapping states_;
  std::vector<Piece> pieces_;
};

}  // namespace stitch::framing
