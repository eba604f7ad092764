// The names of the classes that a JVM has in files. Any other was made at run time, so a request
// may have chosen its name.
#pragma once

#include <cstdint>
#include <filesystem>
#include <string>
#include <string_view>
#include <vector>

namespace stitch {

// In these three, `folder` is a process's in /proc.
std::vector<std::string> PlacesOnCommandLine(const std::filesystem::path& folder);
std::filesystem::path AsSeenBy(const std::filesystem::path& folder,
                               const std::filesystem::path& place);

// The class files below those places and below a JVM's working folder, and its open archives.
struct JavaCode {
  std::vector<std::filesystem::path> classes;
  std::vector<std::filesystem::path> archives;
};
JavaCode JavaCodeOf(const std::filesystem::path& folder);

class ClassFiles {
 public:
  // Blocks, but reads only the archives' directories.
  explicit ClassFiles(const JavaCode& code);

  // `name` is as in "com.shop.Cart$Item".
  bool Has(std::string_view name) const;

  size_t MemoryBytes() const { return hashes_.size() * sizeof(hashes_[0]); }

 private:
  void Add(std::string_view path);
  void ReadArchive(int file, uint64_t begin, uint64_t end, bool nested);

  std::vector<uint64_t> hashes_;  // Of paths such as "com/shop/Cart.class", in order.
};

}  // namespace stitch
