// What the readers of versions 4 to 8 share. In those, a struct is its fields in order, a number is
// a varint, and a list is a count and its items. These layouts never change.
#pragma once

#include <absl/container/flat_hash_map.h>

#include "analysis/slice/stored/carry.h"
#include "base/core/wire.h"

namespace stitch::slice::carry {

// So many numbers of no further use, and a list whose items each have so many.
struct Skip {
  size_t numbers;
};
struct SkipList {
  size_t numbers;
};
// A slot and a serial, and a list of those.
struct RefTo {
  Serial& serial;
};
struct RefsTo {
  std::vector<Serial>& serials;
};

class Untagged {
 public:
  Untagged(uint8_t version, std::string_view state) : version_(version), in_(state) {}

  template <typename... Fields>
  void operator()(Fields&&... fields) {
    (Read(fields), ...);
  }
  bool Since(uint8_t version) const { return version_ >= version; }
  Skip SkipSince(uint8_t version, size_t numbers) const { return {Since(version) ? numbers : 0}; }

  void Each(auto read) {
    for (size_t left = in_.Count(); left > 0; --left) read();
  }
  void EachInPool(auto read) {
    Each([&] {
      if (in_.Varint() != 0) read();
    });
    (*this)(SkipList{1}, Skip{1});
  }

  // A thread lists each input with a ticket. It is void unless its job still has that one.
  void ReadInputs(size_t thread);
  void ReadTicket(Serial job) { tickets_[job] = in_.Varint(); }

  void ReadLock(Lock& lock);
  void ReadSpans(std::vector<Span>& spans);
  void ReadWork(Job& job);
  void ReadGapsAndWindows(Carry& carry);
  void ReadEnd(Carry& carry);

 private:
  struct Input {
    size_t thread = 0;
    Serial job = 0;
    uint64_t ticket = 0;
  };

  template <typename T>
    requires std::is_scalar_v<T>
  void Read(T& number) {
    number = static_cast<T>(in_.Varint());
  }
  void Read(Skip skip);
  void Read(SkipList list);
  void Read(RefTo ref);
  void Read(RefsTo refs);
  void Read(std::string& text);
  void Read(std::array<uint8_t, 16>& bytes);
  void Read(Tally& tally);
  void Read(Endpoint& endpoint);
  void Read(ObjectInfo& info);
  void Read(std::vector<Arrival>& arrivals);

  uint8_t version_;
  WireReader in_;
  std::vector<Input> inputs_;
  absl::flat_hash_map<Serial, uint64_t> tickets_;
};

// That version lacks the state kStalled.
constexpr Choice StateOfVersion4(Choice state) { return state < 7 ? state : state + 1; }

void ReadVersion4(Untagged& in, Carry& carry);
void ReadVersions5To8(Untagged& in, Carry& carry);

}  // namespace stitch::slice::carry
