#include "trace/collector/runtimes/elf_image.h"

#include <fcntl.h>
#include <gelf.h>

#include <algorithm>

#include "base/core/machine.h"
#include "trace/collector/deputy/files.h"

namespace stitch {

bool HasModestTables(Elf* file) {
  constexpr size_t kMostSegments = 64;
  constexpr uint64_t kMostBytes = 256 << 20;
  size_t segments = 0, names = 0;
  if (elf_getphdrnum(file, &segments) != 0 || segments > kMostSegments ||
      elf_getshdrstrndx(file, &names) != 0)
    return false;
  uint64_t bytes = 0;
  GElf_Shdr header{};
  for (Elf_Scn* section = nullptr; (section = elf_nextscn(file, section)) != nullptr;) {
    if (gelf_getshdr(section, &header) == nullptr) return false;
    const bool is_table = header.sh_type == SHT_SYMTAB || header.sh_type == SHT_DYNSYM ||
                          header.sh_type == SHT_RELA || header.sh_type == SHT_NOTE ||
                          header.sh_type == SHT_SYMTAB_SHNDX || elf_ndxscn(section) == names;
    if (is_table) bytes += std::min(header.sh_size, kMostBytes);
    if (bytes >= kMostBytes) return false;
    // No linker compresses these, and they would be unpacked at whatever size they claim.
    if ((is_table || header.sh_type == SHT_STRTAB) && (header.sh_flags & SHF_COMPRESSED) != 0)
      return false;
    if (header.sh_type == SHT_STRTAB && header.sh_size >= 2 * kMostBytes) return false;
  }
  return true;
}

ElfImage::ElfImage(const std::filesystem::path& path) : ElfImage(MustOpenTraced(path)) {}

ElfImage::ElfImage(const Descriptor& file)
    : file_(fcntl(file.get(), F_DUPFD_CLOEXEC, 0), "hold a file"),
      mapped_(std::make_unique<MappedFile>(file_)),
      elf_(nullptr, elf_end) {
  elf_version(EV_CURRENT);
  elf_.reset(elf_begin(file_.get(), ELF_C_READ, nullptr));
  GElf_Ehdr header{};
  if (gelf_getehdr(elf_.get(), &header) == nullptr ||
      header.e_machine != (kArm64 ? EM_AARCH64 : EM_X86_64))
    return;
  if (!HasModestTables(elf_.get())) return;
  const std::string_view bytes = mapped_->bytes();
  GElf_Phdr part{};
  for (int index = 0; gelf_getphdr(elf_.get(), index, &part) != nullptr; ++index) {
    if (part.p_type != PT_LOAD || part.p_offset > bytes.size()) continue;
    segments_.push_back({part.p_vaddr, part.p_offset, bytes.substr(part.p_offset, part.p_filesz),
                         (part.p_flags & PF_W) != 0});
  }
}

void ElfImage::ReadRelocations() {
  constexpr uint64_t kRelative = kArm64 ? R_AARCH64_RELATIVE : R_X86_64_RELATIVE;
  // A handle of their own, since libelf keeps what it has read until that is closed.
  const std::unique_ptr<Elf, int (*)(Elf*)> file(elf_begin(file_.get(), ELF_C_READ, nullptr),
                                                 elf_end);
  GElf_Shdr header{};
  for (Elf_Scn* section = nullptr; (section = elf_nextscn(file.get(), section)) != nullptr;) {
    if (gelf_getshdr(section, &header) == nullptr || header.sh_type != SHT_RELA) continue;
    Elf_Data* data = elf_getdata(section, nullptr);
    GElf_Rela entry{};
    for (int index = 0; gelf_getrela(data, index, &entry) != nullptr; ++index) {
      if (GELF_R_TYPE(entry.r_info) == kRelative && Read<uint64_t>(entry.r_offset) == 0)
        pointers_.emplace_back(entry.r_offset, entry.r_addend);
    }
  }
  std::ranges::sort(pointers_);
}

bool ElfImage::HasSection(std::string_view name) const {
  size_t names = 0;
  if (segments_.empty() || elf_getshdrstrndx(elf_.get(), &names) != 0) return false;
  GElf_Shdr header{};
  for (Elf_Scn* section = nullptr; (section = elf_nextscn(elf_.get(), section)) != nullptr;) {
    if (gelf_getshdr(section, &header) == nullptr) continue;
    const char* text = elf_strptr(elf_.get(), names, header.sh_name);
    if (text != nullptr && text == name) return true;
  }
  return false;
}

void ElfImage::FindExport(const std::function<bool(std::string_view, Function)>& is_last) const {
  if (segments_.empty()) return;
  GElf_Shdr header{};
  for (Elf_Scn* section = nullptr; (section = elf_nextscn(elf_.get(), section)) != nullptr;) {
    if (gelf_getshdr(section, &header) == nullptr || header.sh_type != SHT_DYNSYM) continue;
    Elf_Data* data = elf_getdata(section, nullptr);
    GElf_Sym symbol{};
    for (int index = 0; gelf_getsym(data, index, &symbol) != nullptr; ++index) {
      const char* text = elf_strptr(elf_.get(), header.sh_link, symbol.st_name);
      if (text != nullptr && symbol.st_shndx != SHN_UNDEF &&
          is_last(text, {symbol.st_value, From(symbol.st_value).substr(0, symbol.st_size)}))
        return;
    }
  }
}

ElfImage::Function ElfImage::Exported(std::string_view name) const {
  Function found;
  FindExport([&](std::string_view text, Function function) {
    if (text == name) found = function;
    return text == name;
  });
  return found;
}

std::map<std::string, uint64_t> ElfImage::ExportsFrom(std::string_view start) const {
  constexpr size_t kMost = 1 << 12, kLongest = 256;
  std::map<std::string, uint64_t> found;
  FindExport([&](std::string_view text, Function function) {
    if (text.starts_with(start)) found.emplace(text.substr(0, kLongest), function.address);
    return found.size() == kMost;
  });
  return found;
}

const ElfImage::Segment* ElfImage::SegmentOf(uint64_t address) const {
  const auto found = std::ranges::find_if(segments_, [&](const Segment& segment) {
    return address - segment.address < segment.bytes.size();
  });
  return found == segments_.end() ? nullptr : &*found;
}

std::string_view ElfImage::From(uint64_t address) const {
  const Segment* segment = SegmentOf(address);
  return segment == nullptr ? "" : segment->bytes.substr(address - segment->address);
}

uint64_t ElfImage::FileOffset(uint64_t address) const {
  const Segment* segment = SegmentOf(address);
  return segment == nullptr ? 0 : address - segment->address + segment->offset;
}

uint64_t ElfImage::Pointer(uint64_t address) const {
  if (const auto word = Read<uint64_t>(address); word != 0) return word;
  const auto found = std::ranges::lower_bound(pointers_, std::pair(address, uint64_t{0}));
  return found != pointers_.end() && found->first == address ? found->second : 0;
}

}  // namespace stitch
