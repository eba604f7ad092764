// What the readers of versions 4 to 8 share. In those, a struct is its fields in order, a number is
// a varint, and a list is a count and its items. These layouts never change.
#pragma once

#include "analysis/slice/exchange/socket.h"
#include "analysis/slice/stored/carry.h"
#include "analysis/slice/stored/takeover.h"

namespace stitch::slice::carry {

// So many numbers of no further use, and a list whose items each have so many.
struct Skip {
  size_t numbers;
};
struct SkipList {
  size_t numbers;
};

class Untagged {
 public:
  Untagged(uint8_t version, std::string_view bytes, StreamState& state)
      : version_(version), in_(bytes), state_(state), takeover_(state) {}

  template <typename... Fields>
  void operator()(Fields&&... fields) {
    (Read(fields), ...);
  }
  bool Since(uint8_t version) const { return version_ >= version; }
  Skip SkipSince(uint8_t version, size_t numbers) const { return {Since(version) ? numbers : 0}; }

  void Each(auto read) {
    for (size_t left = in_.Count(); left > 0; --left) read();
  }
  void ReadList(auto& items, auto read) {
    Each([&] { ReadItem(items, read); });
  }
  template <typename T>
  void ReadList(Pool<T>& pool, auto read) {
    Each([&] {
      if (in_.Varint() != 0) ReadItem(pool, read);
    });
    (*this)(SkipList{1}, Skip{1});
  }

  void ReadGapsAndWindows();
  void ReadEnd();

 private:
  template <typename T>
  void Read(T& value) {
    if constexpr (std::is_scalar_v<T>) {
      value = static_cast<T>(in_.Varint());
    } else {
      if constexpr (requires { value.resize(0); }) value.resize(in_.Count());
      for (auto& item : value) Read(item);
    }
  }
  // A slot and a serial.
  template <typename T>
  void Read(Ref<T>& ref) {
    in_.Varint();
    takeover_.Refer(in_.Varint(), ref);
  }
  void Read(Skip skip);
  void Read(SkipList list) { Read(Skip{in_.Count() * list.numbers}); }
  void Read(Tally& tally) { (*this)(tally.count, tally.checksum); }
  void Read(Endpoint& endpoint) { (*this)(endpoint.address, endpoint.port); }
  void Read(Arrival& arrival) { (*this)(arrival.time, arrival.end); }
  void Read(Input& input) { (*this)(input.job, input.ticket); }
  void Read(Slice& slice) { (*this)(slice.start, slice.end, slice.thread, slice.aside); }
  void Read(Interval& gap) { (*this)(gap.begin, gap.end); }
  void Read(State& state);
  void Read(ObjectInfo& info);
  void Read(Timeline& timeline);
  void Read(Futex& lock);

  uint8_t version_;
  WireReader in_;
  StreamState& state_;
  Takeover takeover_;
};

void ReadVersion4(Untagged& in, Host& host);
void ReadVersions5To8(Untagged& in, Host& host);

}  // namespace stitch::slice::carry
