#pragma once

#include <string_view>

namespace stitch {

// The tier of the processes that `--agent` names. They count as servers, though nothing that they
// serve is reported.
inline constexpr std::string_view kAgentTier = "(agent)";

}  // namespace stitch
