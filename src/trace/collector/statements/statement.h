#pragma once

#include <string>
#include <string_view>

namespace stitch::statements {

// What a database was asked in one exchange.
struct Statement {
  // For an exchange of several. One that only tends a transaction or session gives way to another.
  void Add(const Statement& next);

  bool operator==(const Statement&) const = default;

  // One of our own constants, so that it may always leave the host. Empty for no statement.
  std::string_view verb;
  // With every literal and comment removed. Empty if the verb says all.
  std::string shape;
  bool tends = false;
};

inline const Statement kUnreadable{"unreadable statement"};
// Its text passed before the collector looked.
inline const Statement kPreparedEarlier{"statement prepared earlier"};

}  // namespace stitch::statements
