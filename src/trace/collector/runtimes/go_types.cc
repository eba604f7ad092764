#include "trace/collector/runtimes/go_types.h"

#include <algorithm>

namespace stitch {
namespace {

constexpr uint8_t kKindMask = 31;
constexpr uint8_t kPointerKind = 22;
constexpr uint8_t kStructKind = 25;
// Bytes into a type's descriptor.
constexpr uint64_t kKindField = 23;
constexpr uint64_t kNameField = 40;
constexpr uint64_t kElementField = 48;
constexpr uint64_t kFieldsField = 56;
constexpr uint64_t kFieldCountField = 64;
constexpr uint64_t kFieldBytes = 24;  // Its name, type and offset.
constexpr uint64_t kMostFields = 512;

}  // namespace

GoTypes::GoTypes(const GoProgram& program, std::span<const std::string_view> names)
    : image_(program.image()) {
  for (const std::string_view name : names) structs_[name];
  structs_["runtime.g"];
  // No list has them all, so each place is tried.
  for (uint64_t type = program.types_begin(); type < program.types_end(); type += 8) {
    if (KindOf(type) != kStructKind) continue;
    std::string_view name =
        NameAt(program.types_begin() + image_.Read<uint32_t>(type + kNameField));
    if (name.starts_with('*')) name.remove_prefix(1);  // It shares its name with its pointer.
    if (const auto wanted = structs_.find(name); wanted != structs_.end())
      wanted->second.push_back(type);
  }
  // Before Go 1.19 an offset has a flag below it. Compiled code fixes this one at 16.
  if (Path("runtime.g", "stackguard0") == std::vector<uint32_t>{32}) offset_shift_ = 1;
}

std::string_view GoTypes::NameAt(uint64_t address) const {
  std::string_view bytes = image_.From(address + 1);
  const uint32_t size = TakeGoVarint(bytes);
  return bytes.substr(0, std::min<size_t>(size, 256));
}

uint8_t GoTypes::KindOf(uint64_t type) const {
  return image_.Read<uint8_t>(type + kKindField) & kKindMask;
}

std::optional<GoTypes::Field> GoTypes::FieldOf(uint64_t type, std::string_view name) const {
  if (KindOf(type) != kStructKind) return std::nullopt;
  uint64_t field = image_.Pointer(type + kFieldsField);
  const uint64_t count = std::min(image_.Read<uint64_t>(type + kFieldCountField), kMostFields);
  for (uint64_t index = 0; index < count; ++index, field += kFieldBytes) {
    if (NameAt(image_.Pointer(field)) == name)
      return Field{image_.Pointer(field + 8), image_.Read<uint32_t>(field + 16) >> offset_shift_};
  }
  return std::nullopt;
}

std::optional<std::vector<uint32_t>> GoTypes::PathIn(uint64_t type, std::string_view fields) const {
  std::vector<uint32_t> offsets = {0};
  while (!fields.empty()) {
    if (KindOf(type) == kPointerKind) {
      type = image_.Pointer(type + kElementField);
      offsets.push_back(0);
    }
    const std::string_view name = fields.substr(0, fields.find('.'));
    fields.remove_prefix(std::min(fields.size(), name.size() + 1));
    const std::optional<Field> field = FieldOf(type, name);
    if (!field) return std::nullopt;
    offsets.back() += field->offset;
    type = field->type;
  }
  return offsets;
}

std::optional<std::vector<uint32_t>> GoTypes::Path(std::string_view name,
                                                   std::string_view fields) const {
  const auto found = structs_.find(name);
  if (found == structs_.end()) return std::nullopt;
  for (const uint64_t type : found->second) {
    if (auto offsets = PathIn(type, fields)) return offsets;
  }
  return std::nullopt;
}

}  // namespace stitch
