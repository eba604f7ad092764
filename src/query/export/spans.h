#pragma once

#include <map>
#include <string>
#include <string_view>
#include <tuple>

#include "query/export/otlp.pb.h"

namespace stitch {

// Requests as an OTLP message: a server span for each hop, and a client span for each call. Ids
// follow from the request's own, so a request that is sent twice has the same spans.
class SpanBatch {
 public:
  // A request whose trace the application does not sample is left out, or else is a trace apart.
  explicit SpanBatch(bool with_unsampled) : with_unsampled_(with_unsampled) {}

  // Takes a line of the question "requests", with its calls.
  void Add(std::string_view line);

  size_t spans() const { return spans_; }
  size_t left_out() const { return left_out_; }
  std::string Encode() const { return message_.SerializeAsString(); }

 private:
  otlp::Span& NewSpan(const std::string& tier, const std::string& host, int64_t pid);

  bool with_unsampled_;
  otlp::ExportRequest message_;
  std::map<std::tuple<std::string, std::string, int64_t>, otlp::ExportRequest::ScopeSpans*>
      resources_;
  size_t spans_ = 0;
  size_t left_out_ = 0;
};

}  // namespace stitch
