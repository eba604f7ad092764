// What every client and caller of a story saw: the truth that answers are held against.
#pragma once

#include <array>
#include <functional>
#include <vector>

#include "lab/incidents/story.h"

namespace stitch::stories {

// A request, or one try of a call.
struct Exchange {
  bool ok() const { return outcome == Outcome::kReplied && code < 400; }
  bool failed() const { return outcome != Outcome::kReplied || code >= 500; }
  bool refused() const { return !failed() && code >= 400 && code != 404; }
  bool HarmedBy(int fault) const { return spoiled_by == fault || delays[fault] > 0; }
  bool harmed() const { return spoiled_by != kNobody || delays != decltype(delays){}; }

  int endpoint = 0;      // The operation that its request asked for.
  int caller = kNobody;  // An operation.
  int operation = 0;
  int host = 0;
  Span span;         // As its caller saw it.
  Nanos served = 0;  // How long its server took.
  Nanos filed = 0;   // When its request ended.
  Outcome outcome = Outcome::kReplied;
  Code code = 200;
  int spoiled_by = kNobody;                 // The fault for which it is not ok.
  uint8_t spoilers = 0;                     // A bit for each fault that alone would have done that.
  std::array<Nanos, kMostFaults> delays{};  // What each fault added to its critical path.
};

// Some exchanges of a record.
class Exchanges {
 public:
  using Test = std::function<bool(const Exchange&)>;

  Exchanges() = default;
  explicit Exchanges(const std::vector<Exchange>& all);

  Exchanges Where(const Test& test) const;
  Exchanges FiledIn(Span span) const;
  // 0 if there are none.
  double Part(const Test& test) const;
  // The least and the most that a percentile of their times may be said to be: either neighbour of
  // its rank, give or take the 6.25% that the manual allows.
  Span Percentile(double percentile) const;

  size_t size() const { return all_.size(); }
  bool empty() const { return all_.empty(); }
  auto begin() const { return all_.begin(); }
  auto end() const { return all_.end(); }

 private:
  std::vector<std::reference_wrapper<const Exchange>> all_;
};

struct Record {
  std::vector<Exchange> requests;  // Those that reached a server.
  std::vector<Exchange> calls;
};

}  // namespace stitch::stories
