// TLS handshakes that fail. The call that made the connection counts as refused.
#pragma once

#include "analysis/slice/host.h"

namespace stitch::slice {

// An alert has ended the handshake.
void FailHandshake(Host& host, Socket& socket, Code code);
// Before the caller closes the connection. Some send no alert when they reject a certificate.
void NoteUnfinishedHandshake(Host& host, Object& object);

}  // namespace stitch::slice
