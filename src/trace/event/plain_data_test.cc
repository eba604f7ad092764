#include "trace/event/plain_data.h"

#include <gtest/gtest.h>

namespace stitch {
namespace {

TEST(PlainData, GoesFromNamesProseAndJson) {
  for (const auto& [text, shown] : std::initializer_list<std::pair<const char*, const char*>>{
           {"export-4111111111111111.service", "export-*.service"},
           {"job-7-4111-1111-1111-1111", "job-7-*"},
           {"export-ann.lee@example.com.service", "*.service"},
           {"rule_378282246310005\nmain\n", "rule_*\nmain\n"},
           {"It ran in ann+1@mail.example.org.", "It ran in *."},
           {"ann%40example.com:1:11", "*:1:11"},
           {R"({"stack":"a\nann@example.com\u0001bob@example.com\\cy@example.com\"x"})",
            R"({"stack":"a\n*\u0001*\\*\"x"})"}}) {
    EXPECT_EQ(WithoutPlainData(text), shown);
    EXPECT_EQ(WithoutPlainData(shown), shown);
  }
  EXPECT_EQ(NameWithoutPlainData("4111 1111 1111 1111"), "*");
}

TEST(PlainData, IsNotInOrdinaryNamesIdsOrNumbers) {
  for (const char* text :
       {"app@orders.service", "postgresql@15-main.service", "lodash@4.17.21", "HttpClient@6f1c",
        "select @@session.autocommit", "i-0a4929173065528841", "ec2-154-210-167-204",
        "vm-20270109-063540", "job-1799476540123", "select #4929173065528841", "99.5% of it",
        "lock 0x4929173065528841", "--endpoint=4929173065528841", "2027-01-09T06:35:40.123456789Z",
        R"({"ns":4929173065528841,"share":3.3333333333333335e-05,"id":"4929173065528841-7"})"}) {
    EXPECT_EQ(WithoutPlainData(text), text);
  }
}

}  // namespace
}  // namespace stitch
