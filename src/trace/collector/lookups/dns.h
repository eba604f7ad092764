// DNS over UDP, as its client sees it. A message is known by its form, on any port.
#pragma once

#include <string>
#include <string_view>
#include <vector>

#include "trace/collector/framing/framer.h"

namespace stitch::lookups {

struct Message {
  framing::Edge edge;               // Its stream is the id plus 1.
  std::vector<std::string> labels;  // Of the name, in lower case. One with odd bytes is "*".
};

// Those that a client has sent, or received. `sendmmsg` may send several queries at once.
std::vector<Message> MessagesIn(const framing::Transfer& transfer);

}  // namespace stitch::lookups
