// Guesses how a server's connection ends where no change of state is reported: on a Unix socket,
// and from collectors before 0.4.0. No event then says whether a descriptor was the last, and most
// do not say that the client has left.
#pragma once

#include "analysis/slice/host.h"

namespace stitch::slice {

// The thread has sent what may hold descriptors, or with a `child` has forked.
void NoteSharing(Host& host, const Thread& thread, Id child = 0);

// The thread has closed a descriptor of the connection.
void GuessAtClose(Host& host, Thread& thread, Object& object, const Event& event);

// Whether the connection was left to a child, and that has ended with all its own.
bool HasLostItsHeir(Host& host, Passing& passing);

}  // namespace stitch::slice
