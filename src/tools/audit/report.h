// The deep audit's output, as text or as a line of JSON.
#pragma once

#include <string>

#include "tools/audit/deep_audit.h"

namespace stitch {

std::string Describe(const OwnedEvents& events, bool as_json);
std::string Describe(const DeepAudit& audit, WindowRange range, bool as_json);

}  // namespace stitch
