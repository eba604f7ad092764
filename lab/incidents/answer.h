// One verdict, read as docs/api.md describes it, beside the requests that it speaks of.
#pragma once

#include <nlohmann/json.hpp>

#include "lab/incidents/truth.h"

namespace stitch::stories {

using Json = nlohmann::json;

// Empty if it is null or absent.
std::string TextOf(const Json& object, const char* key);
// A null end is kForever.
Span SpanOf(const Json& object, const char* from, const char* to);

struct Answer {
  // `row` is its line of `incidents`, if it has one.
  Answer(const Truth& truth, Json why, Nanos now, const Json& row = nullptr);

  bool is_incident() const { return state != "calm" && state != "too_little_data"; }
  // Of a cause of its rise or failures.
  int TierOf(const Json& cause) const;
  // Whether it names the fault's tier as a cause, or tells of that outage.
  bool Tells(int fault) const;
  // With no name, all that it is about. Otherwise that endpoint's.
  Exchanges Requests(std::string_view endpoint = "") const;
  // The requests and calls that a tier served, or would have.
  Exchanges WorkOf(int tier) const;

  const Truth& truth;
  Json why;
  Nanos now;  // When it was asked.
  std::string state;
  std::string verdict;
  int entry;
  Span range;
  Span baseline;
  Span lasted;   // The range, and more if it says that the incident began earlier or ended later.
  Span failing;  // Where its failures may lie. Beside a rise, only a list says when they began.
};

}  // namespace stitch::stories
