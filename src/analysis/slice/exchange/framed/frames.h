// What the collector's frames tell of a connection. While it takes turns, inbound.h and outbound.h
// follow its transfers within the edges that replies.h keeps. Once exchanges overlap, messages.h
// takes over.
#pragma once

#include "analysis/slice/host.h"

namespace stitch::slice {

void TakeFrame(Host& host, Thread& thread, Object& object, const Event& frame);
void TakeNote(Host& host, Object& object, const Event& note);
void TakeCode(Object& object, const Event& code);
void DefineTrace(Host& host, const ObjectInfo& info);

}  // namespace stitch::slice
