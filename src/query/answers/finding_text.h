// All of a finding in words: what happened, its causes and its time, and then what was not seen.
#pragma once

#include <string>
#include <vector>

#include "query/answers/finding.h"

namespace stitch {

// What could not be seen, each as a clause.
std::vector<std::string> DoubtsOf(const Finding& finding);

std::string Sentence(const Finding& finding);

// calm, rise, hang, failures, stopped or too_little_data.
std::string_view StateOf(const Finding& finding);

std::string Listed(std::span<const std::string_view> names);  // The first few.

// It must have a `supply`.
std::string UnseenText(const Outcomes& of);
std::string SupplyText(const Finding& finding);

}  // namespace stitch
