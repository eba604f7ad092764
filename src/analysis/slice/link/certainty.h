// The one judge of how sure a hop is. Other rules only guess whose a call is, and object to
// guesses.
//
//   complete   Each of its calls is proven, and so is each other call that its process began while
//              the request was in hand. So it has no call too many, and none too few.
//   likely     That is not proven, but no rule objects.
//   doubtful   A rule objects, or its own bytes or times were not seen well.
#pragma once

#include <span>

#include "analysis/slice/host.h"

namespace stitch::slice {

// The thread has begun the call, or is sending its request on a connection that was only set up.
void NoteCall(Host& host, const Thread& thread, OpenCall& call);

// Whether it has so far asked nothing, or facts have led to it from some request.
bool IsAccountedFor(const Host& host, const OpenCall& call);

struct JudgedCall {
  OpenCall* open = nullptr;
  Nanos end = 0;
  bool proven = false;  // It can have been for no other request.
};

// `calls` are all the hop's up to `end`. Sets whether each is proven, and the marks of `hop`.
void Judge(Host& host, const OpenHop& open, Nanos end, std::span<JudgedCall> calls, Hop& hop);
// The hop of these has been filed, so that judgement stands.
void KeepJudgement(Host& host, const OpenHop& open, std::span<const JudgedCall> calls);

}  // namespace stitch::slice
