// Attributes of spans, from the JSON of answers.
#pragma once

#include <nlohmann/json.hpp>
#include <string>

#include "query/export/otlp.pb.h"

namespace stitch {

// A null is left out.
template <typename Message>
void SetAttribute(Message& message, std::string_view key, const nlohmann::json& value) {
  if (value.is_null()) return;
  otlp::Attribute& attribute = *message.add_attributes();
  attribute.set_key(key.data(), key.size());
  if (value.is_string()) attribute.mutable_value()->set_text(value.get<std::string>());
  if (value.is_boolean()) attribute.mutable_value()->set_flag(value);
  if (value.is_number()) attribute.mutable_value()->set_number(value);
}

// Gives a span of its kind the name, status and attributes of OpenTelemetry's semantic conventions.
// `own` is a hop or a call, and `callee` the hop that served a call, whose collector may have seen
// more. `otherwise` names a span whose operation has no name.
void Describe(otlp::Span& span, const nlohmann::json& own, const nlohmann::json* callee,
              const std::string& otherwise);

}  // namespace stitch
