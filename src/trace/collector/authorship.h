// Tells the files that a program was given from those that it may have written itself, such as
// compiled templates. A request may have chosen the names and the text of the latter.
#pragma once

#include <sys/stat.h>

#include <cstdint>
#include <filesystem>

#include "base/core/time.h"

namespace stitch {

class Authorship {
 public:
  // Blocks. `folder` is a process's in /proc.
  explicit Authorship(const std::filesystem::path& folder);

  // The same for processes of one user that were forked from one program.
  uint64_t family() const { return family_; }

  // Whether the file or folder has changed since that program started. Its forks may be younger.
  bool IsNew(const struct stat& file) const;
  bool MayHaveWritten(const struct stat& file) const { return file.st_uid == user_ && IsNew(file); }

  // Notes a script that it was asked to run. One that is newer than the program came by a deploy,
  // as PHP's do, or by a container's start. Returns whether that is news.
  bool NoteEntry(const struct stat& file, const std::filesystem::path& path);
  // Whether a source file was there when it started, came with such a script, or is another user's.
  bool WasGiven(const struct stat& file, const std::filesystem::path& path, bool is_library) const;

 private:
  uid_t user_ = 0;
  Nanos started_ = 0;   // By the wall clock.
  Nanos deployed_ = 0;  // Likewise.
  uint64_t family_ = 0;
};

}  // namespace stitch
