// Which tier a process belongs to.
#pragma once

#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

#include "trace/collector/unit_names.h"

namespace stitch {

// What rules can ask about a process.
struct ProcessFacts {
  std::string program;               // The file name of its executable.
  std::vector<std::string> cgroups;  // Its path in each hierarchy.
  std::vector<uint16_t> ports;       // On which it has served a connection.
  std::string command;  // The name that it was run by, if that is a link to the program.
  Unit unit;
};

class TierRules {
 public:
  // A rule is TIER=KIND:GLOB for a unit, cgroup or program, or TIER=port:NUMBER. Throws UsageError.
  TierRules(const std::vector<std::string>& rules, std::string fallback, bool by_workload = true);

  // The first that there is of: a rule that matches, the fallback, the workload and the program.
  std::string TierOf(const ProcessFacts& process) const;

  bool UsesPort(uint16_t port) const;

 private:
  enum class By : uint8_t { kUnit, kCgroup, kProgram, kPort };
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
  bool by_workload_;
};

// The paths in the names of a cgroups_record. One that was cut off is left out.
std::vector<std::string> CgroupPaths(std::string_view names);

}  // namespace stitch
