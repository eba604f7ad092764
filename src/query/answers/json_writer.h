// Writes JSON straight into a string. Building a document first would make a list of a million
// requests take minutes.
#pragma once

#include <fmt/compile.h>
#include <fmt/format.h>

#include <algorithm>
#include <concepts>
#include <iterator>
#include <string>
#include <string_view>
#include <utility>

#include "query/answers/words.h"

namespace stitch {

class JsonWriter {
 public:
  explicit JsonWriter(std::string& out) : out_(out) {}

  // A value is a number, a bool, nullptr, text, or a function that writes one value.
  template <typename T>
  JsonWriter& Field(std::string_view key, const T& value) {
    Value(key);
    out_ += ':';
    fresh_ = true;
    Value(value);
    return *this;
  }
  // Writes null for 0 or for empty text.
  template <typename T>
  JsonWriter& Optional(std::string_view key, const T& value) {
    return value == T{} ? Field(key, nullptr) : Field(key, value);
  }
  // Writes nothing for those.
  template <typename T>
  JsonWriter& IfAny(std::string_view key, const T& value) {
    return value == T{} ? *this : Field(key, value);
  }
  JsonWriter& Object(std::string_view key, const std::invocable auto& fields) {
    return Field(key, [&] { Object(fields); });
  }
  // `write` writes one value for each item.
  JsonWriter& Array(std::string_view key, const auto& items, const auto& write) {
    return Field(key, [&] { Array(items, write); });
  }
  JsonWriter& Values(std::string_view key, const auto& items) {
    return Array(key, items, [&](const auto& item) { Value(item); });
  }
  // `write` writes the fields of one object for each item.
  JsonWriter& Objects(std::string_view key, const auto& items, const auto& write) {
    return Array(key, items, [&](const auto& item) { Object([&] { write(item); }); });
  }

  void Object(const std::invocable auto& fields) { Enclose('{', fields, '}'); }
  void Array(const auto& items, const auto& write) {
    Enclose('[', [&] { std::ranges::for_each(items, write); }, ']');
  }
  // One object on a line of its own.
  void Line(const std::invocable auto& fields) {
    Object(fields);
    out_ += '\n';
    fresh_ = true;
  }

  template <typename T>
  void Value(const T& value) {
    if constexpr (std::invocable<T>) {
      value();
    } else {
      Separate();
      if constexpr (std::is_null_pointer_v<T>) {
        out_ += "null";
      } else if constexpr (std::is_same_v<T, bool> || std::is_floating_point_v<T>) {
        fmt::format_to(std::back_inserter(out_), FMT_COMPILE("{}"), value);
      } else if constexpr (std::is_integral_v<T>) {
        const fmt::format_int digits(value);
        out_.append(digits.data(), digits.size());
      } else {
        Quote(value);
      }
    }
  }

 private:
  void Separate() {
    if (!std::exchange(fresh_, false)) out_ += ',';
  }
  void Enclose(char open, const auto& inside, char close) {
    Separate();
    out_ += open;
    fresh_ = true;
    inside();
    out_ += close;
    fresh_ = false;
  }
  void Quote(std::string_view text) {
    const auto plain = [](char c) { return c >= ' ' && c <= '~' && c != '"' && c != '\\'; };
    out_ += '"';
    if (std::ranges::all_of(text, plain)) {
      out_ += text;
    } else {
      for (const char c : Printable(text)) {
        if (c == '"' || c == '\\') out_ += '\\';
        out_ += c;
      }
    }
    out_ += '"';
  }

  std::string& out_;
  bool fresh_ = true;  // No comma is due.
};

}  // namespace stitch
