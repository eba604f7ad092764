// The records that an era has gone without, for as long as a root may have its caller in them.
// Its linkers doubt such roots, and a step in which they did is linked again.
#pragma once

#include <map>

#include "cluster/results/context.h"
#include "cluster/results/driver/pending.h"
#include "cluster/results/link/link.pb.h"
#include "cluster/results/supply/supply.pb.h"

namespace stitch::results {

class Unread {
 public:
  // The last two are as in a driver's options.
  Unread(Context& context, const Pending& pending, Window first, bool cold);

  // For each step: first what each owner has said, and then the stretch with all its lacks.
  void NotePushed(TenureId tenure, const wire::PushesReply::Tenure& told);
  wire::Caution CautionFor(const wire::Stretch& step);
  // For each linker's reply to it.
  void NoteLinked(const wire::LinkReply& reply, wire::Stretch& step);
  // For the same replies, in the order of steps and all of one at once. A stream that is known to
  // serve passes for no caller until its looks have come.
  void Learn(const wire::LinkReply& reply, Window end);

 private:
  struct Lacked {
    WindowSet windows;
    // These were read as they would be if the tenure ended before that batch.
    WindowSet presumed;
    uint64_t presumed_end = 0;
    StreamId stream = 0;
    bool told = false;  // By TakeLooks.
  };

  void AddLacks(const wire::Stretch& stretch, WindowRange within);
  std::string TakeLooks(const wire::Stretch& step);
  bool MayCallAnyone(const pb::Tenure& stranger, Window now) const;

  Context& context_;
  std::map<TenureId, Lacked> lacked_;
  Window carried_from_ = 0;  // As in a Caution.
  bool stepped_ = false;
};

}  // namespace stitch::results
