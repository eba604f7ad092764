// The few fields of HTTP/2's compressed headers that matter here.
#pragma once

#include <memory>
#include <optional>
#include <string_view>

#include "trace/collector/framing/framer.h"

struct nghttp2_hd_inflater;

namespace stitch::framing {

// A number under a name that was sent before we looked. It may be gRPC's status, or any other.
struct Unnamed {
  int number = 0;
  int place = 0;           // How many such names come before it, besides a content type's.
  bool explained = false;  // Text follows it, as a message follows the status of a failure.
};

struct HeaderFields {
  // `after_data` says that the stream has had a message, which most that fail have not.
  std::optional<int> GrpcStatus(bool after_data) const;

  RequestHead request;
  int status = 0;
  std::optional<int> grpc_status;
  std::optional<int> length;      // Of the body, unless that is very long.
  std::optional<Nanos> deadline;  // How long its gRPC client will wait.
  bool events = false;            // The body is an event stream.
  bool partly_unknown = false;    // Some field is one that was sent before we looked.
  int unnamed = 0;                // Such fields, besides one that may be the content type.
  std::optional<Unnamed> candidate;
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
  void NoteUnnamed(std::string_view value);

  std::unique_ptr<nghttp2_hd_inflater, void (*)(nghttp2_hd_inflater*)> inflater_;
  HeaderFields fields_;
};

}  // namespace stitch::framing
