#include "trace/collector/statements/shape.h"

#include <gtest/gtest.h>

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

}  // namespace
}  // namespace stitch::statements
