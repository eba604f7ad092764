// One HTTP or HTTPS POST.
#pragma once

#include <filesystem>
#include <string>
#include <vector>

#include "base/time.h"

namespace stitch {

struct Receiver {
  std::string url;
  std::vector<std::string> headers;  // NAME=VALUE
  std::filesystem::path ca_file;     // For HTTPS; empty for the system's authorities.
};

struct PostReply {
  unsigned status = 0;  // 0 if none came; `body` then says why.
  Nanos retry_after = 0;
  std::string body;
};

// Throws UsageError for a malformed URL or header.
void CheckReceiver(const Receiver& receiver);

// Gives up after ten seconds.
PostReply PostProtobuf(const Receiver& receiver, const std::string& body);

}  // namespace stitch
