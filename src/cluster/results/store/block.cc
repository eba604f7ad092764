#include "cluster/results/store/block.h"

#include "base/core/hash.h"
#include "base/core/wire.h"

namespace stitch::results {
namespace {

constexpr uint32_t kMagic = 0x31'42'52'53;  // "SRB1"
constexpr size_t kMaxTableBytes = 16 << 20;

Bytes EncodeTable(const Block& block) {
  WireWriter body;
  body.Fixed(block.series.era);
  body.Varint(block.series.partition);
  body.Fixed(block.series.category);
  body.Varint(block.series.provisional);
  body.Signed(block.windows.begin);
  body.Signed(block.windows.end);
  body.Signed(block.written);
  body.Varint(block.entries.size());
  for (const Entry& entry : block.entries) {
    body.Signed(entry.window - block.windows.begin);
    body.Fixed(entry.field);
    body.Varint(entry.bytes.size());
    body.Fixed(HashBytes(entry.bytes.view()));
  }
  WireWriter out;
  out.Fixed(kMagic);
  out.Fixed(static_cast<uint32_t>(body.size()));
  out.Fixed(HashBytes(body.view()));
  out.Raw(body.view());
  return Bytes(out.Take());
}

}  // namespace

size_t Table::SizeFrom(std::string_view prefix) {
  if (prefix.size() < kPrefixBytes) throw Damage("a block of results is cut off");
  WireReader in(prefix);
  if (in.Fixed<uint32_t>() != kMagic) throw Damage("not a block of results of this version");
  const auto size = in.Fixed<uint32_t>();
  if (size > kMaxTableBytes) throw Damage("a block of results has a damaged size");
  return kPrefixBytes + size;
}

Table Table::Decode(std::string_view bytes) {
  const size_t size = SizeFrom(bytes);
  WireReader in(bytes.substr(kPrefixBytes - sizeof(uint64_t)));
  const auto checksum = in.Fixed<uint64_t>();
  if (size != bytes.size() || checksum != HashBytes(in.rest())) {
    throw Damage("a block of results has a damaged table");
  }
  Table table{.series = {in.Fixed<uint64_t>(), static_cast<uint32_t>(in.Varint()),
                         in.Fixed<Category>(), in.Varint() != 0},
              .windows = {in.Signed(), in.Signed()},
              .written = in.Signed()};
  table.rows.resize(in.Count());
  for (Row& row : table.rows) {
    row = {table.windows.begin + in.Signed(), in.Fixed<Field>(), in.Varint(), in.Fixed<uint64_t>()};
  }
  return table;
}

void Verify(const Table::Row& row, const Bytes& bytes) {
  if (bytes.size() != row.size || HashBytes(bytes.view()) != row.checksum) {
    throw Damage("the results of window {} fail their checksum", row.window);
  }
}

std::vector<Bytes> EncodeBlocks(std::span<const Block> blocks) {
  std::vector<Bytes> parts;
  for (const Block& block : blocks) {
    parts.push_back(EncodeTable(block));
    for (const Entry& entry : block.entries) parts.push_back(entry.bytes);
  }
  return parts;
}

std::vector<Block> DecodeBlocks(std::span<const Bytes> parts) {
  std::vector<Block> blocks;
  for (auto part = parts.begin(); part != parts.end();) {
    const Table table = Table::Decode(part++->view());
    Block& block = blocks.emplace_back(table.series, table.windows, table.written);
    for (const Table::Row& row : table.rows) {
      if (part == parts.end()) throw Damage("a block of results is cut off");
      Verify(row, *part);
      block.entries.push_back({row.window, row.field, *part++});
    }
  }
  return blocks;
}

Block DecodeBlock(std::span<const Bytes> parts) {
  std::vector<Block> blocks = DecodeBlocks(parts);
  if (blocks.size() != 1) throw Damage("expected one block of results, not {}", blocks.size());
  return std::move(blocks[0]);
}

}  // namespace stitch::results
