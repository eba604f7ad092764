#include "trace/collector/runtimes/go_program.h"

#include <algorithm>
#include <ranges>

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

std::unique_ptr<GoProgram> GoProgram::Open(const std::filesystem::path& path) {
  ElfImage image(path);
  if (!image.HasSection(".go.buildinfo") && !image.HasSection(".gopclntab")) return nullptr;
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
  const uint64_t types = magic == kMagicSince118 ? kTypesSince118 : kTypesSince120;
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

GoProgram::Function GoProgram::FunctionNumber(uint32_t number) const {
  const std::string_view name =
      image_.From(names_ + image_.Read<uint32_t>(RecordOf(number) + kNameField))
          .substr(0, kLongestName);
  return {name.substr(0, name.find('\0')), EntryOf(number), EntryOf(number + 1)};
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

// The table is a list of changes to the value, each with the length of code for which it holds.
std::optional<uint32_t> GoProgram::FrameSize(uint64_t address) const {
  const std::optional<uint32_t> number = NumberAt(address);
  const auto offset = number ? image_.Read<uint32_t>(RecordOf(*number) + kFrameSizesField) : 0;
  if (!number || offset == 0) return std::nullopt;
  std::string_view table = image_.From(values_ + offset);
  uint32_t size = -1;
  for (uint64_t reached = EntryOf(*number); reached <= address;) {
    const uint32_t change = TakeGoVarint(table);
    if (change == 0) return std::nullopt;
    size += (change >> 1) ^ -(change & 1);
    reached += TakeGoVarint(table);
  }
  return size;
}

}  // namespace stitch
