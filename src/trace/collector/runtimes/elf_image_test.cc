#include "trace/collector/runtimes/elf_image.h"

#include <elf.h>
#include <gtest/gtest.h>

#include <fstream>

#include "base/core/testing.h"
#include "base/heap/heap.h"
#include "trace/collector/stacks/binary.h"

namespace stitch {
namespace {

constexpr uint64_t kBytes = 1 << 16;

// One segment of ones, and a table of symbols of this size, which takes no room on the disk.
std::filesystem::path WriteLibrary(const ScratchFolder& folder, uint64_t symbol_bytes) {
  struct {
    Elf64_Ehdr header;
    std::array<Elf64_Phdr, 2> segments;
    std::array<Elf64_Shdr, 2> sections;
  } start = {{.e_ident = {0x7f, 'E', 'L', 'F', ELFCLASS64, ELFDATA2LSB, EV_CURRENT},
              .e_type = ET_DYN,
              .e_machine = EM_X86_64,
              .e_version = EV_CURRENT,
              .e_phoff = sizeof(Elf64_Ehdr),
              .e_shoff = sizeof(Elf64_Ehdr) + 2 * sizeof(Elf64_Phdr),
              .e_phentsize = sizeof(Elf64_Phdr),
              .e_phnum = 2,
              .e_shentsize = sizeof(Elf64_Shdr),
              .e_shnum = 2},
             {{{.p_type = PT_LOAD, .p_filesz = kBytes, .p_memsz = kBytes},
               {.p_type = PT_GNU_EH_FRAME, .p_offset = 1024, .p_filesz = 64}}},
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
  EXPECT_EQ(Binary(path, true).SiteAt(4096, true).function, "");
}

TEST(ElfImage, AFileWhoseUnwindTablesHaveNoSectionLeaksNothing) {
  const ScratchFolder folder;
  constexpr uint64_t kSymbolBytes = sizeof(Elf64_Sym) << 16;
  const std::filesystem::path path = WriteLibrary(folder, kSymbolBytes);
  const size_t before = AllocatedBytes();
  for (int i = 0; i < 8; ++i) EXPECT_EQ(Binary(path, true).SiteAt(4096, true).function, "");
  EXPECT_LT(AllocatedBytes(), before + kSymbolBytes);
}

}  // namespace
}  // namespace stitch
