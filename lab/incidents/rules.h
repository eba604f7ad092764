// The rules that `why` and `incidents` must keep. They follow the manual, and use nothing of how
// incidents are detected.
#pragma once

#include <span>

#include "lab/incidents/answer.h"
#include "lab/incidents/hearing.h"

namespace stitch::stories {

// By how much a beginning or an end may be off. Old results are searched in longer blocks.
constexpr Nanos TimeSlack(Nanos age) { return 3 * kSecond + age / 50; }

// Rules 1 and 2, for what `incidents` and a bare `why` say at the time `now`.
void CheckList(const Truth& truth, std::span<const Answer> listed, Nanos now, Breaches& breaches);
void CheckBareWhy(const Answer& answer, Span searched, Breaches& breaches);
void CheckBaseline(const Answer& answer, Breaches& breaches);
// Rule 3.
void CheckBlame(const Answer& answer, Breaches& breaches);
// Rule 4.
void CheckClauses(const Answer& answer, Breaches& breaches);

}  // namespace stitch::stories
