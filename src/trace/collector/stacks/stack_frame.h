#pragma once

#include <cstdint>
#include <string>

#include "trace/event/reason.h"

namespace stitch {

inline constexpr size_t kUsualFrames = 32;    // Few stacks have more.
inline constexpr uint64_t kRuntimesCode = 1;  // For `code`, in a frame that a runtime has named.

struct StackFrame {
  std::string name;  // Its function's, or else its file's in brackets.
  bool own = false;
  bool named = false;
  Reason reason = Reason::kNone;
  uint64_t code = 0;             // Where its file's code starts in the process. 0 in the kernel.
  bool callers_missing = false;  // The copy of the stack ends here.
  // Where a runtime says that the function is written, for OwnCode to check: a source file's path,
  // or a class such as "com.shop.Cart".
  std::string file{};
  std::string java_class{};
  bool is_entry = false;  // The process was asked to run that file.
};

}  // namespace stitch
