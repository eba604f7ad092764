#include "cluster/store/file_names.h"

#include <regex>

namespace stitch {

bool IsResultFile(const std::string& name) {
  static const auto& pattern = *new std::regex(
      R"(result-(provisional|residue|kept|graphs|rollup)-(standin-)?[0-9a-f]{16}(\.zst)?)");
  return std::regex_match(name, pattern);
}

bool IsLogFile(const std::string& name) {
  static const auto& pattern =
      *new std::regex(R"((spare-)?(batches|checkpoints|parked|windows)-[0-9]{10,}\.(log|old|new))");
  return std::regex_match(name, pattern);
}

bool IsBirthMark(const std::string& name) {
  static const auto& pattern = *new std::regex("born--?[0-9]+(-[0-9a-f]{8})?");
  return std::regex_match(name, pattern);
}

}  // namespace stitch
