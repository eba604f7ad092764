// One HTTP or HTTPS POST.
#pragma once

#include <string>

#include "base/core/time.h"
#include "query/export/receiver.h"

namespace stitch {

struct PostReply {
  unsigned status = 0;  // 0 if none came; `body` then says why.
  Nanos retry_after = 0;
  std::string body;
  std::string type;      // The Content-Type.
  std::string location;  // Of a redirect.
};

// Throws UsageError for a malformed URL, header, certificate or key, and for headers that would
// cross a network in clear.
void CheckReceiver(const Receiver& receiver);

// Follows the redirects that keep a POST, 307 and 308. Only the receiver's own origin is shown the
// headers and the client certificate.
PostReply PostProtobuf(const Receiver& receiver, const std::string& body);

}  // namespace stitch
