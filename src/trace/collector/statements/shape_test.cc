#include "trace/collector/statements/shape.h"

#include <absl/strings/str_replace.h>
#include <fmt/format.h>
#include <gtest/gtest.h>

#include <random>

#include "base/core/known_bug.h"
#include "trace/collector/statements/prepared.h"

namespace stitch::statements {
namespace {

std::string TextOf(const Statement& statement) {
  return statement.shape.empty() ? std::string(statement.verb) : statement.shape;
}
std::string Postgres(std::string_view sql) { return TextOf(ShapeOf(sql, Dialect::kPostgres)); }
std::string Mysql(std::string_view sql) { return TextOf(ShapeOf(sql, Dialect::kMysql)); }
std::string Cut(std::string_view sql) { return TextOf(ShapeOf(sql, Dialect::kMysql, false)); }

TEST(Shape, HasNoLiteralOfEitherDialect) {
  for (const std::string value :
       {"7",  "-7",   "7.5e-3",        ".5",       "0x7fAB",   "'a'",    "'it''s'",
        "''", "N'a'", "x'7f'",         "'a' 'b'",  "'a'\n'b'", "NULL",   "true",
        "?",  "$1",   R"('O\'Brien')", R"('C:\')", R"('a\\')", "'/* --'"}) {
    const std::string sql = "SELECT *\n  FROM refunds /* 'a */ WHERE id = " + value + "; -- it's";
    EXPECT_EQ(Postgres(sql), "select * from refunds where id = ?") << value;
    EXPECT_EQ(Mysql(sql), "select * from refunds where id = ?") << value;
  }
}

TEST(Shape, KnowsEachDialectsOwnQuotesAndComments) {
  for (const std::string value : {R"(E'a\' b')", R"(U&'d\0061t')", "$$a'b$$", "$x$a$$ b$x$",
                                  "/* a /* b */ c */ 1", "--a\r1", "\"4929-1730\""})
    EXPECT_EQ(Postgres("select " + value + " from \"Orders\""), "select ? from \"Orders\"");
  for (const std::string value : {"\"a\"", R"("a\"b")", R"("a""b")", "_utf8mb4'a'", "# a'\n1",
                                  "/* a /* b */ 1", "/*!50000 a */ 1", "`4929 1730`"})
    EXPECT_EQ(Mysql("select " + value + " from `Orders`"), "select ? from `Orders`");
  EXPECT_EQ(Postgres("select a #> '{b}'::text[] - 1"), "select a #> ?::text[] - ?");
}

TEST(Shape, WhatIsNotCertainIsUnreadable) {
  for (const std::string_view sql :
       {R"(select 'a\' , secret -- ')", "select 'O'Brien' or 'D'Arcy'", "select 'secret",
        "select 1 /* secret", "secret", "4929", "select '\xbf\\' secret '\xbf\\'", "select \1"}) {
    EXPECT_EQ(ShapeOf(sql, Dialect::kPostgres).shape, "") << sql;
    EXPECT_EQ(ShapeOf(sql, Dialect::kMysql), kUnreadable) << sql;
  }
  EXPECT_EQ(Mysql("select /*! 'a*/ secret /*' */ 1"), kUnreadable.verb);
  EXPECT_EQ(Mysql("select /* a /* b */ secret */ 1"), kUnreadable.verb);
  EXPECT_EQ(Mysql("select 1 --secret"), kUnreadable.verb);
}

TEST(Shape, AListIsTheSameAtAnyLength) {
  EXPECT_EQ(Postgres("select a,b from t where a in ( 1,-2, $3 ) and b is not null"),
            "select a, b from t where a in (?) and b is not null");
  EXPECT_EQ(Mysql("insert into t values (1, null, now()),(2, 'b', now()), (3, 'c', now())"),
            "insert into t values (?, now())");
}

TEST(Shape, MasksNamesThatAreMadeAtRunTime) {
  EXPECT_EQ(Postgres("select sha256(u1_0.a) from \"tmp_9f3a07c2_x\" u1_0, card4929173065528841"),
            "select sha256(u1_0.a) from \"tmp_?_x\" u1_0, ?");
}

TEST(Shape, LeavesOutBareWordsThatMayBeValues) {
  EXPECT_EQ(Postgres("SET ROLE alice"), "set");
  EXPECT_EQ(Postgres("create user alice password 'a'"), "create user ...");
  EXPECT_EQ(Postgres("create index on t (owner)"), "create index on t (owner)");
}

TEST(Shape, SeveralStatementsAreThoseThatDoTheWork) {
  const Statement found = ShapeOf(
      "BEGIN; set role alice; update a set b = 1; update a set b = 2; delete from c; COMMIT",
      Dialect::kPostgres);
  EXPECT_EQ(found, (Statement{"update", "update a set b = ?; delete from c"}));
  EXPECT_EQ(Postgres("COMMIT;"), "commit");
  EXPECT_EQ(Postgres(" /* ping */ ;"), "");
}

TEST(Shape, ATextThatRecursHasTheShapeOfItsFirstReading) {
  Pool pool;
  for (int table = 0; table < 20'000; ++table) {  // More than the pool remembers.
    const std::string sql = "select \"a\" from t" + std::to_string(table % 999) + " where b in (" +
                            std::to_string(table);
    for (int repeat = 0; repeat < 12; ++repeat) {
      const Dialect dialect = repeat % 2 != 0 ? Dialect::kMysql : Dialect::kPostgres;
      const bool whole = repeat % 4 < 2;
      ASSERT_EQ(pool.ShapeOf(sql, dialect, whole), ShapeOf(sql, dialect, whole));
    }
  }
}

TEST(Shape, ALongStatementIsTheSameWhereverItIsCut) {
  const std::string start = "insert into t (a, b) values (";
  const std::string sql = start + R"(1, 'x'), (2, 'it\'s secret'), (3, lower('z')), (4, 'y'))";
  for (size_t size = start.size(); size < sql.size(); ++size)
    EXPECT_EQ(Cut(sql.substr(0, size)), "insert into t (a, b) values ...") << size;
}

TEST(Shape, AListOfCastsOrCallsIsTheSameAtAnyLength) {
  for (const std::string item : {"'a'::uuid", "cast('a' as uuid)", "unhex('a')", "_binary 'a'",
                                 "date '2020-01-02'", "('a'::uuid, 2)", "'{a}'::text[]"}) {
    std::string items = item;
    const auto shapes = [&] {
      return Postgres(fmt::format("select 1 where a in ({0}) or b = any(array[{0}])", items));
    };
    const std::string of_one = shapes();
    for (int count = 0; count < 5; ++count) {
      items += count % 2 == 0 ? ", " + item : "," + item;
      EXPECT_EQ(shapes(), of_one);
    }
  }
  EXPECT_EQ(Postgres("insert into t values (1, now()), (2, default), (3, now()), (4, default)"),
            "insert into t values (?, now()), (?, default)");
  EXPECT_EQ(Postgres("select f(a, a), b[1] from t where c in (d, dd, e.d)"),
            "select f(a, a), b[?] from t where c in (d, dd, e.d)");
}

TEST(Shape, AStatementWithLimitsIsThatStatement) {
  EXPECT_EQ(Mysql("SET STATEMENT max_statement_time=5, sql_mode='' FOR select a from t for update"),
            "select a from t for update");
  EXPECT_EQ(Mysql("set password for alice = 'a'"), "set");
}

TEST(Shape, AnApostropheInAValueChangesNoShapeWithTheUsualSetting) {
  EXPECT_EQ(Mysql(R"(update t set a='O\'Brien', b='x' where c='D\'Arcy' and d=1)"),
            "update t set a=?, b=? where c=? and d=?");
  EXPECT_EQ(Mysql(R"(update t set a='James\' hearing' WHERE d=1)"), "update t set a=? where d=?");
  EXPECT_EQ(Postgres(R"(update t set a='C:\', b='x' where d=1)"),
            "update t set a=?, b=? where d=?");
}

// Writes statements as a driver does for a session's setting.
class Driver {
 public:
  Driver(Dialect dialect, Escapes escapes)
      : mysql_(dialect == Dialect::kMysql), escapes_(escapes) {}

