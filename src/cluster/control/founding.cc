#include "cluster/control/founding.h"

#include "base/core/log.h"
#include "cluster/control/rebuilder.h"

namespace stitch {
namespace {

// Longer than a round of a rebuild, or of a collector's calls, in which others time out.
constexpr Nanos kSignLasts = 5 * kSecond;
// Members that run notice within this time that their store is lost. Other calls are no sign after
// that, since a sound cluster goes on calling the address of a dead member.
constexpr Nanos kTimeToNotice = 5 * kSecond;

}  // namespace

void Founding::NoteStranger(std::string_view method) {
  const bool early =
      control_.state().version() == 0 || loop_.Steady() - control_.unbroken_since() < kTimeToNotice;
  if (method == kCompareMethod || (early && method.starts_with("peer."))) NoteSign("stitchers");
}

// A cluster that has more than half as many members was begun anew on purpose.
void Founding::NoteLeaver(uint32_t members) {
  if (members > 0 && std::cmp_less_equal(2 * control_.state().members_size(), members))
    NoteSign("collectors");
}

void Founding::NoteSign(std::string_view who) {
  sign_at_ = loop_.Steady();
  if (!AwaitsRebuild() || control_.state().version() == 0 || !complaints_.Due(*sign_at_)) return;
  Log("etcd was empty, but {} of an earlier cluster call here, so this one waits for its stitchers "
      "to rebuild it. To begin anew instead, start more than half of them with empty folders",
      who);
}

bool Founding::AwaitsRebuild() const {
  return sign_at_ && loop_.Steady() - *sign_at_ < kSignLasts && !control_.options().lone &&
         IsBlank(control_.known_state());
}

}  // namespace stitch
