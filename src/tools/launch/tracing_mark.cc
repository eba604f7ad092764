#include "tools/launch/tracing_mark.h"

#include <fcntl.h>

namespace stitch {
namespace {

Descriptor Open(const std::filesystem::path& spool) {
  return {open(spool.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC), "open " + spool.string()};
}

}  // namespace

Descriptor MarkAsTracing(const std::filesystem::path& spool) {
  Descriptor folder = Open(spool);
  const flock lock{.l_type = F_RDLCK};
  fcntl(folder.get(), F_OFD_SETLK, &lock);  // A file system without locks must not stop tracing.
  return folder;
}

bool IsMarkedAsTracing(const std::filesystem::path& spool) {
  flock lock{.l_type = F_WRLCK};
  Must(fcntl(Open(spool).get(), F_OFD_GETLK, &lock), "test a lock on " + spool.string());
  return lock.l_type != F_UNLCK;
}

}  // namespace stitch
