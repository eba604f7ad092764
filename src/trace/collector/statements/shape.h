#pragma once

#include "trace/collector/statements/sql_lexer.h"
#include "trace/collector/statements/statement.h"

namespace stitch::statements {

// The shape is in lower case, with "?" for each literal and one "?" or row for a list of them. Of a
// text that is not `whole`, it ends in "..." before the last list that is begun.
Statement ShapeOf(std::string_view sql, Dialect dialect, bool whole = true);

// Appends a name. Of one with many digits, which was made at run time, each part that has a digit
// becomes "?".
void AppendName(std::string_view name, std::string& shape);

}  // namespace stitch::statements
