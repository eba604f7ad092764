// Writes Prometheus's text format.
#pragma once

#include <fmt/core.h>

#include <nlohmann/json.hpp>
#include <string>

#include "base/core/time.h"

namespace stitch {

class Exposition {
 public:
  using Json = nlohmann::ordered_json;

  // A name that ends in _total is a counter.
  Exposition& Family(std::string_view name, std::string_view help, const char* type = "gauge") {
    name_ = fmt::format("stitch_{}", name);
    text_ += fmt::format("# HELP {0} {1}\n# TYPE {0} {2}\n", name_, help,
                         name.ends_with("_total") ? "counter" : type);
    return *this;
  }
  void Sample(double value) { text_ += fmt::format("{} {}\n", name_, value); }
  void Sample(const std::string& label, const Json& name, double value) {
    Sample(Json{{label, name}}, value);
  }
  // A label that is not a string is left out.
  void Sample(const Json& labels, double value, const char* suffix = "") {
    std::string list;
    for (const auto& [label, name] : labels.items()) {
      if (!name.is_string()) continue;
      // Names are printable, so JSON's escapes for them are Prometheus's too.
      const Json cut = name.get<std::string>().substr(0, kLongestLabel);
      list += fmt::format("{}{}={}", list.empty() ? "" : ",", label,
                          cut.dump(-1, ' ', false, Json::error_handler_t::ignore));
    }
    text_ += fmt::format("{}{}{{{}}} {}\n", name_, suffix, list, value);
  }
  void Reasons(const Json& counts) {
    for (const auto& [reason, count] : counts.items()) Sample("reason", reason, count);
  }
  std::string Take() { return std::move(text_); }

 private:
  static constexpr size_t kLongestLabel = 1024;  // No name is cut, but a sentence may be.

  std::string name_;
  std::string text_;
};

inline double Seconds(const Exposition::Json& ns) {
  return ns.is_null() ? 0 : ns.get<double>() / kSecond;
}

}  // namespace stitch
