#include "base/system/reloading.h"

#include <sys/stat.h>

#include "base/core/hash.h"
#include "base/system/certificate_files.h"

namespace stitch {

std::string StampOfCertificates(const std::filesystem::path& folder) {
  std::string stamp;
  for (const char* name : kCertificateFiles) {
    struct stat file{};
    if (stat((folder / name).c_str(), &file) != 0 && errno == EACCES)
      stamp += fmt::to_string(HashBytes(ReadCertificateFile(folder / name).value_or("")));
    // The time of the last change of state, which a copy cannot preserve and a chmod moves too.
    stamp += fmt::format("{} {} {}.{} ", file.st_ino, file.st_size, file.st_ctim.tv_sec,
                         file.st_ctim.tv_nsec);
  }
  return stamp;
}

}  // namespace stitch
