#include "trace/collector/statements/statement.h"

namespace stitch::statements {

void Statement::Add(const Statement& next) {
  constexpr size_t kLongestList = 2048;
  if (next.verb.empty() || (next.tends && !verb.empty())) return;
  // If one of them is not known, the others must not stand for it.
  if (verb.empty() || tends || next.shape.empty()) {
    *this = next;
  } else if (!shape.empty() && shape.size() < kLongestList &&
             shape.find(next.shape) == shape.npos) {
    shape.append("; ").append(next.shape);
  }
}

const Statement& RoundTrip::Asked() {
  if (prepared_.verb.empty() || (!run_.verb.empty() && (!run_.tends || prepared_.tends)))
    return run_;
  preparing_.shape.clear();
  if (!prepared_.shape.empty()) preparing_.shape.append("prepare ").append(prepared_.shape);
  return preparing_;
}

}  // namespace stitch::statements
