// Puts the state and the seal back into a meta store that was wiped or rolled back.
//
// Each node that finds that out compares its memory with the other members'. Once more than half
// have lost their store too, the one that knows most writes what it knows. Any seal that was shown
// is on the disk of one of them: see keeper.h.
#pragma once

#include "cluster/control/control.h"

namespace stitch {

class Rebuilder {
 public:
  // Serves "peer.compare".
  Rebuilder(Loop& loop, Network& network, Control& control);

 private:
  using Memories = std::vector<pb::Memory>;
  using Writes = std::map<std::string, std::optional<std::string>>;

  void Watch();
  void Compare(const pb::Memory& theirs, const Network::Respond& respond);
  void Decide(Memories others, const Entries& ruins);
  void Rebuild(uint64_t generation, const Entries& ruins, const Entries& marks);
  // In as many transactions as it takes, while the stamp is still `claim`. `last` comes at once.
  void Write(int64_t claim, Writes writes, const Writes& last);

  Loop& loop_;
  Network& network_;
  Control& control_;
  bool busy_ = false;
};

}  // namespace stitch
