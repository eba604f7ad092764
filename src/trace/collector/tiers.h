// Which tier a process belongs to.
#pragma once

#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

namespace stitch {

// What rules can ask about a process.
struct ProcessFacts {
  std::string program;               // The file name of its executable.
  std::vector<std::string> cgroups;  // Its path in each hierarchy.
  std::vector<uint16_t> ports;       // On which it has served a connection.
  std::string command;  // The name that it was run by, if that is a link to the program.
};

class TierRules {
 public:
  // A rule is TIER=cgroup:GLOB, TIER=program:GLOB or TIER=port:NUMBER. Throws UsageError.
  TierRules(const std::vector<std::string>& rules, std::string fallback);

  // By the first rule that matches; or else the fallback; or, if that is empty, the program.
  std::string TierOf(const ProcessFacts& process) const;

  bool UsesPort(uint16_t port) const;

 private:
  enum class By : uint8_t { kCgroup, kProgram, kPort };
  struct Rule {
    std::string tier;
    By by = By::kProgram;
    std::string pattern;
    uint16_t port = 0;
  };

  static Rule Parse(const std::string& text);
  static bool Matches(const Rule& rule, const ProcessFacts& process);

  std::vector<Rule> rules_;
  std::string fallback_;
};

// The paths in the names of a cgroups_record. One that was cut off is left out.
std::vector<std::string> CgroupPaths(std::string_view names);

}  // namespace stitch
