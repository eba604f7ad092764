#include "trace/collector/deputy/own_files.h"

#include <fcntl.h>
#include <sys/stat.h>

#include "base/core/log.h"
#include "base/system/certificate_files.h"
#include "trace/collector/deputy/clerk.h"
#include "trace/collector/runtimes/probe_links.h"

namespace stitch {

namespace fs = std::filesystem;

void ShareCertificates(const fs::path& folder) {
  deputy::CertificatesFolder() = folder;
  ReadClosedCertificatesWith([](const fs::path& file) -> std::optional<std::string> {
    deputy::Letter answer = deputy::AskClerk(
        {.order = deputy::Order::kReadCertificate, .text = file.filename().native()});
    errno = answer.error;
    return answer.error == 0 ? std::optional(std::move(answer.text)) : std::nullopt;
  });
}

HeldFolder::HeldFolder(const fs::path& folder)
    : given_(folder),
      folder_(open(folder.c_str(), O_PATH | O_DIRECTORY | O_CLOEXEC), "open " + folder.string()) {
  struct stat status{};
  Must(fstat(folder_.get(), &status), "examine " + folder.string());
  if (geteuid() != 0 || status.st_uid == 0 || (status.st_mode & S_IWOTH) != 0) return;
  for (const fs::directory_entry& entry : fs::directory_iterator(HeldPath(folder_.get()))) {
    if (lstat(entry.path().c_str(), &status) == 0 && status.st_uid != 0) {
      throw Error("{} has files of user {}: run as that user, or give --spool a folder of its own",
                  folder.string(), status.st_uid);
    }
  }
  Must(fchownat(folder_.get(), "", 0, -1, AT_EMPTY_PATH), "take over " + folder.string());
  Log("{} now belongs to root", folder.string());
}

fs::path HeldFolder::Path() const {
  std::error_code closed;
  return fs::is_directory(fs::absolute(given_), closed) ? given_ : HeldPath(folder_.get());
}

}  // namespace stitch
