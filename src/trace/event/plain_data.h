// What is a user's data in any name, whoever chose that. A collector's gate takes it out of all
// that it sends. Older collectors had no gate, so it is also taken out of all that is shown.
#pragma once

#include <string>
#include <string_view>

namespace stitch {

// With `*` for each e-mail address, and for each number in a name that is as long as a card's and
// is no time. `text` may be one name, prose or JSON: numbers and ids that stand alone are kept.
std::string WithoutPlainData(std::string text);

// The same for one name, of which such a number may be all.
std::string NameWithoutPlainData(std::string name);

// With `*` for each number of `least` digits or more. It may be written in groups.
std::string WithoutNumbers(std::string_view name, size_t least);

}  // namespace stitch
