// Protocol Buffers' wire format, straight from the structs. A field that has its default is left
// out, and one with an unknown tag is passed over.
#include "analysis/slice/stored/carry.h"

#include <algorithm>
#include <boost/pfr/core.hpp>

#include "base/core/wire.h"

namespace stitch::slice::carry {
namespace {

constexpr uint64_t kNumber = 0, kString = 2;

template <typename T>
constexpr bool kIsBytes =
    std::is_same_v<T, std::string> || std::is_same_v<T, std::array<uint8_t, 16>>;

template <typename T>
void PutFields(const T& message, WireWriter& out);

template <typename T>
void Put(uint64_t tag, const T& value, bool even_if_empty, WireWriter& out) {
  if constexpr (std::is_scalar_v<T>) {
    out.Varint(tag << 3 | kNumber);
    out.Varint(static_cast<uint64_t>(value));
  } else if constexpr (kIsBytes<T>) {
    out.Varint(tag << 3 | kString);
    out.String({reinterpret_cast<const char*>(value.data()), value.size()});
  } else {
    thread_local WireWriter fields;  // No struct contains its like.
    fields.Clear();
    PutFields(value, fields);
    if (fields.size() == 0 && !even_if_empty) return;
    out.Varint(tag << 3 | kString);
    out.String(fields.view());
  }
}

template <typename T>
void PutField(uint64_t tag, const T& value, const T& usual, WireWriter& out) {
  if constexpr (std::is_scalar_v<T> || kIsBytes<T>) {
    if (value != usual) Put(tag, value, true, out);
  } else if constexpr (std::ranges::range<T>) {
    for (const auto& item : value) Put(tag, item, true, out);
  } else {
    Put(tag, value, false, out);
  }
}

template <typename T>
void PutFields(const T& message, WireWriter& out) {
  static const T kUsual{};
  [&]<size_t... index>(std::index_sequence<index...>) {
    (PutField(index + 1, boost::pfr::get<index>(message), boost::pfr::get<index>(kUsual), out),
     ...);
  }(std::make_index_sequence<boost::pfr::tuple_size_v<T>>());
}

template <typename T>
void Get(uint64_t number, std::string_view bytes, T& value) {
  if constexpr (std::is_scalar_v<T>) {
    value = static_cast<T>(number);
  } else if constexpr (std::is_same_v<T, std::string>) {
    value = bytes;
  } else if constexpr (kIsBytes<T>) {
    std::ranges::copy(bytes.substr(0, value.size()), value.begin());
  } else if constexpr (std::ranges::range<T>) {
    Get(number, bytes, value.emplace_back());
  } else {
    for (WireReader in(bytes); !in.done();) {
      const uint64_t key = in.Varint();
      const uint64_t its_number = key % 8 == kNumber ? in.Varint() : 0;
      const std::string_view its_bytes = key % 8 == kNumber ? std::string_view() : in.String();
      boost::pfr::for_each_field(value, [&](auto& field, size_t index) {
        if (index + 1 == key >> 3) Get(its_number, its_bytes, field);
      });
    }
  }
}

}  // namespace

std::string Encode(const Carry& carry) {
  WireWriter out;
  PutFields(carry, out);
  return out.Take();
}

Carry Decode(std::string_view bytes) {
  Carry carry;
  Get(0, bytes, carry);
  return carry;
}

}  // namespace stitch::slice::carry
