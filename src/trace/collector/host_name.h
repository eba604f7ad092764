#pragma once

#include <string>

namespace stitch {

// `given`, or if that is empty, the machine's name. Throws UsageError if it is too long.
std::string HostName(const std::string& given);

}  // namespace stitch
