// POSTs by HTTP or HTTPS.
#pragma once

#include <memory>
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
  bool kept = false;     // The server has left the connection open.
};

// Throws UsageError for a malformed URL, header, certificate or key, and for headers that would
// cross a network in clear.
void CheckReceiver(const Receiver& receiver);

// Posts one body at a time, and keeps its connection for the next.
class Poster {
 public:
  explicit Poster(const Receiver& receiver);
  ~Poster();

  // Follows the redirects that keep a POST, 307 and 308. Only the receiver's own origin is shown
  // the headers and the client certificate.
  PostReply Post(const std::string& protobuf);

 private:
  struct State;
  std::unique_ptr<State> state_;
};

}  // namespace stitch
