#include "trace/collector/languages/java/vm.h"

#include <cstring>
#include <ranges>

#include "trace/collector/languages/frames.h"

namespace stitch {
namespace {

// The rows of one of the tables, which ends where the first column is 0.
template <size_t kColumns>
std::vector<std::array<uint64_t, kColumns>> Table(const Running& process, std::string_view table,
                                                  const std::array<const char*, kColumns>& names) {
  constexpr size_t kMostRows = 4096, kWidestRow = 128;
  const auto value = [&](const std::string& name) {
    return process.memory.Word(process.AddressOf(fmt::format("gHotSpotVM{}{}", table, name)));
  };
  const uint64_t first = value("s"), stride = value("EntryArrayStride");
  std::array<uint64_t, kColumns> offsets{};
  for (size_t column = 0; column < kColumns; ++column) {
    offsets[column] =
        std::min(value(fmt::format("Entry{}Offset", names[column])), kWidestRow - sizeof(uint64_t));
  }
  std::vector<std::array<uint64_t, kColumns>> rows;
  while (rows.size() < kMostRows) {
    const auto bytes =
        process.memory.Read<std::array<char, kWidestRow>>(first + rows.size() * stride);
    std::array<uint64_t, kColumns> row{};
    for (size_t column = 0; column < kColumns; ++column)
      std::memcpy(&row[column], &bytes[offsets[column]], sizeof(uint64_t));
    if (row[0] == 0) break;
    rows.push_back(row);
  }
  return rows;
}

}  // namespace

JavaVm::JavaVm(const Running& process, int release) : memory_(process.memory), release_(release) {
  const ProcessMemory::Glance glance;
  for (const auto& [type, field, is_static, offset, address] : Table(
           process, "Struct", std::array{"TypeName", "FieldName", "IsStatic", "Offset", "Address"}))
    offsets_[memory_.Text(type) + '.' + memory_.Text(field)] = is_static & 1 ? address : offset;
  for (const auto& [type, size] : Table(process, "Type", std::array{"TypeName", "Size"}))
    offsets_[memory_.Text(type)] = size;
}

uint64_t JavaVm::Offset(std::string_view field) const {
  for (const auto name : std::views::split(field, ' ')) {
    const auto found = offsets_.find(absl::string_view(name.data(), name.size()));
    if (found != offsets_.end()) return found->second;
  }
  throw Error("its tables lack {}", field);
}

std::string JavaVm::Symbol(uint64_t address) const {
  const size_t length = Get<uint16_t>(address, "Symbol._length");
  return length > kLongestText ? "" : memory_.Bytes(address + Offset("Symbol._body"), length);
}

std::string JavaVm::SymbolInPool(uint64_t pool, uint32_t index) const {
  if (index == 0 || index >= Get<uint32_t>(pool, "ConstantPool._length")) return "";
  return Symbol(memory_.Word(pool + SizeOf("ConstantPool") + index * sizeof(uint64_t)));
}

uint32_t JavaVm::TakeNumber(std::string_view& stream) const {
  constexpr uint32_t kFirstThatGoesOn = 192, kBits = 6, kLongest = 5;
  const uint32_t unused_bytes = release_ >= 20 ? 1 : 0;
  uint32_t number = 0;
  for (uint32_t at = 0; at < kLongest && !stream.empty(); ++at) {
    const uint32_t byte = static_cast<uint8_t>(stream.front());
    stream.remove_prefix(1);
    number += (byte - unused_bytes) << at * kBits;
    if (byte < kFirstThatGoesOn) break;
  }
  return number;
}

}  // namespace stitch
