#include "base/system/certificate_files.h"

#include <cerrno>
#include <fstream>

namespace stitch {
namespace {

CertificateReader& ReaderOfClosed() {
  static auto* const reader = new CertificateReader;
  return *reader;
}

}  // namespace

std::optional<std::string> ReadCertificateFile(const std::filesystem::path& file) {
  std::ifstream in(file);
  if (!in) return errno == EACCES && ReaderOfClosed() ? ReaderOfClosed()(file) : std::nullopt;
  std::string text;
  for (char byte = 0; in.get(byte);) text += byte;
  return in.bad() ? std::nullopt : std::optional(std::move(text));
}

void ReadClosedCertificatesWith(CertificateReader reader) { ReaderOfClosed() = std::move(reader); }

}  // namespace stitch
