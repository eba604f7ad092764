// The words after /users are judged by their traffic too, and not only by a list.
#include <gtest/gtest.h>

#include <random>
#include <set>

#include "trace/collector/framing/routes.h"

namespace stitch::framing {
namespace {

// Every name of three letters is asked for once. The first thousand are for learning.
std::set<std::string> LateRoutes(const std::string& start) {
  Routes routes;
  std::set<std::string> names;
  for (int user = 0; user < 26 * 26 * 26; ++user) {
    std::string target = start;
    for (const int place : {1, 26, 26 * 26}) target += static_cast<char>('a' + user / place % 26);
    const std::string name(routes.Name("GET", target + "/orders", false));
    if (user > 1000) names.insert(name);
  }
  return names;
}

TEST(ManyUsers, AreOneRoute) {
  EXPECT_EQ(LateRoutes("/shops/"), std::set<std::string>{"GET /shops/*/orders"});
  EXPECT_EQ(LateRoutes("/users/").size(), 1);
}

TEST(ManyUsers, HideOneWhoseNameIsACommonWordButNoBusyRoute) {
  for (const auto& [shown, users] : {std::pair(true, 40), std::pair(false, 600)}) {
    Routes routes(shown);
    for (int round = 0; round < 50; ++round) {
      for (int user = 0; user < users; ++user) {
        const std::string name = {'q', static_cast<char>('a' + user % 26),
                                  static_cast<char>('a' + user / 26)};
        routes.Name("GET", "/users/" + name, false);
        if (user % 4 == 0) routes.Name("GET", "/users/search", false);
      }
      ASSERT_EQ(routes.Name("GET", "/users/bill", false), "GET /users/*") << users;
    }
    // It may be a busy user's name, so only the operator lets it out.
    EXPECT_EQ(routes.Name("GET", "/users/search", false),
              shown ? "GET /users/search" : "GET /users/*");
    EXPECT_EQ(routes.pattern(), "GET /users/search") << users;
  }
}

Routes::InCode CodeWith(std::set<std::string> texts) {
  return [texts](const std::string& text) { return texts.contains(text); };
}

TEST(ManyUsers, HideNoRareRouteThatTheCodeHasWhole) {
  const Routes::InCode code = CodeWith({"users/login", "/login", "/search"});
  Routes routes;
  for (int user = 0; user < 26 * 26 * 26; ++user) {
    std::string target = "/users/";
    for (const int place : {1, 26, 26 * 26}) target += static_cast<char>('a' + user / place % 26);
    routes.Name("GET", target, false, code);
    if (user % 1000 != 999) continue;
    ASSERT_EQ(routes.Name("GET", "/users/login", false, code), "GET /users/login");
    // These two are users.
    ASSERT_EQ(routes.Name("GET", "/users/login/orders", false, code), "GET /users/*/orders");
    ASSERT_EQ(routes.Name("GET", "/users/search", false, code), "GET /users/*");
  }
}

TEST(Routes, AWordOfTheCodeLeavesAmongFewAndAnyOtherOnlyWithTheFlag) {
  const Routes::InCode code = CodeWith({"/kestrel"});
  Routes plain, named(true);
  for (uint64_t count = 0; count < 20; ++count) {
    EXPECT_EQ(plain.Name("GET", "/kestrel/quote", false, code), "GET /kestrel/quote");
    EXPECT_EQ(plain.Name("GET", "/osprey/quote", false, code), "GET /*/quote");
    EXPECT_EQ(named.Name("GET", "/osprey/quote", false, code), "GET /osprey/quote");
    EXPECT_EQ(named.Name("GET", "/shops/merlin", false, code),
              count < Routes::kRequestsToShow ? "GET /shops/*" : "GET /shops/merlin");
  }
}

// Each seed has its own place for users, number of them and order of requests. Some users are named
// after the program's literals, and some after words of the list.
TEST(ManyUsers, WhoAreNamedAfterLiteralsStayOnTheHostAndCountAlikeWithEitherFlag) {
  const std::vector<std::string> words = {"kestrel", "osprey", "merlin", "harrier", "buzzard",
                                          "admin",   "search", "bill",   "export",  "settings"};
  std::set<std::string> literals;
  for (const std::string& word : words) literals.insert("/" + word);
  const Routes::InCode code = CodeWith(literals);
  for (uint64_t seed = 0; seed < 1000; ++seed) {
    std::mt19937_64 random(seed);
    const std::string start = std::array{"/users/", "/u/", "/shops/", "/wiki/", "/"}[random() % 5];
    std::vector<std::string> users = words;
    for (size_t more = 20 + random() % 200; more > 0; --more) {
      std::string& name = users.emplace_back("q");
      while (name.size() < 6) name += static_cast<char>('a' + random() % 26);
    }
    Routes plain, named(true);
    std::set<std::string> seen;
    for (int count = 0; count < 1500; ++count) {
      // The first few are the busiest.
      const std::string& user = users[random() % (1 + random() % users.size())];
      seen.insert(user);
      const std::string target = start + user + "/cart";
      const std::string name(plain.Name("GET", target, false, code));
      named.Name("GET", target, false, code);
      ASSERT_EQ(plain.pattern(), named.pattern()) << seed;
      ASSERT_EQ(plain.is_common(), named.is_common()) << seed;
      if (seen.size() <= 2 * Routes::kFewWords && !user.starts_with('q')) continue;
      ASSERT_EQ(name, "GET " + start + "*/cart") << "seed " << seed << ", request " << count;
    }
  }
}

}  // namespace
}  // namespace stitch::framing
