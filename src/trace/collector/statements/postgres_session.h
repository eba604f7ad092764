#pragma once

#include "trace/collector/statements/prepared.h"

namespace stitch::statements {

// Follows a client's messages to PostgreSQL, and tells which statement each exchange is about.
class PostgresSession {
 public:
  void BeginExchange() { trip_.Begin(); }

  // `body` is the start of a message's, or all of it if `whole`.
  void Take(char letter, std::string_view body, bool whole, Pool& pool);

  const Statement& asked() { return trip_.Asked(); }
  size_t Footprint() const {
    return statements_.Footprint() + portals_.Footprint() + trip_.Footprint();
  }

 private:
  Prepared statements_;
  Prepared portals_;  // Statements that have been given their parameters.
  RoundTrip trip_;
};

}  // namespace stitch::statements
