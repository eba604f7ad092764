#include "trace/collector/stacks/symbol_table.h"

#include <elfutils/libdwfl.h>

#include <algorithm>
#include <array>
#include <bit>
#include <numeric>

#include "trace/collector/stacks/table_sizes.h"

namespace stitch {
namespace {

constexpr size_t kLongestName = 2048;

// Calls visit(symbol) for those in the table of this type. Returns the section of their names, or
// 0.
template <typename Visit>
size_t ForEachSymbol(Elf* file, uint32_t type, Visit visit) {
  GElf_Shdr table{};
  for (Elf_Scn* section = nullptr; (section = elf_nextscn(file, section)) != nullptr;) {
    if (gelf_getshdr(section, &table) == nullptr || table.sh_type != type) continue;
    Elf_Data* data = elf_getdata(section, nullptr);
    GElf_Sym symbol{};
    for (int index = 1; gelf_getsym(data, index, &symbol) != nullptr; ++index)
      visit(symbol, table.sh_link);
    return table.sh_link;
  }
  return 0;
}

}  // namespace

SymbolTable::SymbolTable(Dwfl_Module* module, int fd, const ClosedFile& names)
    : module_(module), names_(names) {
  GElf_Addr bias = 0;
  file_ = dwfl_module_getelf(module, &bias);
  const auto add = [&](const GElf_Sym& symbol, uint32_t name) {
    const int type = GELF_ST_TYPE(symbol.st_info);
    if (symbol.st_size == 0 || type == STT_TLS || symbol.st_shndx == SHN_UNDEF) return;
    (type == STT_OBJECT ? variables_ : functions_)
        .push_back({symbol.st_value, static_cast<uint32_t>(symbol.st_size), name});
  };
  const size_t section = ForEachSymbol(
      file_, SHT_SYMTAB, [&](const GElf_Sym& symbol, size_t) { add(symbol, symbol.st_name); });
  if (GElf_Shdr header{};
      section != 0 && gelf_getshdr(elf_getscn(file_, section), &header) != nullptr) {
    names_begin_ = header.sh_offset;
  } else if (HasModestHiddenSymbols(file_, fd)) {
    // It still has the symbols that it exports, and perhaps a compressed table. libdw knows both.
    GElf_Sym symbol{};
    for (int index = 1, count = dwfl_module_getsymtab(module); index < count; ++index) {
      if (dwfl_module_getsym(module, index, &symbol, nullptr) != nullptr) add(symbol, index);
    }
  }
  for (std::vector<Symbol>* symbols : {&functions_, &variables_}) {
    *symbols = Sorted(*symbols);
  }
}

// A large program has 100,000, in no order. They are spread evenly enough to be dealt into piles.
std::vector<SymbolTable::Symbol> SymbolTable::Sorted(const std::vector<Symbol>& symbols) {
  if (symbols.empty()) return {};
  const auto [first, last] = std::ranges::minmax(symbols, {}, &Symbol::start);
  const int shift = std::bit_width((last.start - first.start) / (symbols.size() + 1));
  const auto pile_of = [&](const Symbol& one) { return (one.start - first.start) >> shift; };
  std::vector<uint32_t> places(pile_of(last) + 2);
  for (const Symbol& one : symbols) ++places[pile_of(one)];
  std::partial_sum(places.begin(), places.end(), places.begin());
  std::vector<Symbol> sorted(symbols.size());
  for (const Symbol& one : symbols) sorted[--places[pile_of(one)]] = one;
  for (size_t pile = 0; pile + 1 < places.size(); ++pile) {
    std::ranges::sort(sorted.begin() + places[pile], sorted.begin() + places[pile + 1], {},
                      [](const Symbol& one) { return std::pair(one.start, one.name); });
  }
  return sorted;
}

bool SymbolTable::ExportsAny(std::initializer_list<std::string_view> names) const {
  bool found = false;
  ForEachSymbol(file_, SHT_DYNSYM, [&](const GElf_Sym& symbol, size_t section) {
    const char* name =
        symbol.st_shndx == SHN_UNDEF ? nullptr : elf_strptr(file_, section, symbol.st_name);
    // Most are of C++, and long.
    found |=
        name != nullptr && name[0] != '_' && std::ranges::count(names, std::string_view(name)) != 0;
  });
  return found;
}

const SymbolTable::Symbol* SymbolTable::Covering(const std::vector<Symbol>& symbols,
                                                 uint64_t address) {
  const auto after = std::ranges::upper_bound(symbols, address, {}, &Symbol::start);
  return after == symbols.begin() || address - after[-1].start >= after[-1].size ? nullptr
                                                                                 : &after[-1];
}

std::optional<uint64_t> SymbolTable::StartOfFunction(uint64_t address) const {
  const Symbol* found = Covering(functions_, address);
  return found != nullptr ? std::optional(found->start) : std::nullopt;
}

std::optional<SymbolTable::Match> SymbolTable::Find(const std::vector<Symbol>& symbols,
                                                    uint64_t address,
                                                    const ClosedFile::Paths& paths) const {
  const Symbol* covering = Covering(symbols, address);
  if (covering == nullptr) return std::nullopt;
  const Symbol& found = *covering;
  std::array<char, kLongestName + 1> text{};
  const char* name = text.data();
  if (GElf_Sym symbol{}; names_begin_ == 0) {
    name = dwfl_module_getsym(module_, static_cast<int>(found.name), &symbol, nullptr);
  } else {
    names_.Read(paths, names_begin_ + found.name, std::span(text).first(kLongestName));
  }
  if (name == nullptr) return std::nullopt;
  return Match{name, address - found.start};
}

}  // namespace stitch
