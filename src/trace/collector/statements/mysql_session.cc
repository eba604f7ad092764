#include "trace/collector/statements/mysql_session.h"

namespace stitch::statements {
namespace {

using namespace std::string_view_literals;

enum Command : uint8_t {
  kQuery = 0x03,
  kPing = 0x0e,
  kPrepare = 0x16,
  kExecute = 0x17,
  kClose = 0x19,
  kFetch = 0x1c,
  kExecuteInBulk = 0xfa
};
constexpr uint32_t kLastPrepared = ~0U;  // MariaDB's clients use it before they know the number.
constexpr std::string_view kNoAttributes = "\0\1"sv;  // MySQL 8's put it before a query.

uint32_t NumberOf(std::string_view bytes) {
  uint32_t number = 0;
  bytes.copy(reinterpret_cast<char*>(&number), sizeof number);
  return number;
}

}  // namespace

void MysqlSession::Take(uint8_t command, std::string_view body, bool whole, Pool& pool) {
  trip_.Begin();
  switch (command) {
    case kQuery:
      if (body.starts_with(kNoAttributes)) body.remove_prefix(kNoAttributes.size());
      return trip_.Run(pool.ShapeOf(body, Dialect::kMysql, whole));
    case kPrepare:
      ++preparing_;
      prepared_.Set(kLastPrepared, pool.Share(pool.ShapeOf(body, Dialect::kMysql, whole)));
      return trip_.Prepare(prepared_[kLastPrepared]);
    case kExecute:
    case kExecuteInBulk:
    case kFetch:
      return trip_.Run(prepared_[NumberOf(body)]);
    case kClose:
      return prepared_.Erase(NumberOf(body));
    case kPing:
      return trip_.Run({.verb = "ping", .tends = true});
    default:
      return;
  }
}

void MysqlSession::NotePrepared(std::string_view number) {
  if (preparing_ != 0 && !number.empty())
    prepared_.Set(NumberOf(number), preparing_ == 1 ? prepared_.Find(kLastPrepared) : nullptr);
}

}  // namespace stitch::statements
