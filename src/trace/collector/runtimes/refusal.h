#pragma once

#include "base/core/error.h"
#include "trace/event/unread.h"

namespace stitch {

// Why a process gets no probes, for `status` as well as for the log.
class Refusal : public Error {
 public:
  Refusal(Obstacle obstacle, std::string_view text) : Error("{}", text), obstacle_(obstacle) {}

  static Obstacle ObstacleOf(const Error& error) {
    const auto* refusal = dynamic_cast<const Refusal*>(&error);
    return refusal != nullptr ? refusal->obstacle_ : Obstacle::kOther;
  }

  // Passes on the result of `plan`, whose errors all say that the code has an unknown form.
  static auto UnlessPlanned(const auto& plan) {
    try {
      return plan();
    } catch (const Error& error) {
      throw Refusal(Obstacle::kUnknownCode, error.what());
    }
  }

 private:
  Obstacle obstacle_;
};

}  // namespace stitch
