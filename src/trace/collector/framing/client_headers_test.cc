#include "trace/collector/framing/client_headers.h"

#include <arpa/inet.h>
#include <gtest/gtest.h>

#include "trace/event/asker.h"

namespace stitch::framing {
namespace {

// The address and the id, with a space between.
std::string Told(std::initializer_list<std::pair<std::string_view, std::string>> fields) {
  ClientHeaders headers;
  headers.Note("x-request-id", "of-the-request-before");
  headers.Note("x-forwarded-for", "192.0.2.99");
  headers.Clear();
  for (const auto& [name, value] : fields) headers.Note(name, value);
  const std::string bytes = headers.Encode();
  if (bytes.empty()) return "";
  char text[INET6_ADDRSTRLEN];
  inet_ntop(AF_INET6, Asker{bytes}.forwarded_for().data(), text, sizeof text);
  return text + (" " + std::string(Asker{bytes}.request_id()));
}

TEST(ClientHeaders, GiveTheFirstAddressInEachFormThatProxiesWrite) {
  EXPECT_EQ(Told({{"X-Forwarded-For", "203.0.113.7, 10.0.0.1"}}), "::ffff:203.0.113.7 ");
  EXPECT_EQ(Told({{"x-forwarded-for", "203.0.113.7:5021"}}), "::ffff:203.0.113.7 ");
  EXPECT_EQ(Told({{"x-forwarded-for", "2001:DB8::1 ,10.0.0.1"}}), "2001:db8::1 ");
  EXPECT_EQ(Told({{"Forwarded", "by=10.0.0.1;For=\"[2001:db8::2]:80\";proto=http, for=10.0.0.2"}}),
            "2001:db8::2 ");
  EXPECT_EQ(Told({{"forwarded", "for=203.0.113.8"}}), "::ffff:203.0.113.8 ");
  EXPECT_EQ(Told({{"x-real-ip", "10.0.0.1"},
                  {"x-forwarded-for", "203.0.113.7"},
                  {"x-forwarded-for", "10.0.0.2"}}),
            "::ffff:203.0.113.7 ");
}

TEST(ClientHeaders, PreferARequestsIdToACorrelationId) {
  EXPECT_EQ(Told({{"X-Correlation-ID", "c-1"}}), ":: c-1");
  EXPECT_EQ(Told({{"x-correlation-id", "c-1"}, {"X-Request-Id", "r-1,r-2"}}), ":: r-1");
}

TEST(ClientHeaders, SendNothingThatIsNoAddressOrId) {
  EXPECT_EQ(Told({}), "");
  EXPECT_EQ(Told({{"x-forwarded-for", "unknown"}, {"x-request-id", "two words"}}), "");
  EXPECT_EQ(Told({{"forwarded", "for=_hidden"}, {"x-request-id", std::string(129, 'a')}}), "");
  EXPECT_EQ(Told({{"x-request-id", "\x1b[2J"}, {"x-forwarded-host", "203.0.113.7"}}), "");
}

}  // namespace
}  // namespace stitch::framing
