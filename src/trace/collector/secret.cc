#include "trace/collector/secret.h"

#include <fcntl.h>
#include <sys/file.h>

#include <fstream>

#include "base/core/descriptor.h"
#include "base/core/log.h"

namespace stitch {

namespace fs = std::filesystem;

std::string ReadSecret(const fs::path& file) {
  std::string secret(kSecretBytes, 0);
  return std::ifstream(file).read(secret.data(), kSecretBytes) ? secret : "";
}

void SaveSecret(const fs::path& file, const std::string& secret) {
  try {
    const Descriptor out(
        open(file.c_str(), O_WRONLY | O_CREAT | O_TRUNC | O_NOFOLLOW | O_CLOEXEC, 0600),
        "create " + file.string());
    Must(write(out.get(), secret.data(), secret.size()), "write " + file.string());
  } catch (const Error& error) {
    Log("the next run may give endpoints other ids: {}", error.what());
  }
}

std::string OwnSecret(const fs::path& file) {
  std::error_code shows_on_saving;
  fs::create_directories(file.parent_path(), shows_on_saving);
  const int folder = open(file.parent_path().c_str(), O_RDONLY | O_CLOEXEC);
  const Descriptor lock = folder < 0 ? Descriptor() : Descriptor(folder, "");
  std::string secret = ReadSecret(file);
  if (secret.empty() && flock(lock.get(), LOCK_EX) == 0) secret = ReadSecret(file);
  if (secret.empty()) SaveSecret(file, secret = NewSecret());
  return secret;
}

}  // namespace stitch
