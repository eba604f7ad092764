// Which traced host answered at each address. A call that is refused has no hop, so only earlier
// answers can tell whom it was for.
#pragma once

#include <deque>
#include <map>
#include <optional>
#include <string>
#include <string_view>

#include "analysis/explain/hash_index.h"
#include "base/core/wire.h"
#include "trace/event/endpoint.h"
#include "trace/event/window.h"

namespace stitch {

struct Server {
  std::string_view tier;
  std::string_view host;  // Empty if several answered there, as behind a virtual address.
  Window last = 0;        // Of its latest answer.
};

class Servers {
 public:
  static constexpr size_t kMost = 16'384;

  // The window of that server's latest answer, for the caller to raise. It stays where it is.
  // `caller` is a tier, and `address` is as that tier sees it.
  Window& LastOf(std::string_view caller, const Endpoint& address, std::string_view tier,
                 std::string_view host);
  // Nothing if no tier answered at the address, or several did.
  std::optional<Server> At(std::string_view caller, std::string_view address) const;

  // Past the limit it keeps those with the least hashes, which every part of a sum agrees on.
  void Encode(WireWriter& out) const;
  void Merge(WireReader& in);

 private:
  struct Entry {
    std::string names;    // The tier, the caller of a local address, and the host.
    std::string address;  // The port and then the rest, so that neighbours begin alike.
    Window last = 0;
  };

  Window& LastOf(std::string_view names, std::string_view address);

  std::deque<Entry> entries_;
  HashIndex<> index_;
  mutable std::multimap<std::string, size_t, std::less<>> by_text_;  // Filled when it is needed.
};

}  // namespace stitch
