#include "trace/collector/links/cpython.h"

#include <algorithm>

#include "base/core/error.h"
#include "trace/collector/proc.h"
#include "trace/collector/runtimes/elf_image.h"

namespace stitch::links {
namespace {

constexpr size_t kMostItems = 1 << 13;
constexpr size_t kMostMembers = 256;
constexpr size_t kMostFrames = 256;

}  // namespace

std::optional<CPython::Addresses> CPython::Find(uint32_t pid) {
  const std::filesystem::path folder = ProcFolder(pid);
  for (const Mapping& code : MappedCode(folder)) {
    const std::string name = std::filesystem::path(code.path).filename();
    if (!name.starts_with("python") && !name.starts_with("libpython")) continue;
    const ElfImage image(FileOf(folder, code));
    const uint64_t function = image.Exported("Py_Initialize").address;
    if (function == 0) continue;
    const uint64_t bias = code.start + image.FileOffset(function) - code.file_offset - function;
    const auto address = [&](std::string_view symbol) {
      return image.Exported(symbol).address + bias;
    };
    return Addresses{address("_PyRuntime"), address("Py_Version"), address("PyCoro_Type"),
                     address("_Py_TrueStruct")};
  }
  return std::nullopt;
}

CPython::CPython(uint32_t pid, const Addresses& addresses) : memory_(pid), addresses_(addresses) {
  const uint32_t version = memory_.Read<uint32_t>(addresses.version) >> 16;
  minor_ = version & 0xff;
  // A build with no interpreter lock has other heads on its objects.
  if (version < 0x30b || version > 0x30e || NameOf(TypeOf(addresses.true_object)) != "bool")
    throw Error("only the usual builds of CPython 3.11 to 3.14 are known");
}

std::string CPython::String(uint64_t object) const {
  return memory_.Text(object + (minor_ == 11 ? 48 : 40));
}

std::vector<uint64_t> CPython::Tuple(uint64_t object) const {
  return memory_.Words(object + (minor_ >= 14 ? 32 : 24),
                       std::min(memory_.Read(object + 16), kMostMembers));
}

// Since 3.13 the runtime begins with a table of offsets, for debuggers.
uint64_t CPython::Interpreter() const {
  const uint64_t word = memory_.Read(addresses_.runtime + 40);
  return minor_ >= 13 ? memory_.Read(addresses_.runtime + word) : word;
}

absl::flat_hash_map<uint64_t, uint64_t> CPython::ThreadStates() const {
  const uint64_t first = minor_ == 11   ? 16
                         : minor_ == 12 ? 72
                                        : memory_.Read(addresses_.runtime + 72);
  uint64_t state = memory_.Read(Interpreter() + first);
  absl::flat_hash_map<uint64_t, uint64_t> states;
  for (size_t seen = 0; state != 0 && seen < kMostItems; ++seen, state = memory_.Read(state + 8))
    states.emplace(ThreadPointer(state), state);
  return states;
}

uint64_t CPython::Global(std::string_view module, std::string_view name) const {
  for (const uint64_t word : memory_.Words(Interpreter(), 1024)) {
    if (const uint64_t found = Item(word, module).value)
      return Item(memory_.Read(found + 16), name).value;
  }
  return 0;
}

uint64_t CPython::Base(uint64_t type, std::string_view name) const {
  const uint64_t order = memory_.Read(type + 344);
  if (NameOf(TypeOf(order)) != "tuple") return 0;
  for (const uint64_t base : Tuple(order)) {
    if (NameOf(base) == name) return base;
  }
  return 0;
}

int32_t CPython::Member(uint64_t type, std::string_view name) const {
  struct Definition {
    uint64_t name, type, offset, flags, doc;
  };
  for (const uint64_t base : Tuple(memory_.Read(type + 344))) {
    const uint64_t members = memory_.Read(base + 240);
    for (size_t i = 0; i < kMostMembers; ++i) {
      const auto member = memory_.Read<Definition>(members + i * sizeof(Definition));
      if (member.name == 0) break;
      if (memory_.Text(member.name) == name) return static_cast<int32_t>(member.offset);
    }
  }
  return 0;
}

CPython::Entry CPython::FindKey(uint64_t keys, std::string_view key) const {
  const size_t width = memory_.Read<uint8_t>(keys + 10) == 0 ? 3 : 2;
  const size_t count = std::min(memory_.Read(keys + 24), kMostItems);
  const uint64_t first = keys + 32 + (uint64_t{1} << (memory_.Read<uint8_t>(keys + 9) & 31));
  const std::vector<uint64_t> words = memory_.Words(first, count * width);
  for (size_t i = 0; i < count; ++i) {
    const uint64_t* entry = &words[(i + 1) * width - 2];
    if (String(entry[0]) == key) return {static_cast<int32_t>(i), entry[0], entry[1]};
  }
  return {};
}

CPython::Entry CPython::Item(uint64_t dict, std::string_view key) const {
  return NameOf(TypeOf(dict)) == "dict" ? FindKey(memory_.Read(dict + 32), key) : Entry();
}

CPython::Entry CPython::SharedKey(uint64_t type, std::string_view key) const {
  constexpr uint64_t kHasManagedDict = 1 << 4;
  if ((memory_.Read(type + 168) & kHasManagedDict) == 0) return {};
  return FindKey(memory_.Read(type + (minor_ == 11 ? 872 : 880)), key);
}

std::string CPython::QualifiedName(uint64_t code) const {
  return String(memory_.Read(code + Member(TypeOf(code), "co_qualname")));
}

// The names of all variables, and then their kinds, come just before the file's name.
uint64_t CPython::PlaceOfVariables(uint64_t code) const {
  return code + Member(TypeOf(code), "co_filename") - 16;
}

uint64_t CPython::Local(uint64_t state, std::string_view function, std::string_view name) const {
  uint64_t frame = memory_.Read(PlaceOfFrame(state));
  if (minor_ <= 12) frame = memory_.Read(frame + (minor_ == 11 ? 8 : 0));
  for (size_t depth = 0; frame != 0 && depth < kMostFrames;
       ++depth, frame = memory_.Read(frame + (minor_ == 11 ? 48 : 8))) {
    const uint64_t code = memory_.Read(frame + (minor_ == 11 ? 32 : 0)) & ~uint64_t{3};
    if (NameOf(TypeOf(code)) != "code" || QualifiedName(code) != function) continue;
    uint64_t place = frame + (minor_ >= 14 ? 80 : 72);
    for (const uint64_t variable : Tuple(memory_.Read(PlaceOfVariables(code)))) {
      if (String(variable) == name) return place;
      place += sizeof variable;
    }
  }
  return 0;
}

int32_t CPython::FreeVariable(uint64_t code, std::string_view name) const {
  constexpr uint8_t kFree = 0x80;
  const uint64_t names = PlaceOfVariables(code);
  uint64_t kind = memory_.Read(names + 8) + 32;
  int32_t place = 0;
  for (const uint64_t variable : Tuple(memory_.Read(names))) {
    if ((memory_.Read<uint8_t>(kind++) & kFree) == 0) continue;
    if (String(variable) == name) return place;
    ++place;
  }
  return -1;
}

}  // namespace stitch::links
