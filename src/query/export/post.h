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
};

// Throws UsageError for a malformed URL, header, certificate or key.
void CheckReceiver(const Receiver& receiver);

PostReply PostProtobuf(const Receiver& receiver, const std::string& body);

}  // namespace stitch
