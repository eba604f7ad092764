#include <gtest/gtest.h>

#include "base/core/compress.h"
#include "trace/collector/framing/server_test.h"

namespace stitch::framing {
namespace {

using namespace std::string_literals;

std::string Field(char type, const std::string& name, const std::string& value) {
  return type + name + '\0' + value;
}
std::string Text(const std::string& name, const std::string& text) {
  return Field(2, name, Little(text.size() + 1) + text + '\0');
}
std::string Document(const std::string& fields) {
  return Little(fields.size() + 5) + fields + '\0';
}
std::string Mongo(uint32_t id, uint32_t answers, const std::string& fields, uint32_t flags = 0) {
  const std::string rest =
      Little(id) + Little(answers) + Little(2013) + Little(flags) + '\0' + Document(fields);
  return Little(rest.size() + 4) + rest;
}
const std::string kFind = Text("find", "orders"),
                  kSuccess = Field(1, "ok", Little(0x3ffULL << 52, 8));
std::string Failure(uint32_t code) {
  return Field(1, "ok", Little(0, 8)) + Text("errmsg", "no") + Field(0x10, "code", Little(code));
}

TEST(Mongo, TellsWhoseFaultAnErrorIs) {
  Server server;
  const std::string duplicate = Field(
      4, "writeErrors", Document(Field(3, "0", Document(Field(0x10, "code", Little(11000))))));
  for (const auto& [reply, edges, code] : {std::tuple{kSuccess, "BE", "0"},
                                           {Failure(50), "BE!", "MongoDB error 50"},
                                           {Failure(2), "BE?", "MongoDB error 2"},
                                           {duplicate + kSuccess, "BE?", "MongoDB error 11000"}}) {
    EXPECT_EQ(server.Reads(Mongo(7, 0, kFind)), "BE");
    EXPECT_FALSE(server.report.edges[0].incidental);
    EXPECT_EQ(server.operation, "find orders");
    EXPECT_EQ(server.Writes(Mongo(90, 7, reply)), edges);
    EXPECT_EQ(CodeText(server.report.edges[0].code), code);
  }
}

TEST(Mongo, FollowsMessagesThatComeInParts) {
  Server server;
  const std::string insert = Mongo(7, 0, Text("insert", std::string(5000, 'x')));
  EXPECT_EQ(server.Reads(insert.substr(0, 16)), "");
  EXPECT_EQ(server.ReadsHead(insert.substr(16)), "BE");
  EXPECT_EQ(server.report.edges[0].position, 0);
  EXPECT_EQ(server.ByteByByte(kOut, Mongo(90, 7, Failure(91))), "BE!");
}

TEST(Mongo, ACompressedMessageIsReadLikeAnother) {
  // Snappy's has a literal, a copy that repeats its zero and another literal.
  const auto snappy = [](const std::string& plain) {
    const auto literal = [](const std::string& text) {
      return "\xf4" + Little(text.size() - 1, 2) + text;
    };
    return "\x80\1" + literal(plain.substr(0, 1)) + "\1\1" + literal(plain.substr(5));
  };
  const auto packed = [&](const std::string& message, char codec) {
    const std::string plain = message.substr(16);
    const std::array forms = {plain, snappy(plain), Deflated(plain), Compress(plain)};
    return Little(25 + forms[codec].size()) + message.substr(4, 8) + Little(2012) + Little(2013) +
           Little(plain.size()) + codec + forms[codec];
  };
  std::string noise;
  for (uint32_t count = 0; count < 900; ++count) noise += Little(count * 2654435761U);
  for (char codec = 0; codec < 4; ++codec) {
    Server server;
    EXPECT_EQ(server.Reads(packed(Mongo(7, 0, kFind + Text("comment", noise)), codec)), "BE");
    EXPECT_EQ(server.operation, "find orders");
    EXPECT_EQ(server.ByteByByte(kOut, packed(Mongo(90, 7, Failure(50)), codec)), "BE!");
    server.Reads(packed(Mongo(8, 0, Field(0x10, "ping", Little(1))), codec));
    EXPECT_TRUE(server.report.edges.at(0).incidental);
  }
}

TEST(Mongo, AnErrorsCodeMayFollowALongText) {
  Server server;
  server.Reads(Mongo(7, 0, kFind));
  EXPECT_EQ(server.Writes(Mongo(90, 7, Text("label", std::string(600, 'a')) + Failure(112))),
            "BE!");
}

TEST(Mongo, AMonitorsHellosAreNoRequests) {
  Server server;
  EXPECT_EQ(server.Reads(Mongo(7, 0, Field(0x10, "hello", Little(1)), 1 << 16)), "BE");
  EXPECT_TRUE(server.report.edges[0].incidental);
  EXPECT_EQ(server.Writes(Mongo(90, 7, kSuccess, 2)), "BE push");
  EXPECT_EQ(server.Writes(Mongo(91, 90, kSuccess)), "");
  EXPECT_EQ(server.Reads(Mongo(8, 0, kFind)), "BE");
}

TEST(Mongo, OnlyACursorThatWaitsForChangesIsIncidental) {
  Server server;
  server.Reads(Mongo(7, 0, Text("aggregate", "orders")));
  server.Writes(Mongo(
      90, 7,
      Field(3, "cursor",
            Document(Field(4, "firstBatch", Document("")) + Field(0x12, "id", Little(55, 8))))));
  for (const uint64_t cursor : {55, 56}) {
    EXPECT_EQ(server.Reads(Mongo(8, 0, Field(0x12, "getMore", Little(cursor, 8)))), "BE");
    EXPECT_EQ(server.report.edges[0].incidental, cursor == 55);
    server.Writes(Mongo(91, 8, kSuccess));
  }
}

TEST(Mongo, AnUnacknowledgedWriteIsOwedNothing) {
  Server server;
  EXPECT_EQ(server.Reads(Mongo(7, 0, Text("insert", "orders"), 2)), "goodbye");
  EXPECT_FALSE(server.layer.reply_owed());
}

std::string Sized(const std::string& rest) { return Number(rest.size(), 4) + rest; }
std::string Kafka(uint32_t kind, uint32_t version, uint32_t id, const std::string& body = "") {
  return Sized(Number(kind, 2) + Number(version, 2) + Number(id, 4) + "\0\4shop"s + body);
}
std::string Produce(uint32_t id, uint32_t acks = 1) {
  return Kafka(0, 7, id, "\xff\xff" + Number(acks, 2) + "\0\0\0\0\0\0\0\1\0\6orders"s);
}
std::string Produced(uint32_t id, uint32_t error) {
  return Sized(Number(id, 4) + "\0\0\0\1\0\1t\0\0\0\1\0\0\0\0"s + Number(error, 2));
}

TEST(Kafka, PairsWritesThatOverlap) {
  Server server;
  EXPECT_EQ(server.Reads(Produce(1) + Produce(2, 0) + Produce(3) + Produce(4)), "BE BE BE");
  EXPECT_EQ(server.operation, "produce orders");
  EXPECT_EQ(server.Writes(Produced(1, 0) + Produced(3, 19) + Produced(4, 10)), "BE BE! BE?");
  EXPECT_EQ(CodeText(server.report.edges[1].code), "Kafka error 19");
}

TEST(Kafka, ReadsTheCompactVersions) {
  Server server;
  for (const auto& [version, topic] : {std::pair{9, "\2t"s}, {13, std::string(16, 'u')}}) {
    EXPECT_EQ(server.Reads(Kafka(0, version, 1, "\0\0\xff\xff"s)), "BE");
    EXPECT_EQ(server.Writes(Sized(Number(1, 4) + "\0\2"s + topic + "\2\0\0\0\0\0\7"s)), "BE!");
  }
}

TEST(Kafka, AWriteFailsIfAnyPartitionDoes) {
  const auto partition = [](uint32_t error) {
    return Number(0, 4) + Number(error, 2) + std::string(24, 'o');
  };
  const auto plain = [&](uint32_t error) { return "\0\1t\0\0\0\1"s + partition(error); };
  // With a record at fault, a message and a tag.
  const auto compact = [&](uint32_t error) {
    return "\2t\2" + partition(error) + "\2four\2m\0\2m\1\0\3tag\0"s;
  };
  Server server;
  server.Reads(Produce(1) + Kafka(0, 9, 2, "\0\0\xff\xff"s));
  EXPECT_EQ(server.Writes(Sized(Number(1, 4) + Number(3, 4) + plain(0) + plain(19) + plain(3))),
            "BE!");
  EXPECT_EQ(server.Writes(Sized(Number(2, 4) + "\0\3"s + compact(3) + compact(19))), "BE!");
}

TEST(Kafka, TheEndOfATransactionHasAStatus) {
  Server server;
  server.Reads(Kafka(26, 2, 1) + Kafka(26, 3, 2));
  EXPECT_EQ(server.Writes(Sized(Number(1, 4) + Number(0, 4) + Number(48, 2))), "BE?");
  EXPECT_EQ(server.Writes(Sized(Number(2, 4) + '\0' + Number(0, 4) + Number(7, 2))), "BE!");
}

TEST(Kafka, IsFoundByABrokerThatReadsTheLengthFirst) {
  Server server;
  for (const uint32_t kind : {1, 12}) {  // A fetch and a heartbeat.
    const std::string request = Kafka(kind, 4, 9);
    const uint32_t position = server.layer.next_position(kIn);
    server.Reads(request.substr(0, 4));
    EXPECT_EQ(server.Reads(request.substr(4)), "BE");
    EXPECT_EQ(server.report.edges[0].position, position);
    EXPECT_TRUE(server.report.edges[0].incidental);
    EXPECT_EQ(server.Writes(Sized(Number(8, 4))), "B lost") << "it answers an older request";
  }
}

TEST(Amqp, IsKnownByItsGreetingAHeartbeatOrAPublish) {
  for (const std::string& bytes :
       {"AMQP\0\0\x09\1"s, "\x08\0\0\0\0\0\0\xce"s, "\1\0\1\0\0\0\5\0\x3c\0\x28\0\xce\2"s})
    EXPECT_EQ(Server().Reads(bytes), "push");
  EXPECT_EQ(Server().Reads("\1\0\1\0\0\0\5\0\x3c\0\x28\0\0\2"s), "");
}

}  // namespace
}  // namespace stitch::framing
