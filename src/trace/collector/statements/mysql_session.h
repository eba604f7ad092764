#pragma once

#include "trace/collector/statements/prepared.h"

namespace stitch::statements {

// Follows a client's commands to MySQL, and tells which statement each is about.
class MysqlSession {
 public:
  // All earlier commands have had their replies.
  void BeginTurn() { preparing_ = 0; }

  // `body` is the start of what follows the command's byte, or all of it if `whole`.
  void Take(uint8_t command, std::string_view body, bool whole, Pool& pool);

  // The server has given this number to the statement that it was asked to prepare. It is
  // empty if the server refused.
  void NotePrepared(std::string_view number);

  const Statement& asked() { return trip_.Asked(); }
  size_t Footprint() const { return prepared_.Footprint() + trip_.Footprint(); }

 private:
  Prepared prepared_;
  RoundTrip trip_;
  int preparing_ = 0;  // In this turn. Of several, we cannot tell which has which number.
};

}  // namespace stitch::statements
