// How each exchange ended. The rest of this folder only notes who closed first and how much had
// passed, and this table decides as the hop is filed.
//
//   What had passed       Nobody closed   The server first   The client first
//   A connect             unknown         refused            refused, by no answer, if it waited
//   An unread request     unknown         dropped_unread     client_left
//   The request           unknown         server_closed      client_left: given up
//   A part of the reply   unknown         server_closed      client_left: given up if it waited
//   A reply with no end   unknown         replied            The same
//   The whole reply       replied         replied            replied
//
// A client may close only its own side, and read on. So a reply that began after that has passed
// only if TCP says so: see `Receipt`. Where no event shows whether a caller waited, it did if its
// own request then failed: see `Interest`.
#pragma once

#include <span>

#include "analysis/slice/host.h"
#include "analysis/slice/link/certainty.h"

namespace stitch::slice {

Outcome OutcomeOf(const OpenHop& hop);

// Whether nothing shows if the call has failed. It then does not count as failed.
bool IsUndecided(const OpenHop& hop, const OpenCall& open);
// The call as it is filed with its hop, which ends at `hop_end` and has these `calls`.
Call SettleCall(const OpenHop& hop, Nanos hop_end, const JudgedCall& made,
                std::span<const JudgedCall> calls);

}  // namespace stitch::slice
