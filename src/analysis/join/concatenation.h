#pragma once

#include <algorithm>
#include <memory>
#include <string_view>
#include <vector>

#include "base/core/bytes.h"
#include "base/core/wire.h"

namespace stitch::join {

// Writes large parts with one allocation and one copy. They must last until Finish.
class Concatenation {
 public:
  Concatenation() { parts_.reserve(8); }

  // For the small fields between the parts.
  WireWriter& fields() { return fields_; }
  void Raw(std::string_view part) { parts_.push_back({fields_.size(), part}); }
  void String(std::string_view part) {
    fields_.Varint(part.size());
    Raw(part);
  }

  Bytes Finish() {
    Raw({});
    size_t size = fields_.size();
    for (const Part& part : parts_) size += part.bytes.size();
    const auto room = std::make_shared_for_overwrite<char[]>(size);
    char* at = room.get();
    for (size_t field = 0; const Part& part : parts_) {
      at = std::ranges::copy(fields_.view().substr(field, part.after - field), at).out;
      at = std::copy(part.bytes.begin(), part.bytes.end(), at);
      field = part.after;
    }
    return {room, {room.get(), size}};
  }

 private:
  struct Part {
    size_t after = 0;  // So many bytes of fields.
    std::string_view bytes;
  };

  WireWriter fields_;
  std::vector<Part> parts_;
};

}  // namespace stitch::join
