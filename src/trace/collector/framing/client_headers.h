// The headers by which proxies say whose request it is.
#pragma once

#include <string>
#include <string_view>

namespace stitch::framing {

class ClientHeaders {
 public:
  void Note(std::string_view name, std::string_view value);
  void Clear() { id_.rank = address_.rank = 0; }

  // The bytes of an Asker. What is no address, or no id, is left out.
  std::string Encode() const;

 private:
  // The value of the first header of the highest rank.
  struct Best {
    int rank = 0;
    std::string value;
  };

  Best id_;
  Best address_;
};

}  // namespace stitch::framing
