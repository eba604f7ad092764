#include <gtest/gtest.h>

#include "trace/collector/framing/server_test.h"

namespace stitch::framing {
namespace {

TEST(Memcached, TellsCommandsAndWhoseFaultAnErrorIs) {
  Server server;
  for (const auto& [command, reply, operation, outcome] :
       {std::tuple{"get a b\r\n", "VALUE a 0 5\r\nEND\r\n\r\nVALUE b 0 0 77\r\n\r\nEND\r\n", "get",
                   "ok"},
        {"gets a\r\n", "END\r\n", "gets", "ok"},
        {"add a 0 0 7\r\nget a\r\n\r\n", "NOT_STORED\r\n", "add", "ok"},
        {"incr a 1\r\n", "8\r\n", "incr", "ok"},
        {"stats\r\n", "STAT pid 1\r\nSTAT uptime 2\r\nEND\r\n", "stats", "ok"},
        {"mg q v\r\n", "VA 2 f0\r\nhi\r\n", "mg", "ok"},
        {"mg a v q\r\nmg b v q\r\nmn\r\n", "VA 2\r\nMN\r\nMN\r\n", "mg", "ok"},
        {"set a 0 0 1\r\nx\r\n", "SERVER_ERROR out of memory storing object\r\n", "set",
         "failed: memcached error: out of memory"},
        {"ms a 1\r\nx\r\n", "SERVER_ERROR object too large for cache\r\n", "ms",
         "refused: memcached error: too large"},
        {"decr a 1\r\n", "CLIENT_ERROR cannot increment\r\n", "decr",
         "refused: memcached error: bad command"}}) {
    EXPECT_EQ(server.Reads(command), "BE") << command;
    EXPECT_EQ(server.operation, operation);
    EXPECT_EQ(server.ByteByByte(kOut, reply).substr(0, 2), "BE") << reply;
    EXPECT_EQ(server.outcome, outcome) << reply;
  }
}

TEST(Memcached, ACommandThatWantsNoReplyIsNoRequest) {
  Server server;
  EXPECT_EQ(server.Reads("set a 0 0 1 noreply\r\nx\r\n"), "goodbye");
  EXPECT_EQ(server.Reads("delete b noreply\r\nget a\r\nget b\r\n"), "BE BE");
  EXPECT_EQ(server.WritesHeadAndTail("VALUE a 0 9000\r\n" + std::string(9000, 'x') +
                                     "\r\nEND\r\nEND\r\n"),
            "BE BE");
  EXPECT_EQ(server.Reads("quit\r\n"), "goodbye");
}

std::string Binary(char magic, char opcode, const std::string& key, uint32_t status = 0) {
  return std::string{magic, opcode} + Number(key.size(), 2) + Number(status, 4) +
         Number(key.size(), 4) + std::string(12, '\0') + key;
}

TEST(Memcached, QuietLookupsOfTheBinaryProtocolAreOneRequest) {
  Server server;
  EXPECT_EQ(server.Reads(Binary('\x80', 0x0d, "a") + Binary('\x80', 0x0d, "b")), "B");
  EXPECT_EQ(server.Reads(Binary('\x80', 0x0a, "")), "E");
  EXPECT_EQ(server.operation, "get");
  EXPECT_EQ(server.Writes(Binary('\x81', 0x0d, "b")), "B");
  EXPECT_EQ(server.Writes(Binary('\x81', 0x0a, "")), "E");
  EXPECT_EQ(server.Reads(Binary('\x80', 0x12, "a")), "goodbye");
  EXPECT_EQ(server.Writes(Binary('\x81', 0x12, "", 2)), "control");
  for (const auto& [status, edges] : {std::pair{1, "BE"}, {3, "BE?"}, {0x82, "BE!"}}) {
    EXPECT_EQ(server.Reads(Binary('\x80', 0x01, "a")), "BE");
    EXPECT_EQ(server.Writes(Binary('\x81', 0x01, "", status)), edges);
  }
}

TEST(Memcached, OtherProtocolsOfLinesAreNotTakenForIt) {
  for (const char* line : {"delete 7\r\n", "stats\r\n", "set a b\r\n", "get a\n", "get\r\n"})
    EXPECT_EQ(Server().Reads(line), "") << line;
  Server redis;
  redis.Reads("get a\r\n");
  EXPECT_EQ(redis.Writes("$-1\r\n"), "lost");
}

}  // namespace
}  // namespace stitch::framing
