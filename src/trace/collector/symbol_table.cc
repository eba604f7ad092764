#include "trace/collector/symbol_table.h"

#include <elfutils/libdwfl.h>

#include <algorithm>
#include <cstring>

namespace stitch {
namespace {

constexpr uint64_t kLongestName = 2048;

Elf_Scn* FindSymbolSection(Elf* file, GElf_Shdr& header) {
  for (Elf_Scn* section = nullptr; (section = elf_nextscn(file, section)) != nullptr;) {
    if (gelf_getshdr(section, &header) != nullptr && header.sh_type == SHT_SYMTAB) return section;
  }
  return nullptr;
}

}  // namespace

SymbolTable::SymbolTable(Dwfl_Module* module) : module_(module) {
  GElf_Addr bias = 0;
  file_ = dwfl_module_getelf(module, &bias);
  GElf_Shdr table{}, names{};
  Elf_Data* data = elf_getdata(FindSymbolSection(file_, table), nullptr);
  if (data == nullptr || gelf_getshdr(elf_getscn(file_, table.sh_link), &names) == nullptr) return;
  names_begin_ = names.sh_offset;
  names_size_ = names.sh_size;
  GElf_Sym symbol{};
  for (int index = 1; gelf_getsym(data, index, &symbol) != nullptr; ++index) {
    const int type = GELF_ST_TYPE(symbol.st_info);
    if (symbol.st_size == 0 || type == STT_TLS || symbol.st_name >= names_size_) continue;
    (type == STT_OBJECT ? variables_ : functions_)
        .push_back({symbol.st_value + bias, static_cast<uint32_t>(symbol.st_size), symbol.st_name});
  }
}

std::optional<SymbolTable::Match> SymbolTable::Find(const std::vector<Symbol>& symbols,
                                                    uint64_t address) const {
  if (names_size_ == 0) return FindInStripped(address);
  const auto found = std::ranges::find_if(
      symbols, [&](const Symbol& symbol) { return address - symbol.start < symbol.size; });
  if (found == symbols.end()) return std::nullopt;
  const Elf_Data* text =
      elf_getdata_rawchunk(file_, static_cast<int64_t>(names_begin_ + found->name),
                           std::min(kLongestName, names_size_ - found->name), ELF_T_BYTE);
  if (text == nullptr) return std::nullopt;
  const char* name = static_cast<const char*>(text->d_buf);
  return Match{{name, strnlen(name, text->d_size)}, address - found->start};
}

// It still has the symbols that it exports, and perhaps a compressed table. libdw knows both.
std::optional<SymbolTable::Match> SymbolTable::FindInStripped(uint64_t address) const {
  GElf_Off offset = 0;
  GElf_Sym symbol{};
  const char* name =
      dwfl_module_addrinfo(module_, address, &offset, &symbol, nullptr, nullptr, nullptr);
  if (name == nullptr || offset >= symbol.st_size) return std::nullopt;
  return Match{name, offset};
}

}  // namespace stitch
