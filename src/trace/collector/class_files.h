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
std::filesystem::path AsSeenBy(const std::filesystem::path& folder,
                               const std::filesystem::path& place);
// The script that it runs, as we can open it. Empty if it has none.
std::filesystem::path ScriptOf(const std::filesystem::path& folder);

// The class files below the places on a JVM's command line and below its working folder, but for
// those that it may have written, and its open archives. A runtime image counts as one.
struct JavaCode {
  std::vector<std::filesystem::path> classes;
  std::vector<std::filesystem::path> archives;
};
// The second adds the folders that options name, and the archives there,
// since a server closes those that are idle.
enum class JavaScope : uint8_t { kInUse, kAllItMayLoad };
JavaCode JavaCodeOf(const std::filesystem::path& folder, JavaScope scope = JavaScope::kInUse);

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
  // Returns false if it is no runtime image, as `lib/modules` is.
  bool ReadImage(int file);

  std::vector<uint64_t> hashes_;  // Of paths such as "com/shop/Cart.class", in order.
};

}  // namespace stitch
