#include "trace/collector/statements/postgres_session.h"

#include "base/core/hash.h"

namespace stitch::statements {
namespace {

std::string_view TakeString(std::string_view& body) {
  const std::string_view string = body.substr(0, body.find('\0'));
  body.remove_prefix(std::min(string.size() + 1, body.size()));
  return string;
}

uint64_t TakeName(std::string_view& body) { return HashBytes(TakeString(body)); }

}  // namespace

void PostgresSession::Take(char letter, std::string_view body, bool whole, Pool& pool) {
  if (letter == 'Q') {
    trip_.Run(pool.ShapeOf(TakeString(body), Dialect::kPostgres, whole));
  } else if (letter == 'P') {
    const uint64_t name = TakeName(body);
    const Statement& statement = pool.ShapeOf(TakeString(body), Dialect::kPostgres, whole);
    statements_.Set(name, pool.Share(statement));
    trip_.Prepare(statement);
  } else if (letter == 'B') {
    const uint64_t portal = TakeName(body), name = TakeName(body);
    portals_.Set(portal, statements_.Find(name));
  } else if (letter == 'E') {
    trip_.Run(portals_[TakeName(body)]);
  } else if (letter == 'C' && !body.empty()) {
    Prepared& closed = body[0] == 'S' ? statements_ : portals_;
    body.remove_prefix(1);
    closed.Erase(TakeName(body));
  }
}

}  // namespace stitch::statements
