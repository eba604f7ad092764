// The frames that all readers give, with what may leave the host of their names.
#pragma once

#include <string_view>

#include "trace/collector/stacks/stack_frame.h"

namespace stitch {

enum class CodeSource : uint8_t {
  kApplication,
  kLibrary,
  kMadeAtRunTime,  // So its name may hold a request's data.
};

// `file` is the path of the source that the runtime names, unless it is built into the runtime.
StackFrame FrameOf(std::string_view function, CodeSource source, std::string_view file = {});

// From the name that Python or V8 has for a function's file.
CodeSource SourceOfPython(std::string_view file);
CodeSource SourceOfScript(std::string_view url);
// Of a script that is a file: its URL without a query.
std::string_view PathOfScript(std::string_view url);
// That file's path. Empty for a script of Node.js itself.
std::string FileOfScript(std::string_view url);

// It may be the application's, so no caller is named in its place.
inline StackFrame UnreadFrame() { return {"[unread function]", true}; }

// What a reader keeps for one function or frame, roughly.
inline constexpr size_t kBytesForName = 200;
inline constexpr size_t kLongestText = 512;

}  // namespace stitch
