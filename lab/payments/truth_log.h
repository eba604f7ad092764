// The application's own record of what happened: see docs/formats/truth.md.
#pragma once

#include <fstream>
#include <mutex>
#include <nlohmann/json_fwd.hpp>
#include <string>

#include "base/core/time.h"
#include "lab/payments/message.h"

namespace stitch::payments {

// Safe from any thread. Lines stay in memory until Flush, so that logging makes no system call.
class TruthLog {
 public:
  // Writes FOLDER/HOST.truth.jsonl, or nothing if `folder` is empty.
  TruthLog(const std::string& folder, std::string host, std::string tier);

  // This host served `payment` from `start` until now.
  void AddHop(const Payment& payment, const std::string& client, Nanos start);
  // Adds the host's name and tier, unless `line` has its own.
  void Add(nlohmann::json line);
  // From one thread at a time.
  void Flush();

  const std::string& host() const { return host_; }

 private:
  const std::string host_;
  const std::string tier_;
  const bool enabled_;
  std::ofstream file_;
  std::mutex mutex_;
  std::string pending_;
};

}  // namespace stitch::payments
