// What befalls a whole process, and shows in no one request's events.
#pragma once

#include <span>

#include "analysis/slice/host.h"
#include "analysis/slice/path/share.h"

namespace stitch::slice {

struct Work;

void NoteShortage(Host& host, const Thread& thread, const Event& exit);

// Gives that as a reason in a hop that failed meanwhile, or that waited to be accepted.
void NameShortage(const Host& host, const OpenHop& open, Interval hop, std::span<Share> shares);

inline void NoteDialler(const Thread& thread, Object& socket) {
  socket.path.dialler = thread.info.process;
}
// Its connect was refused, whether or not that was for a request.
void NoteLostServer(Host& host, const Object& socket);

// `waker` has sent the thread a signal.
void NoteRelay(Host& host, const Thread& waker, const Thread& thread);
// A session has replied. If it had committed and no word came since, none is needed any more.
void CheckRelay(Host& host, const OpenHop& open);
// Gives a session's wait that goes on to the peer whose word used to end such waits, if that peer
// has gone or leaves its last message unanswered.
void NameSilentPeer(Host& host, const Work& work, std::span<Share> shares, Hop& hop);

// Tells why a hop lacks its usual call, if its process has lost a server or has a full pool.
void ExplainMissingCall(Host& host, const OpenHop& open, std::span<Share> shares, Hop& hop);

}  // namespace stitch::slice
