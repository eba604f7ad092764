// Whose request it is, by the word of its headers. Only collectors with --name-clients send this.
#pragma once

#include <algorithm>
#include <array>
#include <cstdint>
#include <string>
#include <string_view>

namespace stitch {

// The label of an ObjectKind::kTrace has a trace id and its flags in so many bytes, then an Asker.
inline constexpr size_t kTraceBytes = 17;

// A view of an address and then an id, or of no bytes if there is neither.
struct Asker {
  using Address = std::array<uint8_t, 16>;  // As an Endpoint's. All zero for none.
  static constexpr size_t kLongestId = 128;
  static constexpr size_t kMostBytes = sizeof(Address) + kLongestId;

  static std::string Encode(const Address& forwarded_for, std::string_view request_id) {
    if (forwarded_for == Address{} && request_id.empty()) return "";
    return std::string(forwarded_for.begin(), forwarded_for.end()).append(request_id);
  }

  Address forwarded_for() const {
    Address address{};
    std::ranges::copy(bytes.substr(0, address.size()), address.begin());
    return address;
  }
  std::string_view request_id() const {
    return bytes.substr(std::min(bytes.size(), sizeof(Address)));
  }

  std::string_view bytes;
};

}  // namespace stitch
