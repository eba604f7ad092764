#include "trace/collector/framing/routes.h"

#include <gtest/gtest.h>

#include <set>

#include "base/core/known_bug.h"

namespace stitch::framing {
namespace {

TEST(Routes, RemovesWhatIsNoWord) {
  Routes routes;
  for (const auto& [target, name] : std::initializer_list<std::pair<const char*, const char*>>{
           {"/", "GET /"},
           {"/?a=/b", "GET /"},
           {"/api/v2/accounts/4111111111111111/refund/?card=1", "GET /api/v2/accounts/*/refund"},
           {"/oauth2/user-7/item12/a@b.c/%41", "GET /oauth2/*/*/*/*"},
           {"/f/de305d54-75b4-431b-adb2-eb6b9e546014;jsessionid=a", "GET /f/*"},
           {"http://user:secret@host/index.html#a", "GET /index.html"},
           {"/<script>/\x1b[2J/\"\xff", "GET /*/*/*"},
           {"/a/b/c/d/e/f/g/h/i/j", "GET /a/b/c/d/e/f/g/h/**"},
           {"host:443", "GET /*"}}) {
    EXPECT_EQ(routes.Name("GET", target, false), name);
  }
  EXPECT_EQ(routes.Name("SECRET", "/a", false), "OTHER /a");
  EXPECT_EQ(routes.Name("POST", "/shop.v1.Orders/Get", true), "/shop.v1.Orders/Get");
  EXPECT_EQ(routes.Name("POST", "/shop.Orders/Get4111111111111111", true), "POST /shop.Orders/*");
}

TEST(Routes, AWordOfOneProgramsCodeIsNotLentToAnother) {
  Routes routes;
  const auto has = [](const std::string& text) {
    return text == "/ottoline" || text == "users/admin";
  };
  const auto lacks = [](const std::string&) { return false; };
  for (const char* user : {"a", "b", "c", "d", "e", "f", "g", "h", "i", "j", "k", "l"})
    routes.Name("GET", std::string("/users/qzx") + user, false, has);
  EXPECT_EQ(routes.Name("GET", "/shops/ottoline", false, has), "GET /shops/ottoline");
  EXPECT_EQ(routes.Name("GET", "/shops/ottoline", false, lacks), "GET /shops/*");
  EXPECT_EQ(routes.Name("GET", "/users/admin", false, has), "GET /users/admin");
  EXPECT_EQ(routes.Name("GET", "/users/admin", false, lacks), "GET /users/*");
}

std::string Letters(int number) {
  std::string word;
  for (; number > 0; number /= 26) word += static_cast<char>('a' + number % 26);
  return word;
}

TEST(Routes, AMillionWordsAreOneRoute) {
  Routes routes;
  std::set<std::string, std::less<>> late_names;
  for (int user = 1; user <= 1'000'000; ++user) {
    for (const std::string& target :
         {"/shops/" + Letters(user) + "/orders", std::string("/shops/search")}) {
      routes.Name("GET", target, false);
      if (user > 1000) late_names.emplace(routes.pattern());
    }
  }
  EXPECT_EQ(late_names,
            (std::set<std::string, std::less<>>{"GET /shops/*/orders", "GET /shops/search"}));
  EXPECT_LT(routes.words(), 300);
}

TEST(Routes, ShowsNoItemOfACollection) {
  Routes routes(true);
  EXPECT_EQ(routes.Name("GET", "/shops/alice", false), "GET /shops/*");
  for (int round = 0; round < 200; ++round) {
    for (int user = 1; user <= 40; ++user) {
      ASSERT_EQ(routes.Name("GET", "/shops/" + Letters(user) + "/cart", false),
                "GET /shops/*/cart");
      if (user % 4 == 0) routes.Name("GET", "/shops/search", false);
    }
  }
  EXPECT_EQ(routes.Name("GET", "/shops/search", false), "GET /shops/search");
}

TEST(Routes, ShowsOnlyTheFirstFewWordsWhereNewOnesKeepComing) {
  Routes routes(true);
  std::set<std::string, std::less<>> names;
  for (int user = 1; user <= 5000; ++user) {
    for (int count = 0; count < 3; ++count)
      names.emplace(routes.Name("GET", "/wiki/" + Letters(user), false));
  }
  EXPECT_EQ(names.size(), Routes::kFewWords + 1);
}

TEST(Routes, APersonIsInNoNameOrIdHoweverFewOrBusy) {
  for (const bool shown : {false, true}) {
    for (const std::string start : {"/users/", "/api/v2/Customers/", "/profile/", "/u/"}) {
      Routes routes(shown);
      for (int round = 0; round < 100; ++round) {
        for (const char* person : {"alice", "john.page", "McDonald", "bob7"})
          ASSERT_EQ(routes.Name("GET", start + person + "/cart", false), "GET " + start + "*/cart");
        routes.Name("GET", start + "resetPassword", false);
      }
      EXPECT_EQ(routes.Name("GET", start + "resetPassword", false),
                "GET " + start + "resetPassword");
      EXPECT_EQ(routes.Name("POST", "/Users/Impersonate", true), "/Users/Impersonate");
    }
  }
}

TEST(Routes, APersonWhoseNameIsACommonWordOrStandsElsewhereIsInNoName) {
  EXPECT_EQ(Routes().Name("GET", "/users/bill", false), "GET /users/*");
  EXPECT_EQ(Routes().Name("GET", "/alice/cart", false), "GET /*/cart");
}

TEST(Routes, AnOutlineHasOnlyTheWordsThatAnyHostMaySend) {
  for (const bool shown : {false, true}) {
    Routes routes(shown);
    routes.Name("GET", "/alice/kestrel/issues/7", false, [&](const auto&) { return shown; });
    EXPECT_EQ(routes.outline(), "GET /*/*/issues/*");
  }
}

TEST(Routes, APersonAmongFewIsInNoNameThoughRoutesAreNamed) {
  KnownBug("nothing in a path tells such a name from a route",
           [] { EXPECT_EQ(Routes(true).Name("GET", "/alice/cart", false), "GET /*/cart"); });
}

TEST(Routes, ShowsEveryRouteOfALargeInterfaceOnceItRepeats) {
  Routes routes(true);
  for (int round = 0; round <= 12; ++round) {
    for (int route = 1; route <= 60; ++route) {
      const std::string path = "/api/" + Letters(route);
      const bool shown = routes.Name("GET", path, false) == "GET " + path;
      EXPECT_TRUE(shown || round < 12) << path;
      EXPECT_EQ(routes.Name("POST", "/a.Orders/" + Letters(route), true).back(), path.back());
    }
  }
}

TEST(Routes, ARareRouteKeepsItsNameBesideAScanner) {
  Routes routes;
  for (int guess = 1; guess < 5000; ++guess) {
    for (int count = 0; count < 20; ++count) routes.Name("GET", "/pay", false);
    if (guess % 100 == 1) routes.Name("GET", "/statement", false);
    routes.Name("GET", "/" + Letters(guess), false);
  }
  EXPECT_EQ(routes.Name("GET", "/statement", false), "GET /statement");
}

TEST(Routes, ANewRouteGetsItsNameAmongJunk) {
  Routes routes;
  for (int junk = 1; junk < 100'000; ++junk) {
    routes.Name(
        "GET",
        "/" + Letters(junk % 90 + 1) + "/" + Letters(junk / 90 % 99 + 1) + "/" + Letters(junk),
        false);
    ASSERT_LE(routes.words(), Routes::kMostWords);
  }
  for (int rounds = 0; rounds < 12; ++rounds) routes.Age();
  for (int count = 0; count < 100; ++count) routes.Name("GET", "/checkout", false);
  EXPECT_EQ(routes.Name("GET", "/checkout", false), "GET /checkout");
}

TEST(Routes, OnlyAServiceInAPackagePassesForGrpcByItsPath) {
  EXPECT_TRUE(NamesPackagedService("/shop.v1.Orders/Get"));
  for (const char* path : {"/Users/alice", "/acme.com/Dave", "/Users/a.Smith", "/a./B", ""})
    EXPECT_FALSE(NamesPackagedService(path)) << path;
}

TEST(Routes, ANameIsCommonOnlyIfAllItsWordsAre) {
  const auto is_common = [](const char* path, bool grpc = false) {
    Routes routes(true);
    for (int count = 0; count < 20; ++count) routes.Name("POST", path, grpc);
    return routes.is_common();
  };
  for (const char* path : {"/", "/accounts/1/refund", "/api/v2/categories/1/pricing", "/index.html",
                           "/getUserProfile"})
    EXPECT_TRUE(is_common(path)) << path;
  EXPECT_TRUE(is_common("/zoo.Gnus/Feed", true));
  for (const char* path : {"/shops/alice", "/bob", "/s/mark/orders", "/s/aBcD",
                           "/files/report-wilhelmina.pdf", "/conditions/asthma"})
    EXPECT_FALSE(is_common(path)) << path;
}

}  // namespace
}  // namespace stitch::framing
