// The few fields of HTTP/2's compressed headers that matter here.
#pragma once

#include <memory>
#include <optional>
#include <string_view>

#include "trace/collector/framing/framer.h"

struct nghttp2_hd_inflater;

namespace stitch::framing {

struct HeaderFields {
  RequestHead request;
  int status = 0;
  std::optional<int> grpc_status;
  bool partly_unknown = false;  // Some field is one that was sent before we looked.
};

// Decodes one direction's header blocks. Each may refer to fields of earlier ones, counted back
// from the newest, so a decoder that starts late knows whatever is sent in full from then on.
class HeaderDecoder {
 public:
  HeaderDecoder();

  // The next block is the direction's first.
  void StartAtFirstBlock();

  // Some bytes have been missed.
  void Forget() { inflater_.reset(); }

  void BeginBlock();
  void Add(std::string_view fragment) { Inflate(fragment, false); }
  const HeaderFields& EndBlock();

  size_t Footprint() const;

 private:
  void Inflate(std::string_view fragment, bool last);
  void Note(std::string_view name, std::string_view value);

  std::unique_ptr<nghttp2_hd_inflater, void (*)(nghttp2_hd_inflater*)> inflater_;
  HeaderFields fields_;
};

}  // namespace stitch::framing
