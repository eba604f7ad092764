#include "tools/launch/drained_folder.h"

#include <fcntl.h>

#include "base/core/descriptor.h"
#include "base/core/log.h"

namespace stitch {
namespace {

namespace fs = std::filesystem;

constexpr const char* kNote = "drained";

}  // namespace

void NoteDrained(const fs::path& data) {
  const Descriptor note(open((data / kNote).c_str(), O_WRONLY | O_CREAT | O_CLOEXEC, 0600),
                        "write in " + data.string());
}

void EmptyIfDrained(const fs::path& data) {
  if (std::error_code absent; !fs::exists(data / kNote, absent)) return;
  Log("emptying {}, to join as a new stitcher", data.string());
  const Descriptor folder(open(data.c_str(), O_RDONLY | O_CLOEXEC), "open " + data.string());
  for (const fs::path& entry : std::vector<fs::path>(fs::directory_iterator(data), {})) {
    if (entry.filename() != kNote && entry.filename() != "lost+found") fs::remove_all(entry);
  }
  Must(fsync(folder.get()), "sync " + data.string());
  fs::remove(data / kNote);
  Must(fsync(folder.get()), "sync " + data.string());
}

}  // namespace stitch
