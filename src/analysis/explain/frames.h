// A stack is text: the names of functions, innermost first, each followed by a newline.
#pragma once

#include <algorithm>
#include <string_view>
#include <vector>

#include "analysis/graph/hop.h"

namespace stitch {

// Begins the name of a function of the kernel, libc, or a language's runtime or standard library.
inline constexpr char kForeignFrame = '~';

// Empty if the segment was not sampled.
inline std::string_view StackAt(const Hop& hop, uint32_t index) {
  return index == kNone ? std::string_view() : hop.stacks[index];
}

inline std::string_view FirstFrame(std::string_view stack) {
  return stack.substr(0, stack.find('\n'));
}
inline std::string_view Callers(std::string_view stack) {
  return stack.substr(std::min(FirstFrame(stack).size() + 1, stack.size()));
}

// From the innermost of the application's own frames on.
inline std::string_view OwnPart(std::string_view stack) {
  while (stack.starts_with(kForeignFrame)) stack = Callers(stack);
  return stack;
}
// Empty if there is none, or if it has no symbol, which puts it in brackets.
inline std::string_view OwnFunction(std::string_view stack) {
  const std::string_view frame = FirstFrame(OwnPart(stack));
  return frame.starts_with('[') ? "" : frame;
}

// The library's function that the application's innermost one called, without its mark.
inline std::string_view LibraryEntry(std::string_view stack) {
  const std::string_view whole = stack;
  std::string_view entry;
  for (; stack.starts_with(kForeignFrame); stack = Callers(stack))
    entry = FirstFrame(stack).substr(1);
  // libc's say no more than the kind of time and its system call do.
  const bool of_libc = entry.starts_with('_') || entry.starts_with("pthread_") ||
                       entry.starts_with("sem_") || entry.starts_with("std::_") ||
                       (Callers(whole) == stack && entry.find_first_of(".:") == entry.npos);
  const bool of_cpython = entry.starts_with("PyObject_") || entry.starts_with("PyEval_") ||
                          entry.starts_with("PyVectorcall_");
  return stack.empty() || entry.starts_with('[') || of_libc || of_cpython ? "" : entry;
}

// As people read them, without the mark of a foreign frame.
inline std::vector<std::string_view> FrameNames(std::string_view stack) {
  std::vector<std::string_view> names;
  for (; !stack.empty(); stack = Callers(stack)) {
    names.push_back(FirstFrame(stack.substr(stack.starts_with(kForeignFrame) ? 1 : 0)));
  }
  return names;
}

}  // namespace stitch
