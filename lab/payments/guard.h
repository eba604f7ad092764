// The lock around a server's shared state.
#pragma once

#include <functional>
#include <nlohmann/json_fwd.hpp>
#include <string>

#include "lab/payments/options.h"

namespace stitch::payments {

// A process has one: its locks are globals, so that they have symbols.
class Guard {
 public:
  // `path` is the file to lock, for that kind.
  Guard(GuardKind kind, std::string path);

  // Runs `body` under the lock. Only a read-write lock is ever shared.
  void Hold(bool exclusive, const std::function<void()>& body) const;

  // The truth's fields that name this lock.
  nlohmann::json Name() const;

 private:
  GuardKind kind_;
  std::string path_;
};

}  // namespace stitch::payments
