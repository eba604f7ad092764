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

// What one round trip asks. If it only prepares a statement it is an operation of its own, so that
// the statement's calls are its executions.
class RoundTrip {
 public:
  void Begin() { run_.verb = prepared_.verb = {}; }
  void Run(const Statement& statement) { run_.Add(statement); }
  void Prepare(const Statement& statement) { prepared_.Add(statement); }

  // Valid until the next call.
  const Statement& Asked();
  size_t Footprint() const {
    return run_.shape.capacity() + prepared_.shape.capacity() + preparing_.shape.capacity();
  }

 private:
  Statement run_;
  Statement prepared_;
  Statement preparing_{"prepare"};
};

}  // namespace stitch::statements
