#pragma once

#include <map>
#include <string>
#include <string_view>
#include <tuple>

#include "query/export/otlp.pb.h"

namespace stitch {

// Requests as an OTLP message: a trace for each, and a span for each hop. Ids follow from the
// request's own, so a request that is sent twice is the same trace.
class SpanBatch {
 public:
  // Takes a line of the question "requests".
  void Add(std::string_view line);

  size_t spans() const { return spans_; }
  std::string Encode() const { return message_.SerializeAsString(); }

 private:
  otlp::Span& NewSpan(const std::string& tier, const std::string& host, int64_t pid);

  otlp::ExportRequest message_;
  std::map<std::tuple<std::string, std::string, int64_t>, otlp::ExportRequest::ScopeSpans*>
      resources_;
  size_t spans_ = 0;
};

}  // namespace stitch
