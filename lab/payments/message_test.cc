#include "lab/payments/message.h"

#include <gtest/gtest.h>

namespace stitch::payments {
namespace {

TEST(Message, RequestSurvivesTheWire) {
  const Payment call = Payment{"pay", 17, 1, 5}.Call("commit", 3, 9);
  std::string received = FormatRequest(call);
  EXPECT_EQ(ParseRequest(*TakeMessage(received)), (Payment{"commit", 17, 19, 9}));
  EXPECT_EQ(received, "");
}

TEST(Message, WaitsForTheWholeBody) {
  std::string received(FormatReply(true));
  received.pop_back();
  EXPECT_FALSE(TakeMessage(received));
  received += "\nHTTP";
  EXPECT_TRUE(ReplyIsOk(*TakeMessage(received)));
  EXPECT_EQ(received, "HTTP");
}

TEST(Message, RefusesOtherPaths) { EXPECT_FALSE(ParseRequest("get /favicon.ico http/1.1")); }

}  // namespace
}  // namespace stitch::payments
