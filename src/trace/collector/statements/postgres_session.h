#pragma once

#include "trace/collector/statements/prepared.h"

namespace stitch::statements {

// Follows a client's messages to PostgreSQL, and tells which statement each exchange is about.
class PostgresSession {
 public:
  void BeginExchange() { asked_.verb = {}; }

  // `body` is the start of a message's, or all of it if `whole`.
  void Take(char letter, std::string_view body, bool whole, Pool& pool);

  const Statement& asked() const { return asked_; }
  size_t Footprint() const {
    return statements_.Footprint() + portals_.Footprint() + asked_.shape.capacity();
  }

 private:
  Prepared statements_;
  Prepared portals_;  // Statements that have been given their parameters.
  Statement asked_;
};

}  // namespace stitch::statements
