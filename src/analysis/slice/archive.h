// Saves and loads the slicer's state. A plain struct is walked field by field, so that a new field
// cannot be forgotten; a class lists its members in `Transfer`.
#pragma once

#include <boost/pfr/core.hpp>
#include <memory>
#include <ranges>
#include <type_traits>
#include <typeinfo>

#include "analysis/graph/hop.h"
#include "base/core/wire.h"

namespace stitch::slice {

// Archiving into this gives a hash of the types that the state is made of, whatever their values.
struct Layout {
  uint64_t hash = 0;
};

// Stream is WireWriter, WireReader or Layout.
template <typename Stream>
class Archive {
 public:
  static constexpr bool kDescribing = std::is_same_v<Stream, Layout>;

  explicit Archive(Stream& stream) : stream_(stream) {}

  template <typename... Values>
  void operator()(Values&... values) {
    (Transfer(values), ...);
  }

 private:
  static constexpr bool kLoading = std::is_same_v<Stream, WireReader>;

  template <typename T>
  void Transfer(std::unique_ptr<T>& value) {
    if constexpr (kLoading || kDescribing) value = std::make_unique<T>();
    Transfer(*value);
  }

  void Transfer(Route& route) { Transfer(route.id); }

  template <typename T>
  void Transfer(T& value)
    requires kDescribing
  {
    stream_.hash = HashBytes(typeid(T).name(), stream_.hash);
    if constexpr (requires { value.Transfer(*this); }) {
      value.Transfer(*this);
    } else if constexpr (std::ranges::range<T>) {
      std::ranges::range_value_t<T> item{};
      Transfer(item);
    } else if constexpr (std::is_aggregate_v<T>) {
      boost::pfr::for_each_field(value, [&](auto& field) { this->Transfer(field); });
    }
  }

  template <typename T>
  void Transfer(T& value) {
    if constexpr (std::is_scalar_v<T>) {
      if constexpr (kLoading) {
        value = static_cast<T>(stream_.Varint());
      } else {
        stream_.Varint(static_cast<uint64_t>(value));
      }
    } else if constexpr (requires { value.Transfer(*this); }) {
      value.Transfer(*this);
    } else if constexpr (requires { value.Load(std::declval<WireReader&>()); }) {
      if constexpr (kLoading) {
        value.Load(stream_);
      } else {
        value.Save(stream_);
      }
    } else if constexpr (std::ranges::range<T>) {
      TransferSize(value);
      for (auto& item : value) Transfer(item);
    } else {
      boost::pfr::for_each_field(value, [&](auto& field) { this->Transfer(field); });
    }
  }

  template <typename T>
  void TransferSize(T& items) {
    if constexpr (requires { items.resize(0); }) {
      if constexpr (kLoading) {
        items.resize(stream_.Count());
      } else {
        stream_.Varint(items.size());
      }
    }
  }

  Stream& stream_;
};

}  // namespace stitch::slice
