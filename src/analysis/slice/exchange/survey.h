// Whether a client still waits, where events cannot tell: across a gap, or once its connection has
// gone to another process. The collector's survey reads the kernel's own counts of bytes.
#pragma once

#include "analysis/slice/host.h"

namespace stitch::slice {

// A SocketState::kAwaited, kUnread or kAnswered.
void TakeSurvey(Host& host, Object& object, const Event& report);
// A SocketDelay::kOpen or kEnded.
void TakeCounts(Host& host, Object& object, const Event& report);

// Whether a server that has written so many bytes in all has answered its open hop with no event.
bool WroteUnseen(const Host& host, const Object& object, uint32_t written);
// The connection's hop has ended with no event.
void LoseSight(Host& host, Socket& socket);

// Ends a hop whose connection was passed on, once nothing shows that anybody has it.
void CheckHolder(Host& host, OpenHop& hop);

}  // namespace stitch::slice
