#include "trace/collector/zip_directory.h"

#include <zlib.h>

#include <algorithm>

// The numbers are offsets in ZIP's records: the directory's end, its entries, and a file's head.
namespace stitch {

uint64_t ZipMember::DataAt(const ReadBytes& read) const {
  const std::string head = read(head_at, 30);
  return head_at + 30 + FieldAt<uint16_t>(head, 26) + FieldAt<uint16_t>(head, 28);
}

std::optional<std::string> ZipMember::Unpack(const ReadBytes& read, size_t most) const {
  if (std::max(size, packed_size) > most) return std::nullopt;
  std::string packed = read(DataAt(read), packed_size);
  if (is_stored) return packed.size() == size ? std::optional(packed) : std::nullopt;
  std::string text(size, 0);
  z_stream stream{};
  stream.next_in = reinterpret_cast<Bytef*>(packed.data());
  stream.avail_in = packed.size();
  stream.next_out = reinterpret_cast<Bytef*>(text.data());
  stream.avail_out = text.size();
  const bool is_whole =
      inflateInit2(&stream, -MAX_WBITS) == Z_OK && inflate(&stream, Z_FINISH) == Z_STREAM_END;
  inflateEnd(&stream);
  return is_whole ? std::optional(text) : std::nullopt;
}

bool ForEachInZip(const ReadBytes& read, uint64_t begin, uint64_t end,
                  const std::function<void(const ZipMember&)>& visit) {
  constexpr uint64_t kLongestDirectory = 32 << 20;
  const uint64_t tail_at = end - std::min<uint64_t>(end - begin, 1 << 12);
  const std::string tail = read(tail_at, end - tail_at);
  const size_t last = tail.rfind("PK\5\6");
  if (last == tail.npos) return false;
  // One of 65,535 files or more has two further records before that.
  const size_t wide = last >= 76 && tail.compare(last - 76, 4, "PK\6\6") == 0 ? 76 : 0;
  const uint64_t size = FieldAt<uint32_t>(tail, last + 12), until = tail_at + last - wide;
  if (size > std::min(until - begin, kLongestDirectory)) return false;
  // A script that launches the archive may precede it.
  const uint64_t base = until - size - FieldAt<uint32_t>(tail, last + 16);
  const std::string directory = read(until - size, size);
  for (std::string_view rest = directory; rest.size() > 46 && rest.starts_with("PK\1\2");) {
    const std::string_view name = rest.substr(46, FieldAt<uint16_t>(rest, 28));
    visit({.name = name,
           .is_stored = FieldAt<uint16_t>(rest, 10) == 0,
           .head_at = base + FieldAt<uint32_t>(rest, 42),
           .packed_size = FieldAt<uint32_t>(rest, 20),
           .size = FieldAt<uint32_t>(rest, 24)});
    const size_t more = FieldAt<uint16_t>(rest, 30) + FieldAt<uint16_t>(rest, 32);
    rest.remove_prefix(std::min(46 + name.size() + more, rest.size()));
  }
  return true;
}

}  // namespace stitch
