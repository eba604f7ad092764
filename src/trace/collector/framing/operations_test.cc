// What the framers of stores tell of each exchange: what was asked, and how it ended.
#include <gtest/gtest.h>

#include "trace/collector/framing/server_test.h"

namespace stitch::framing {
namespace {

using namespace std::string_literals;

std::string Parse(const std::string& name, const std::string& sql) {
  return Message('P', name + '\0' + sql + "\0\0\0"s);
}
std::string Execute(const std::string& name) {
  return Message('B', '\0' + name + '\0' + std::string(300, 's')) + Message('E', "\0\0\0\0\0"s);
}

// It answers too.
std::string Asked(Server& server, const std::string& request) {
  server.operation.clear();
  server.Reads(request + Message('S', ""));
  server.Writes(Message('Z', "I"));
  return server.operation;
}

TEST(PostgresOperations, AQueryHasItsShapeAndItsErrorsCode) {
  Server server;
  server.Reads(Message('Q', "select 1\0"s));
  server.Writes(Message('E', "SERROR\0VERROR\0C40P01\0Mdeadlock\0\0"s) + Message('Z', "I"));
  EXPECT_EQ(server.outcome, "failed: PostgreSQL error 40P01");
  server.ByteByByte(kIn, Message('Q', "DELETE FROM a WHERE b = 'c'\0"s));
  EXPECT_EQ(server.operation, "delete from a where b = ?");
}

TEST(PostgresOperations, APreparedStatementIsKnownByItsName) {
  Server server;
  EXPECT_EQ(Asked(server, Parse("", "BEGIN") + Execute("") + Parse("S_1", "select $1 from a")),
            "prepare select ? from a");
  Asked(server, Parse("S_2", "select $1 from b"));
  EXPECT_EQ(Asked(server, Execute("S_1") + Execute("S_1")), "select ? from a");
  EXPECT_EQ(Asked(server, Execute("S_1") + Execute("S_0")), "statement prepared earlier");
  EXPECT_EQ(Asked(server, Message('C', "SS_1\0"s) + Execute("S_1")), "statement prepared earlier");
}

TEST(PostgresOperations, ARoundTripThatOnlyPreparesIsNoExecution) {
  Server server;
  EXPECT_EQ(Asked(server, Parse("", "select $1 from a") + Message('D', "S\0"s)),
            "prepare select ? from a");
  EXPECT_EQ(Asked(server, Execute("")), "select ? from a");
  EXPECT_EQ(Asked(server, Parse("", "select $1 from b") + Execute("")), "select ? from b");
  EXPECT_EQ(Asked(server, Execute("") + Parse("c", "select $1 from c")), "select ? from b");
  EXPECT_EQ(Asked(server, Parse("", "BEGIN") + Execute("")), "begin");
  EXPECT_EQ(Asked(server, Parse("", "select 'secret")), "prepare");
}

TEST(PostgresOperations, ANameIsForgottenIfItMayHaveBeenGivenAgainUnseen) {
  Server server;
  Asked(server, Parse("a", "select 1"));
  server.Take(kIn, 30, {});
  server.Writes(Message('Z', "I"));
  EXPECT_EQ(Asked(server, Execute("a")), "statement prepared earlier");
}

Server LoggedInToMysql() {
  Server server;
  server.Writes(Packet(1, std::string(7, '\0')));
  return server;
}

TEST(MysqlOperations, AnErrorMayFollowRows) {
  Server server = LoggedInToMysql();
  const std::string query = Packet(0, "\3\0\1SELECT a FROM b WHERE c = \"d\""s);
  server.Reads(query.substr(0, 4));
  server.ByteByByte(kIn, query.substr(4));
  EXPECT_EQ(server.operation, "select a from b where c = ?");
  server.Writes(Packet(1, "\1") + Packet(2, "\3def" + std::string(40, '\xff')));
  EXPECT_EQ(server.outcome, "") << "it is not over";
  server.ByteByByte(kOut, Packet(3, "\1a") + Packet(4, "\xff\xb5\4#HY000Lock wait timeout"));
  EXPECT_EQ(server.outcome, "failed: MySQL error 1205");
  server.Reads(Packet(0, "\3insert into b values (1)"));
  server.Writes(Packet(1, "\xff\x26\4#23000Duplicate entry"));
  EXPECT_EQ(server.outcome, "refused: MySQL error 1062");
}

TEST(MysqlOperations, AnErrorIsFoundAfterRowsThatWereNotCopied) {
  Server server;
  server.Reads(Packet(0, "\3select a from b"));
  EXPECT_EQ(server.operation, "select a from b") << "the first on an older connection";
  server.Take(kOut, 100'000, {});
  server.Writes("rows" + Packet(9, "\xff\xda\4#21000Subquery returns more than 1 row"));
  EXPECT_EQ(server.outcome, "refused: MySQL error 1242");
}

TEST(MysqlOperations, InsideTlsTheEndOfTheLoginShowsTheProtocol) {
  Server server;
  server.Writes(Packet(3, "\0\0\0\2\0\0\0"s));
  server.Reads(Packet(0, "\3select 1").substr(0, 4));
  server.Reads("\3select 1");
  EXPECT_EQ(server.operation, "select ?");
}

TEST(MysqlOperations, AFirstHeaderMayComeByteByByte) {
  Server plain = LoggedInToMysql();
  plain.ByteByByte(kIn, Packet(0, "\3\0\1SELECT a FROM b WHERE c = \"d\""s));
  Server in_tls;
  in_tls.Writes(Packet(3, "\0\0\0\2\0\0\0"s));
  in_tls.ByteByByte(kIn, Packet(0, "\3select 1"));
  EXPECT_EQ(plain.operation, "select a from b where c = ?");
  EXPECT_EQ(in_tls.operation, "select ?");
}

TEST(MysqlOperations, APreparedStatementIsKnownByItsNumber) {
  Server server = LoggedInToMysql();
  for (const char number : {'\1', '\2'}) {
    server.Reads(Packet(0, fmt::format("\x16select ? from t{:d}", number)));
    EXPECT_EQ(server.operation, fmt::format("prepare select ? from t{:d}", number));
    server.Writes(Packet(1, "\0"s + number + std::string(10, '\0')));
  }
  const auto execute = [&](const std::string& number) {
    server.Reads(Packet(0, "\x17" + number + "\0\1\0\0\0"s));
    server.Writes(Packet(1, std::string(7, '\0')));
    return server.operation;
  };
  EXPECT_EQ(execute("\1\0\0\0"s), "select ? from t1");
  EXPECT_EQ(execute("\xff\xff\xff\xff"), "select ? from t2");
  EXPECT_EQ(execute("\7\0\0\0"s), "statement prepared earlier");
}

TEST(MysqlOperations, AServerThatIsFullFailsInPlaceOfItsGreeting) {
  Server server;
  server.Writes(Packet(0, "\xff\x10\4Too many connections"));
  EXPECT_EQ(server.outcome, "failed: MySQL error 1040");
}

TEST(RedisOperations, OnlyKnownWordsAreTold) {
  Server server;
  server.Reads("*2\r\n$16\r\nzremrangebyscore\r\n$1\r\na\r\n");
  server.Writes("-OOM command not allowed\r\n");
  EXPECT_EQ(server.operation, "ZREMRANGEBYSCORE");
  EXPECT_EQ(server.outcome, "failed: Redis error OOM");
  server.Reads("*1\r\n$6\r\nSECRET\r\n");
  server.Writes("-SECRET\r\n");
  EXPECT_EQ(server.operation, "other command");
  EXPECT_EQ(server.outcome, "refused: Redis error ERR");
  server.Reads("*1\r\n$4\r\nPING\r\n");
  server.Writes("-ERR max number of clients reached\r\n");
  EXPECT_EQ(server.outcome, "failed: Redis error MAXCLIENTS");
}

}  // namespace
}  // namespace stitch::framing
