#include "trace/collector/runtimes/go_program.h"

#include <algorithm>
#include <ranges>

#include "base/core/machine.h"

namespace stitch {
namespace {

constexpr uint32_t kMagicSince118 = 0xfffffff0;
constexpr uint32_t kMagicSince120 = 0xfffffff1;
constexpr uint64_t kWord = 8;
constexpr size_t kLongestName = 1024;

// Words of the table's header, and of the runtime's `moduledata`, whose first points to that.
enum HeaderWord : uint8_t { kCount = 1, kNamesOffset = 4, kValuesOffset = 7, kFunctionsOffset };
enum ModuleWord : uint8_t { kNames = 1, kText = 22, kTypesSince118 = 35, kTypesSince120 = 37 };
// Bytes into a function's record.
constexpr uint64_t kNameField = 4;
constexpr uint64_t kFrameSizesField = 16;
constexpr uint64_t kTableCountField = 28;
// A record ends with the count of its extras. Offsets of its tables, then of those, follow it.
constexpr uint64_t kInlineTable = 2;
constexpr uint64_t kInlineExtra = 3;
constexpr uint64_t kExtrasAfterTypes = 3;  // Words of the module.

struct InlineLayout {
  uint64_t record_bytes, call_bytes, name_field, caller_field;
};
constexpr InlineLayout kInlinesSince118 = {40, 20, 12, 16};
constexpr InlineLayout kInlinesSince120 = {44, 16, 4, 8};

}  // namespace

uint32_t TakeGoVarint(std::string_view& bytes) {
  uint32_t number = 0;
  for (int shift = 0; !bytes.empty() && shift < 32; shift += 7) {
    const uint8_t byte = bytes.front();
    bytes.remove_prefix(1);
    number |= (byte & 0x7fU) << shift;
    if (byte < 0x80) break;
  }
  return number;
}

bool IsGo(const ElfImage& image) {
  return image.HasSection(".go.buildinfo") || image.HasSection(".gopclntab");
}

std::unique_ptr<GoProgram> GoProgram::Open(ElfImage image) {
  if (!IsGo(image)) return nullptr;
  image.ReadRelocations();
  std::unique_ptr<GoProgram> program(new GoProgram(std::move(image)));
  // Which section holds the module depends on the version and the linker.
  for (const ElfImage::Segment& segment : program->image_.segments() | std::views::reverse) {
    for (uint64_t at = -segment.address % kWord; segment.writable && at < segment.bytes.size();
         at += kWord) {
      if (program->TakeModule(segment.address + at)) return program;
    }
  }
  throw Error("its table of functions has an unknown layout");
}

bool GoProgram::TakeModule(uint64_t module) {
  const auto field = [&](uint64_t word) { return image_.Pointer(module + word * kWord); };
  const uint64_t table = field(0);
  const auto magic = image_.Read<uint32_t>(table);
  if (magic != kMagicSince118 && magic != kMagicSince120) return false;
  const auto header = [&](uint64_t word) { return image_.Read<uint64_t>(table + word * kWord); };
  names_ = table + header(kNamesOffset);
  values_ = table + header(kValuesOffset);
  functions_ = table + header(kFunctionsOffset);
  if (field(kNames) != names_ || header(kCount) >= image_.From(functions_).size() / kWord)
    return false;
  function_count_ = header(kCount);
  text_ = field(kText);
  since_120_ = magic == kMagicSince120;
  const uint64_t types = since_120_ ? kTypesSince120 : kTypesSince118;
  extras_ = field(types + kExtrasAfterTypes);
  types_begin_ = field(types);
  types_end_ = std::min(field(types + 1), types_begin_ + image_.From(types_begin_).size());
  return true;
}

uint64_t GoProgram::EntryOf(uint32_t number) const {
  return text_ + image_.Read<uint32_t>(functions_ + number * kWord);
}

uint64_t GoProgram::RecordOf(uint32_t number) const {
  return functions_ + image_.Read<uint32_t>(functions_ + number * kWord + 4);
}

std::string_view GoProgram::NameAt(uint32_t offset) const {
  const std::string_view name = image_.From(names_ + offset).substr(0, kLongestName);
  return name.substr(0, name.find('\0'));
}

GoProgram::Function GoProgram::FunctionNumber(uint32_t number) const {
  return {NameAt(image_.Read<uint32_t>(RecordOf(number) + kNameField)), EntryOf(number),
          EntryOf(number + 1)};
}

std::optional<uint32_t> GoProgram::NumberAt(uint64_t address) const {
  if (address < EntryOf(0) || address >= EntryOf(function_count_)) return std::nullopt;
  const auto numbers = std::views::iota(0U, function_count_);
  const auto next = std::ranges::partition_point(
      numbers, [&](uint32_t number) { return EntryOf(number) <= address; });
  return next - numbers.begin() - 1;
}

std::optional<GoProgram::Function> GoProgram::FunctionAt(uint64_t address) const {
  const std::optional<uint32_t> number = NumberAt(address);
  return number ? std::optional(FunctionNumber(*number)) : std::nullopt;
}

// `field` of the record has the table's offset. A table is a list of changes to the value, each
// with the length of code for which it holds.
std::optional<uint32_t> GoProgram::ValueAt(uint32_t number, uint64_t field,
                                           uint64_t address) const {
  const auto offset = image_.Read<uint32_t>(RecordOf(number) + field);
  if (offset == 0) return std::nullopt;
  std::string_view table = image_.From(values_ + offset);
  uint32_t value = -1;
  for (uint64_t reached = EntryOf(number); reached <= address;) {
    const uint32_t change = TakeGoVarint(table);
    // A first change of nothing keeps the -1, and any later one ends the table.
    if (change == 0 && (reached != EntryOf(number) || table.empty())) return std::nullopt;
    value += (change >> 1) ^ -(change & 1);
    reached += TakeGoVarint(table) * (kArm64 ? 4 : 1);  // In the shortest instructions.
  }
  return value;
}

std::optional<uint32_t> GoProgram::FrameSize(uint64_t address) const {
  const std::optional<uint32_t> number = NumberAt(address);
  return number ? ValueAt(*number, kFrameSizesField, address) : std::nullopt;
}

// A table gives each instruction's call in the function's tree of them, and each call an
// instruction of its caller.
std::vector<std::string_view> GoProgram::InlinedAt(uint64_t address) const {
  constexpr size_t kDeepest = 32;
  const std::optional<uint32_t> number = NumberAt(address);
  if (!number) return {};
  const InlineLayout& layout = since_120_ ? kInlinesSince120 : kInlinesSince118;
  const uint64_t record = RecordOf(*number);
  const uint64_t tables = image_.Read<uint32_t>(record + kTableCountField);
  if (tables <= kInlineTable ||
      image_.Read<uint8_t>(record + layout.record_bytes - 1) <= kInlineExtra)
    return {};
  const auto tree =
      image_.Read<uint32_t>(record + layout.record_bytes + 4 * (tables + kInlineExtra));
  if (tree == UINT32_MAX) return {};
  std::vector<std::string_view> names;
  while (names.size() < kDeepest) {
    const uint32_t index =
        ValueAt(*number, layout.record_bytes + 4 * kInlineTable, address).value_or(UINT32_MAX);
    if (index == UINT32_MAX) return names;
    const uint64_t call = extras_ + tree + index * layout.call_bytes;
    const auto name = image_.Read<uint32_t>(call + layout.name_field);
    // A layout that we do not know points into the middle of a name, or never ends.
    if (name == 0 || image_.Read<uint8_t>(names_ + name - 1) != 0) break;
    names.push_back(NameAt(name));
    address = EntryOf(*number) + image_.Read<uint32_t>(call + layout.caller_field);
  }
  return {};
}

}  // namespace stitch
