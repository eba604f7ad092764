// Saves and loads the slicer's state. A plain struct is walked field by field, so that a new field
// cannot be forgotten; a class lists its members in `Transfer`.
#pragma once

#include <algorithm>
#include <array>
#include <boost/pfr/core.hpp>
#include <memory>
#include <ranges>
#include <span>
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
  static constexpr size_t kBlockRows = 256;
  template <typename T>
  static constexpr bool kIsPlainStruct =
      std::is_aggregate_v<T> && !std::ranges::range<T> && !std::is_same_v<T, Route> &&
      !requires(T& value, Archive& archive) { value.Transfer(archive); } &&
      !requires(T& value, WireReader& in) { value.Load(in); };

  template <typename T>
  void Transfer(std::unique_ptr<T>& value) {
    if constexpr (kLoading || kDescribing) value = std::make_unique<T>();
    Transfer(*value);
  }

  void Transfer(Route& route) { Transfer(route.id); }

  // A table goes column by column, which compresses far better, in blocks that stay in the cache.
  template <typename T>
  void Transfer(std::vector<std::unique_ptr<T>>& table)
    requires(!kDescribing)
  {
    TransferSize(table);
    for (size_t first = 0; first < table.size(); first += kBlockRows) {
      const auto rows = std::span(table).subspan(first, std::min(kBlockRows, table.size() - first));
      if constexpr (kLoading) std::ranges::generate(rows, [] { return std::make_unique<T>(); });
      TransferColumnsOf(rows, [](const auto& row) { return row.get(); });
    }
  }

  template <typename Row, typename Pick>
  void TransferColumnsOf(std::span<Row> rows, Pick pick) {
    std::array<std::invoke_result_t<Pick, Row&>, kBlockRows> cells;
    std::ranges::transform(rows, cells.begin(), pick);
    TransferColumns(std::span(cells.data(), rows.size()));
  }

  template <typename T>
  void TransferColumns(std::span<T*> cells) {
    if constexpr (kIsPlainStruct<T>) {
      [&]<size_t... index>(std::index_sequence<index...>) {
        (TransferColumnsOf(cells, [](T* cell) { return &boost::pfr::get<index>(*cell); }), ...);
      }(std::make_index_sequence<boost::pfr::tuple_size_v<T>>());
    } else {
      for (T* cell : cells) Transfer(*cell);
    }
  }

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
