// A value made from files of certificates, and made again when they change.
#pragma once

#include <filesystem>
#include <functional>
#include <string>

#include "base/core/log.h"
#include "base/core/throttle.h"

namespace stitch {

// Differs whenever a file that TLS reads in `folder` has been rewritten or replaced.
std::string StampOfCertificates(const std::filesystem::path& folder);

// For one thread. It looks at the files only when it is used, at most once a second.
template <typename T>
class Reloading {
 public:
  // `make` throws if the files cannot be used. At the start so does this. Later the old value
  // stays, since files that are copied one by one do not fit together for a moment.
  Reloading(std::filesystem::path folder, std::function<T()> make)
      : folder_(std::move(folder)),
        make_(std::move(make)),
        stamp_(StampOfCertificates(folder_)),
        value_(make_()) {}

  T& Current() {
    if (folder_.empty() || !looks_.Due(SteadyClock())) return value_;
    std::string stamp = StampOfCertificates(folder_);
    if (stamp == stamp_) return value_;
    stamp_ = std::move(stamp);
    try {
      value_ = make_();
      Log("using the new certificates in {}", folder_.string());
    } catch (const std::exception& error) {
      Log("keeping the old certificates: {}", error.what());
    }
    return value_;
  }

 private:
  std::filesystem::path folder_;
  std::function<T()> make_;
  std::string stamp_;
  T value_;
  Throttle looks_{kSecond};
};

}  // namespace stitch
