#pragma once

#include <charconv>
#include <string_view>

namespace stitch {

// Whether all of `text` is a number that fits in `value`. An integer may be given a base.
template <typename T, typename... Base>
bool ParseNumber(std::string_view text, T& value, Base... base) {
  const auto [end, error] = std::from_chars(text.begin(), text.end(), value, base...);
  return error == std::errc() && end == text.end();
}

}  // namespace stitch
