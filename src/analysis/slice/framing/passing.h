// A process may read a request and leave its connection to another, by a Unix socket or a fork. Its
// `close` is then no hang-up. No event says whether a descriptor was the last.
#pragma once

#include "analysis/slice/host.h"

namespace stitch::slice {

// The thread has sent what may hold descriptors, or with a `child` has forked.
void NoteSharing(Host& host, const Thread& thread, Id child = 0);
// It runs a new program, and few connections stay open through that.
void NoteExec(Thread& thread);
// Whether the thread, which closes a connection, may have given it to another process since then.
bool MayHaveShared(Host& host, const Thread& thread, Nanos since);

// Whether the thread, which closes the hop's connection, leaves the hop to another process.
bool PassesOn(Host& host, const Thread& thread, Socket& socket, OpenHop& hop);

// Gives up a hop that was left to a child which has ended, or to anyone long ago.
void CheckHeir(Host& host, OpenHop& hop);
// The collector reports on the connection of a hop that was passed on and has no reply. While that
// is `open` with nothing more `written`, its client waits, whoever has it.
void NoteHeld(Host& host, Socket& socket, OpenHop& hop, bool open, uint32_t written);

}  // namespace stitch::slice
