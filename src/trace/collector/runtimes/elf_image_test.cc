#include "trace/collector/runtimes/elf_image.h"

#include <elf.h>
#include <gtest/gtest.h>

#include <fstream>

#include "base/core/testing.h"
#include "trace/collector/stacks/binary.h"

namespace stitch {
namespace {

constexpr uint64_t kBytes = 1 << 16;

// One segment of ones, and a table of symbols of this size, which takes no room on the disk.
std::filesystem::path WriteLibrary(const ScratchFolder& folder, uint64_t symbol_bytes) {
  struct {
    Elf64_Ehdr header;
    Elf64_Phdr segment;
    std::array<Elf64_Shdr, 2> sections;
  } start = {{.e_ident = {0x7f, 'E', 'L', 'F', ELFCLASS64, ELFDATA2LSB, EV_CURRENT},
              .e_type = ET_DYN,
              .e_machine = EM_X86_64,
              .e_version = EV_CURRENT,
              .e_phoff = sizeof(Elf64_Ehdr),
              .e_shoff = sizeof(Elf64_Ehdr) + sizeof(Elf64_Phdr),
              .e_phentsize = sizeof(Elf64_Phdr),
              .e_phnum = 1,
              .e_shentsize = sizeof(Elf64_Shdr),
              .e_shnum = 2},
             {.p_type = PT_LOAD, .p_filesz = kBytes, .p_memsz = kBytes},
             {{{}, {.sh_type = SHT_SYMTAB, .sh_offset = kBytes, .sh_size = symbol_bytes}}}};
  const std::filesystem::path path = folder.path() / "library.so";
  std::ofstream(path) << std::string_view(reinterpret_cast<const char*>(&start), sizeof start)
                      << std::string(kBytes - sizeof start, 1);
  std::filesystem::resize_file(path, kBytes + symbol_bytes);
  return path;
}

TEST(ElfImage, WhatIsCutFromAnOpenFileReadsAsZero) {
  const ScratchFolder folder;
  const std::filesystem::path path = WriteLibrary(folder, 0);
  const ElfImage image(path);
  EXPECT_EQ(image.Read<uint8_t>(kBytes - 1), 1);
  std::filesystem::resize_file(path, 0);
  EXPECT_EQ(image.Read<uint8_t>(kBytes - 1), 0);
  EXPECT_EQ(image.Read<uint8_t>(0), 0);
}

TEST(ElfImage, AFileThatClaimsAHugeTableIsNotRead) {
  const ScratchFolder folder;
  const std::filesystem::path path = WriteLibrary(folder, sizeof(Elf64_Sym) << 26);
  EXPECT_TRUE(ElfImage(path).segments().empty());
  EXPECT_EQ(Binary(path, true).SiteAt(4096).function, "");
}

}  // namespace
}  // namespace stitch
