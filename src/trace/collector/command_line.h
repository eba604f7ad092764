#pragma once

#include <span>
#include <string>
#include <string_view>

namespace stitch {

// The argument that an interpreter runs as its script. Empty if `program` is no interpreter's file
// name, or it runs a module or a text. Any other argument is settings or input, whatever its
// ending. `arguments` lack the command's own name.
std::string ScriptAmong(std::span<const std::string> arguments, std::string_view program);

}  // namespace stitch
