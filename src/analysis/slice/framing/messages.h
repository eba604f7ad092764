// Requests and replies as frames tell them. On a connection that is pipelined or has streams, each
// exchange is a hop or a call of its own, and reads and writes mean nothing by themselves.
#pragma once

#include "analysis/slice/host.h"

namespace stitch::slice {

// The server's end.
void ReadRequestFrame(Host& host, Thread& thread, Object& object, const Event& frame);
void WriteReplyFrame(Host& host, Thread& thread, Object& object, const Event& frame);

// The client's end.
void WriteCallFrame(Host& host, Thread& thread, Object& object, const Event& frame);
void ReadAnswerFrame(Host& host, Thread& thread, Object& object, const Event& frame);

// Either end has read bytes whose frames follow.
void ReadMessages(const Thread& thread, Socket& socket, const Event& read);
// The client has written bytes. Until a frame says otherwise they are the last call's, so that a
// server which sees no frames still finds a caller for each byte.
void WroteMessages(Host& host, Socket& socket);

}  // namespace stitch::slice
