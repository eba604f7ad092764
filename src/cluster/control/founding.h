// A stitcher with an empty folder founds a cluster in an empty meta store, as a first start must.
// But it cannot tell that from a store that has lost its disks, whose cluster lives on in the other
// members' folders.
//
// So a cluster is blank until it has taken a stream, and until then those members may rebuild
// theirs in its place, however late they return: see rebuilder.h. While there is a sign of them, a
// blank cluster takes no stream and answers no question.
#pragma once

#include "base/core/throttle.h"
#include "cluster/control/control.h"

namespace stitch {

class Founding {
 public:
  Founding(Loop& loop, const Control& control) : loop_(loop), control_(control) {}

  // A caller of that method has named another cluster.
  void NoteStranger(std::string_view method);
  // A collector has found this cluster in the place of its own, which had so many members.
  void NoteLeaver(uint32_t members);

  bool AwaitsRebuild() const;

 private:
  void NoteSign(std::string_view who);

  Loop& loop_;
  const Control& control_;
  std::optional<Nanos> sign_at_;  // The latest.
  Throttle complaints_{60 * kSecond};
};

}  // namespace stitch
