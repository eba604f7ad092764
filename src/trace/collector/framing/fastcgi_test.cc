#include <gtest/gtest.h>

#include "trace/collector/framing/server_test.h"

namespace stitch::framing {
namespace {

std::string Record(char type, const std::string& content = "") {
  const size_t padding = -content.size() % 8;
  return std::string{1, type, 0, 1} + Number(content.size(), 2) + Number(padding, 1) + '\0' +
         content + std::string(padding, '\0');
}
std::string Pair(const std::string& name, const std::string& value) {
  return Number(name.size(), 1) +
         (value.size() < 128 ? Number(value.size(), 1) : Number(value.size() | 1U << 31, 4)) +
         name + value;
}
std::string Head(const std::string& method, const std::string& length = "") {
  return Record(1, Number(1 << 16, 4) + Number(0, 4)) +
         Record(4, Pair("HTTP_COOKIE", std::string(300, 'c')) + Pair("SCRIPT_NAME", "/index.php") +
                       Pair("REQUEST_METHOD", method) + Pair("CONTENT_LENGTH", length)) +
         Record(4, Pair("REQUEST_URI", "/orders/7?a=b")) + Record(4);
}
std::string End(char refusal = 0) { return Record(3, Number(0, 4) + Number(refusal << 24, 4)); }
const std::string kNoMoreInput = Record(5), kPage = Record(6, "Content-type: text/html\r\n\r\nhi");

TEST(FastCgi, TellsTheEndpointAndTheStatus) {
  Server server;
  for (const auto& [reply, outcome] :
       {std::pair{kPage + End(), "ok"},
        {Record(7, "PHP Fatal error\n") + Record(6, "Status: 500 Oops\r\n\r\n") + End(),
         "failed: 500"},
        {Record(6, "X-A: b\r\nsta") + Record(6, "tus: 404\r\n\r\n") + Record(6) + End(),
         "refused: 404"},
        {Record(6, "A: b\r\n\r\nStatus: 500\r\n") + End(), "ok"},
        {End(2), "failed: 503"}}) {
    EXPECT_EQ(server.Reads(Head("GET") + kNoMoreInput), "BE");
    EXPECT_EQ(server.report.heads.at(0).method, "GET");
    EXPECT_EQ(server.report.heads.at(0).target, "/orders/7?a=b");
    EXPECT_EQ(server.Writes(reply).substr(0, 2), "BE");
    EXPECT_EQ(server.outcome, outcome);
  }
}

TEST(FastCgi, TheRecordThatAServerReadsAfterItsReplyIsNoRequest) {
  Server server;
  for (const std::string body : {"", "a=1&b=22"}) {
    const std::string request =
        body.empty() ? Head("GET") : Head("POST", "8") + Record(5, "a=1") + Record(5, "&b=22");
    EXPECT_EQ(server.Reads(request.substr(0, 8)), "");
    EXPECT_EQ(server.Reads(request.substr(8)), "BE");
    EXPECT_EQ(server.ByteByByte(kOut, kPage + End()), "BE");
    EXPECT_EQ(server.Reads(kNoMoreInput), "goodbye");
  }
}

TEST(FastCgi, ALongReplyEndsWithItsLastRecordThoughTheOthersAreHidden) {
  Server server;
  const std::string part = Record(6, std::string(8000, 'x'));
  server.Reads(Head("GET") + kNoMoreInput);
  EXPECT_EQ(server.Writes(Record(7, "a warning")), "control");
  EXPECT_EQ(server.WritesHeadAndTail(kPage + part + part), "B");
  EXPECT_EQ(server.WritesHeadAndTail(part + part + End().substr(0, 5)), "");
  EXPECT_EQ(server.Writes(End().substr(5)), "E");
  EXPECT_EQ(server.outcome, "ok");
}

TEST(FastCgi, TheFirstReplyIsCopiedFarEnoughForAHeadBehindALongLog) {
  Server server;
  server.Reads(Head("GET") + kNoMoreInput);
  EXPECT_EQ(server.layer.Order(kOut), COPY_MOST);
  server.Writes(Record(7, std::string(5000, 'x')) + kPage + End());
  EXPECT_EQ(server.report.edges.at(0).success, 200);
}

TEST(FastCgi, RequestsThatOverlapAreNotFollowed) {
  Server server;
  server.Reads(Head("GET") + kNoMoreInput);
  EXPECT_EQ(server.Reads(Head("GET")), "lost");
}

}  // namespace
}  // namespace stitch::framing
