// Saves and loads the slicer's state. A plain struct is walked field by field, so that a new field
// cannot be forgotten; a class lists its members in `Transfer`.
#pragma once

#include <boost/pfr/core.hpp>
#include <memory>
#include <ranges>
#include <type_traits>

#include "analysis/graph/hop.h"
#include "base/core/wire.h"

namespace stitch::slice {

inline constexpr uint8_t kCheckpointVersion = 8;

// Stream is WireWriter or WireReader.
template <typename Stream>
class Archive {
 public:
  explicit Archive(Stream& stream, uint8_t version = kCheckpointVersion)
      : stream_(stream), version_(version) {}

  uint8_t version() const { return version_; }

  template <typename... Values>
  void operator()(Values&... values) {
    (Transfer(values), ...);
  }

 private:
  static constexpr bool kLoading = std::is_same_v<Stream, WireReader>;

  template <typename T>
  void Transfer(std::unique_ptr<T>& value) {
    if constexpr (kLoading) value = std::make_unique<T>();
    Transfer(*value);
  }

  void Transfer(Call& call) {
    (*this)(call.link, call.size, call.start, call.end, call.answered, call.evidence, call.server,
            call.reason, call.transit);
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
      bool stored = true;
      boost::pfr::for_each_field(value, [&]<typename Field>(Field& field) {
        if constexpr (requires { Field::kFirstVersion; }) {
          stored = version_ >= Field::kFirstVersion;
        } else if (stored) {
          this->Transfer(field);
        }
      });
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
  uint8_t version_;
};

}  // namespace stitch::slice
