// The commands of stores that speak no SQL. Only those that we know are named, since any bytes can
// stand in a command's place.
#pragma once

#include "trace/collector/statements/statement.h"

namespace stitch::statements {

// Such as "HGETALL", with no key.
Statement RedisCommand(std::string_view name);

// Such as "find orders". As a table is, the collection is only in the shape.
Statement MongoCommand(std::string_view name, std::string_view collection);

}  // namespace stitch::statements
