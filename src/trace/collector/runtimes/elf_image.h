#pragma once

#include <cstdint>
#include <filesystem>
#include <functional>
#include <map>
#include <memory>
#include <string_view>
#include <utility>
#include <vector>

#include "base/core/descriptor.h"
#include "trace/collector/runtimes/mapped_file.h"

struct Elf;

namespace stitch {

// Whether the file has few segments, and its tables of symbols and relocations are small enough to
// read whole. A header can claim any size, and a sparse file makes good the claim at no cost.
bool HasModestTables(Elf* file);

// This machine's program or library as it would be in memory, by the addresses it was linked for.
// The file may be anything: what lies outside it reads as empty, or as zero.
class ElfImage {
 public:
  struct Segment {
    uint64_t address = 0;
    uint64_t offset = 0;  // In the file.
    std::string_view bytes;
    bool writable = false;
  };

  // Throws Error if the file cannot be opened. One of another format has no segments.
  explicit ElfImage(const std::filesystem::path& path);
  explicit ElfImage(const Descriptor& file);

  const std::vector<Segment>& segments() const { return segments_; }
  bool HasSection(std::string_view name) const;

  struct Function {
    uint64_t address = 0;
    std::string_view code;  // Empty if there is none.
  };
  Function Exported(std::string_view name) const;
  // The addresses of those whose names begin so.
  std::map<std::string, uint64_t> ExportsFrom(std::string_view start) const;

  // From `address` to the end of its segment.
  std::string_view From(uint64_t address) const;
  uint64_t FileOffset(uint64_t address) const;

  template <typename Number>
  Number Read(uint64_t address) const {
    Number number = 0;
    const std::string_view bytes = From(address);
    if (bytes.size() >= sizeof number) bytes.copy(reinterpret_cast<char*>(&number), sizeof number);
    return number;
  }
  // As Read, for a word that the loader may have to fill in. It needs ReadRelocations.
  uint64_t Pointer(uint64_t address) const;
  void ReadRelocations();

 private:
  void FindExport(const std::function<bool(std::string_view, Function)>& is_last) const;
  const Segment* SegmentOf(uint64_t address) const;

  Descriptor file_;
  std::unique_ptr<const MappedFile> mapped_;
  std::unique_ptr<Elf, int (*)(Elf*)> elf_;
  std::vector<Segment> segments_;
  std::vector<std::pair<uint64_t, uint64_t>> pointers_;  // Left 0 in the file. By address.
};

}  // namespace stitch
