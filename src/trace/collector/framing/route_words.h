#pragma once

#include <string_view>

namespace stitch::framing {

// Whether it has only words that sites commonly use for their routes.
bool HasOnlyRouteWords(std::string_view path);

// As "users" does, so that the next part of a path is likely to be somebody's name.
bool StandsForPeople(std::string_view word);

}  // namespace stitch::framing
