#include "trace/collector/lookups/dns.h"

#include <gmock/gmock.h>

namespace stitch::lookups {
namespace {

using namespace std::string_literals;
using framing::kIn;
using framing::kOut;
using testing::ElementsAre;
using testing::IsEmpty;

std::string Packet(char id, const std::string& bits, const std::string& name = "\3Pay\4test") {
  return "\0"s + id + bits + "\0\1\0\0\0\0\0\0"s + name + "\0\0\1\0\1"s;
}
std::string Query(char id) { return Packet(id, "\1\0"s); }

std::vector<Message> Read(framing::Side side, const std::string& bytes) {
  const framing::Piece piece = {0, bytes};
  return MessagesIn(
      {.side = side, .size = static_cast<uint32_t>(bytes.size()), .pieces = {&piece, 1}});
}

TEST(Dns, TwoQueriesMayBeSentAtOnceWithOptions) {
  std::string first = Query(7) + "\0\0\x29\4\xd0\0\0\0\0\0\2ab"s;
  first[11] = 1;
  const std::vector<Message> sent = Read(kOut, first + Query(0));
  ASSERT_EQ(sent.size(), 2);
  EXPECT_EQ(std::pair(sent[0].edge.stream, sent[1].edge.stream), std::pair(8U, 1U));
  EXPECT_THAT(sent[1].labels, ElementsAre("pay", "test"));
}

TEST(Dns, OnlyTheServersOwnErrorsAreFailures) {
  const auto edge = [](const char* bits) { return Read(kIn, Packet(7, bits)).at(0).edge; };
  EXPECT_EQ(edge("\x81\x80").status, Status::kOk);
  EXPECT_EQ(edge("\x81\x80").code, 0);
  EXPECT_EQ(edge("\x81\x83").status, Status::kClientError);
  EXPECT_EQ(edge("\x81\x82").status, Status::kFailed);
  EXPECT_EQ(CodeText(edge("\x81\x82").code), "DNS SERVFAIL");
  EXPECT_EQ(Read(kIn, "\0\7\x81\5\0\0\0\0\0\0\0\0"s).at(0).edge.status, Status::kFailed);
}

TEST(Dns, OddBytesStayOutOfNames) {
  EXPECT_THAT(Read(kOut, Packet(7, "\1\0"s, "\3a/b\3a.b\4test")).at(0).labels,
              ElementsAre("*", "*", "test"));
}

TEST(Dns, AServersEndAndOtherProtocolsHaveNoMessages) {
  EXPECT_THAT(Read(kIn, Query(7)), IsEmpty());
  EXPECT_THAT(Read(kOut, Packet(7, "\x81\x80")), IsEmpty());
  EXPECT_THAT(Read(kOut, "checkout.latency:12|ms"), IsEmpty());
  EXPECT_THAT(Read(kOut, "\x23"s + std::string(47, 0)), IsEmpty()) << "NTP";
}

TEST(Dns, AQueryThatIsCutShortOrHasAnyLengthHasNoMessage) {
  const std::string query = Query(7);
  for (size_t size = 0; size < query.size(); ++size)
    EXPECT_THAT(Read(kOut, query.substr(0, size)), IsEmpty());
  for (int length = 14; length < 256; ++length)
    EXPECT_THAT(Read(kOut, Packet(7, "\1\0"s, static_cast<char>(length) + "pay"s)), IsEmpty());
}

}  // namespace
}  // namespace stitch::lookups