  std::string Statement() {
    std::string sql = "select a";
    for (size_t count = 1 + random_() % 3; count > 0; --count) {
      sql += ", " + Hidden();
      sql += Pick({"", "", "b", " b", "as b", " or b", "or b"});
      if (mysql_) sql += Pick({"", "", "", "", ", \\N", ", $b$", ", 1--b", ", $b"});
      if (escapes_ == Escapes::kInSingleQuotes && mysql_) sql += Pick({"", R"(, "b\")"});
    }
    return sql;
  }

 private:
  std::string Pick(std::initializer_list<const char*> all) {
    return all.begin()[random_() % all.size()];
  }

  std::string Value() {
    std::string value;
    for (size_t count = random_() % 6; count > 0; --count) {
      value += Pick({" secret ", "secret", " or secret", ", secret", "'", "'", "\"", "`", "\\", " ",
                     ";", "$b$", "/*", "*/", "-- ", "#", "\n"});
    }
    return value;
  }

  std::string Quoted(const std::string& quote, bool escapes) {
    const std::string escaped = (escapes && random_() % 4 != 0 ? "\\" : quote) + quote;
    return quote +
           absl::StrReplaceAll(Value(), {{quote, escaped}, {"\\", escapes ? "\\\\" : "\\"}}) +
           quote;
  }

