#include "trace/collector/framing/transfer.h"

namespace stitch::framing {

bool Transfer::EndsWith(std::string_view tail) const {
  uint32_t end = size;
  for (size_t index = pieces.size(); index-- > 0 && !tail.empty();) {
    const Piece& piece = pieces[index];
    const size_t count = std::min(tail.size(), piece.bytes.size());
    if (piece.offset + piece.bytes.size() != end ||
        !piece.bytes.ends_with(tail.substr(tail.size() - count)))
      return false;
    tail.remove_suffix(count);
    end = piece.offset;
  }
  return tail.empty();
}

Transfer Transfer::After(uint32_t bytes, std::vector<Piece>& room) const {
  room.clear();
  for (const Piece& piece : pieces) {
    const uint32_t cut = bytes - std::min(bytes, piece.offset);
    if (cut < piece.bytes.size())
      room.push_back({piece.offset + cut - bytes, piece.bytes.substr(cut)});
  }
  return {side, position + bytes, size - bytes, room, overtakes, overtaken, time, crowded};
}

uint32_t BodyStart::Advance(Cursor& cursor, uint32_t bytes, size_t wanted) {
  uint32_t left = bytes;
  while (whole_ && left != 0 && !cursor.done()) {
    const std::string_view part =
        cursor.Visible().substr(0, std::min<size_t>(left, wanted - bytes_.size()));
    whole_ = !part.empty();
    bytes_ += part;
    left -= cursor.Advance(part.size());
  }
  return bytes - left + cursor.Advance(left);
}

Got BodyStart::Fill(Cursor& cursor, size_t wanted) {
  while (bytes_.size() < wanted) {
    if (cursor.done()) return Got::kPart;
    const std::string_view part = cursor.Visible().substr(0, wanted - bytes_.size());
    if (part.empty()) return Got::kHidden;
    bytes_ += part;
    cursor.Advance(part.size());
  }
  return Got::kAll;
}

void BodyStart::Clear() {
  constexpr size_t kUsual = 1024;
  bytes_.clear();
  if (bytes_.capacity() > kUsual) bytes_.shrink_to_fit();
  whole_ = true;
}

Got LineReader::Next(Cursor& cursor, std::string_view& line) {
  const std::string_view visible = cursor.Visible();
  if (visible.empty()) return Got::kHidden;
  const size_t end = visible.find('\n');
  line = visible.substr(0, std::min(end, kLongest));
  cursor.Advance(end == visible.npos ? visible.size() : end + 1);
  if (inside_ || end == visible.npos) {
    if (!inside_) start_.clear();
    line = start_.append(line.substr(0, kLongest - start_.size()));
  }
  inside_ = end == visible.npos;
  if (line.ends_with('\r')) line.remove_suffix(1);
  return inside_ ? Got::kPart : Got::kAll;
}

}  // namespace stitch::framing
