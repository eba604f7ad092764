// Reads a question's parameters. Every method throws a UsageError that names the parameter.
#pragma once

#include <initializer_list>
#include <optional>
#include <string>

#include "analysis/detect/front.h"
#include "analysis/graph/request.h"
#include "query/answers/question.h"

namespace stitch {

class Parameters {
 public:
  // Refuses any parameter that is not `known`. Relative times count from `now`.
  Parameters(const Question& question, std::initializer_list<std::string_view> known, Nanos now);

  std::optional<std::string> Text(const std::string& name) const;
  bool Switch(const std::string& name) const;
  std::optional<uint64_t> Count(const std::string& name, uint64_t most) const;
  std::optional<Nanos> Duration(const std::string& name) const;
  double Percentile() const;
  // Outside by default, and nothing for all.
  std::optional<Origin> Origins() const;
  // Empty unless it is given.
  Tiers FrontTiers() const;
  RequestId Id() const;
  // The windows that overlap A..B. An end that is left out is that of `all`.
  std::optional<WindowRange> Range(const std::string& name, WindowRange all) const;
  Nanos now() const { return now_; }

 private:
  const Question& question_;
  Nanos now_;
};

}  // namespace stitch