  std::string Hidden() {
    const size_t way = random_() % 6;
    if (way == 0) return "1 -- " + absl::StrReplaceAll(Value(), {{"\n", ""}}) + "\n";
    if (way == 1 && !mysql_) return "E" + Quoted("'", true) + "\n" + Quoted("'", true);
    if (way == 1 && escapes_ != Escapes::kInSingleQuotes)
      return Quoted("\"", escapes_ == Escapes::kEverywhere);
    return Quoted("'", escapes_ != Escapes::kNowhere);
  }

  std::mt19937 random_{1};
  bool mysql_;
  Escapes escapes_;
};

TEST(Shape, HasNoValueOfAValidStatementWhateverTheSetting) {
  for (const Dialect dialect : {Dialect::kPostgres, Dialect::kMysql}) {
    for (const Escapes escapes :
         {Escapes::kNowhere, Escapes::kInSingleQuotes, Escapes::kEverywhere}) {
      Driver driver(dialect, escapes);
      for (int count = 0; count < 20'000; ++count) {
        const std::string sql = driver.Statement();
        ASSERT_EQ(ShapeOf(sql, dialect).shape.find("sec"), sql.npos) << sql;
        ASSERT_EQ(ShapeOf(sql.substr(0, count % 50), dialect, false).shape.find("sec"), sql.npos)
            << sql;
      }
    }
  }
}

TEST(Shape, HasNoValueOfAStatementWithAStrayQuoteUnderTheUsualSetting) {
  for (const Dialect dialect : {Dialect::kPostgres, Dialect::kMysql}) {
    Driver driver(dialect, dialect == Dialect::kMysql ? Escapes::kEverywhere : Escapes::kNowhere);
    for (int count = 0; count < 20'000; ++count) {
      const std::string sql = driver.Statement() + ", '";
      ASSERT_EQ(ShapeOf(sql, dialect).shape.find("sec"), sql.npos) << sql;
    }
  }
}

TEST(Shape, HasNoValueThatIsWrittenAsAName) {
  KnownBug("only the schema tells a value from a name", [] {
    for (const char* sql : {"select a from t where b = secret", "select sum(a) as secret from t"})
      EXPECT_EQ(Postgres(sql).find("secret"), std::string::npos) << sql;
  });
}

}  // namespace
}  // namespace stitch::statements
