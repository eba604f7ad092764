#include "base/system/reloading.h"

#include <sys/stat.h>

#include "base/system/revoked.h"

namespace stitch {

std::string StampOfCertificates(const std::filesystem::path& folder) {
  std::string stamp;
  for (const char* name : {"ca.pem", "cert.pem", "key.pem", kRevokedFile, kRevokedEarlierFile}) {
    struct stat file{};
    stat((folder / name).c_str(), &file);
    // The time of the last change of state, which a copy cannot preserve and a chmod moves too.
    stamp += fmt::format("{} {} {}.{} ", file.st_ino, file.st_size, file.st_ctim.tv_sec,
                         file.st_ctim.tv_nsec);
  }
  return stamp;
}

}  // namespace stitch
