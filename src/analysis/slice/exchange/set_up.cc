#include "analysis/slice/exchange/set_up.h"

#include "analysis/slice/exchange/socket.h"
#include "analysis/slice/work/calls.h"

namespace stitch::slice {

void FailHandshake(Host& host, Socket& socket, Code code) {
  OpenCall* open = LastCall(host, socket);
  if (open == nullptr) return;
  open->set_up = true;
  open->call.answered = false;
  open->call.outcome = Outcome::kRefused;
  open->call.status = Status::kFailed;
  open->call.code = code;
  EndWait(host, *open, std::max(socket.last_arrival, open->call.start + kTick));
  socket.calls.clear();
}

void NoteUnfinishedHandshake(Host& host, Object& object) {
  Socket& socket = SocketOf(object);
  const bool only_hello =
      socket.written != 0 && socket.write_begin == 0 && socket.control_end == socket.written;
  if (!object.info.accepted && socket.records && socket.has_read && only_hello)
    FailHandshake(host, socket, CodeOfHandshake(true));
}

}  // namespace stitch::slice
