#pragma once

#include <string>

#include "base/core/error.h"

namespace stitch {

// Runs `work`, and returns the message of whatever it throws. Empty means success. An exception
// that is no Error is a mistake of ours, and its message says so.
template <typename Work>
std::string FailureOf(Work&& work) {
  try {
    work();
    return "";
  } catch (const Error& error) {
    return error.what();
  } catch (const std::exception& error) {
    return fmt::format("a bug in stitch: {}", error.what());
  }
}

}  // namespace stitch
