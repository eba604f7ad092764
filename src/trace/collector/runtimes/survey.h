#pragma once

#include <map>
#include <string>

namespace stitch {

// For `doctor`. The Go programs and copies of OpenSSL that run on this host, each with why it would
// not be read, or with nothing if it would. It places no probe.
class Prober;
std::map<std::string, std::string> SurveyProbedCode(Prober& prober);

}  // namespace stitch
