#include "trace/collector/languages/frames.h"

#include <absl/strings/ascii.h>

#include <algorithm>
#include <array>

#include "base/core/number.h"
#include "trace/collector/thread_names.h"
#include "trace/event/names.h"
#include "trace/event/plain_data.h"

namespace stitch {

StackFrame FrameOf(std::string_view function, CodeSource source, std::string_view file) {
  // More than in "X25519" or "Iso20022". Code can be given any file's name as it is made.
  constexpr int kLongNumber = 6;
  if (function.empty() || std::ranges::any_of(function, absl::ascii_iscntrl)) return UnreadFrame();
  if (source == CodeSource::kMadeAtRunTime) return {WithCommonWords(function), false, true};
  const bool has_data =
      function.find('@') != function.npos || WithoutNumbers(function, kLongNumber) != function;
  return {.name = has_data ? WithoutData(function) : std::string(function),
          .own = source == CodeSource::kApplication,
          .named = true,
          .file = std::string(file.starts_with('<') && source == CodeSource::kLibrary ? "" : file)};
}

CodeSource SourceOfPython(std::string_view file) {
  if (file.starts_with("<frozen ")) return CodeSource::kLibrary;
  if (!file.ends_with(".py")) return CodeSource::kMadeAtRunTime;
  const bool installed = std::ranges::any_of(
      std::array{"/lib/python3", "/lib64/python3", "/site-packages/", "/dist-packages/"},
      [&](const char* folder) { return file.find(folder) != file.npos; });
  return installed ? CodeSource::kLibrary : CodeSource::kApplication;
}

CodeSource SourceOfScript(std::string_view url) {
  if (url.starts_with("node:")) return CodeSource::kLibrary;
  if (!url.starts_with('/') && !url.starts_with("file:")) return CodeSource::kMadeAtRunTime;
  const std::string_view path = PathOfScript(url);
  return path.find("/node_modules/") != path.npos || path.starts_with("/usr/share/nodejs/")
             ? CodeSource::kLibrary
             : CodeSource::kApplication;
}

std::string_view PathOfScript(std::string_view url) {
  return url.substr(0, url.find_first_of("?#"));
}

std::string FileOfScript(std::string_view url) {
  constexpr std::string_view kScheme = "file://";
  if (url.starts_with("node:")) return "";
  if (!url.starts_with(kScheme)) return std::string(url);
  std::string path(PathOfScript(url).substr(kScheme.size()));
  for (size_t at = 0; (at = path.find('%', at)) != path.npos; ++at) {
    if (uint8_t byte = 0; ParseNumber(path.substr(at + 1, 2), byte, 16))
      path.replace(at, 3, 1, static_cast<char>(byte));
  }
  return path;
}

}  // namespace stitch
