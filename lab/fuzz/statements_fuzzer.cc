// A secret that is rightly quoted, for the dialect and the session's setting, is in no shape,
// whatever stands beside it in the quotes and wherever the statement is cut. Any text is safe.
#include <absl/strings/str_replace.h>

#include "base/core/error.h"
#include "lab/fuzz/arbitrary.h"
#include "trace/collector/statements/shape.h"

namespace stitch::fuzz {
namespace {

using statements::Dialect;

std::string Value(FuzzedDataProvider& input) {
  std::string value;
  for (int count = input.ConsumeIntegralInRange(0, 8); count > 0; --count) {
    value += input.PickValueInArray({" secret ", "secret", "'",  "\"",   "`",  "\\",      " ",
                                     ",",        ";",      "$$", "$",    "/*", "*/",      "--",
                                     "#",        "\n",     "\r", "\xbf", "(",  " select "});
  }
  return value;
}

std::string Quoted(const std::string& value, const std::string& quote, bool escapes, bool doubles) {
  return quote +
         absl::StrReplaceAll(value, {{quote, (escapes && !doubles ? "\\" : quote) + quote},
                                     {"\\", escapes ? "\\\\" : "\\"}}) +
         quote;
}

std::string Hidden(FuzzedDataProvider& input, bool mysql, bool escapes) {
  const std::string value = Value(input);
  const bool doubles = input.ConsumeBool();
  switch (input.ConsumeIntegralInRange(0, 4)) {
    case 0:
      return Quoted(value, "'", escapes, doubles);
    case 1:
      return mysql ? Quoted(value, "\"", escapes, doubles)
                   : "E" + Quoted(value, "'", true, doubles);
    case 2:
      return mysql ? "1 #" + absl::StrReplaceAll(value, {{"\n", " "}}) + "\n"
                   : "$q$" + value + " $q$";
    case 3:
      return "1 -- " + absl::StrReplaceAll(value, {{"\n", " "}, {"\r", " "}}) + "\n";
    default:
      return "1 /* " + absl::StrReplaceAll(value, {{"*", " "}}) + " */";
  }
}

}  // namespace

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  FuzzedDataProvider input(data, size);
  const bool mysql = input.ConsumeBool(), escapes = input.ConsumeBool();
  const Dialect dialect = mysql ? Dialect::kMysql : Dialect::kPostgres;
  statements::ShapeOf("select " + std::string(data, data + size), dialect, escapes);
  const size_t cut = input.ConsumeIntegral<uint8_t>();
  std::string sql = "select a";
  for (int count = input.ConsumeIntegralInRange(1, 4); count > 0; --count)
    sql += ", " + Hidden(input, mysql, escapes);
  for (const bool whole : {true, false}) {
    const std::string text = sql.substr(0, whole ? sql.npos : cut);
    STITCH_CHECK(statements::ShapeOf(text, dialect, whole).shape.find("sec") == sql.npos);
  }
  return 0;
}

}  // namespace stitch::fuzz
