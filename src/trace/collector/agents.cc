#include "trace/collector/agents.h"

#include <absl/container/flat_hash_set.h>
#include <absl/strings/strip.h>

#include <algorithm>
#include <fstream>

#include "trace/collector/deputy/files.h"
#include "trace/collector/proc.h"
#include "trace/event/agent.h"

namespace stitch {
namespace {

// In case ends and closes are lost. Those that are forgotten are found again at their next use.
constexpr size_t kMostIds = 1 << 16;

class Agents : public Extension {
 public:
  explicit Agents(const Catalog& catalog) : catalog_(catalog) {}

  void Step(Harvest& harvest) override {
    for (auto* ids : {&threads_, &sockets_}) {
      if (ids->size() > kMostIds) ids->clear();
    }
    for (const thread_record& record : harvest.threads) {
      const ThreadInfo* thread = catalog_.FindThread(record.id);
      if (thread != nullptr && thread->tier == kAgentTier) {
        threads_.insert(record.id);
      } else {
        threads_.erase(record.id);
      }
    }
    size_t kept = 0;
    for (Event event : harvest.events) {
      if (Pass(event)) harvest.events[kept++] = event;
    }
    harvest.events = harvest.events.first(kept);
  }

 private:
  bool Pass(Event& event) {
    if (event.type == Type::kEnd) threads_.erase(event.thread);
    if (event.object == 0) return true;
    if (!sockets_.contains(event.object)) {
      if (!threads_.contains(event.thread)) return true;
      const ObjectInfo* socket = catalog_.FindObject(event.object);
      if (socket == nullptr || !socket->accepted) return true;
      sockets_.insert(event.object);
    }
    if (event.type == Type::kExit && event.op == Op::kClose) sockets_.erase(event.object);
    event.object = event.position = 0;
    return event.type == Type::kEnter || event.type == Type::kExit;
  }

  const Catalog& catalog_;
  absl::flat_hash_set<Id> threads_;
  absl::flat_hash_set<Id> sockets_;
};

}  // namespace

std::vector<std::string> RulesForAgents(const std::vector<std::string>& globs) {
  std::vector<std::string> rules;
  for (const std::string& glob : globs) {
    rules.push_back(fmt::format("{}=program:{}", kAgentTier, glob));
    rules.push_back(fmt::format("{}=unit:{}.service", kAgentTier, glob));
  }
  return rules;
}

bool IsAgent(uint32_t pid, const std::vector<std::string>& globs) {
  if (globs.empty()) return false;
  const std::filesystem::path folder = ProcFolder(pid);
  const std::string program = ReadTracedLink(folder / "exe").filename();
  ProcessFacts facts{.program = std::string(absl::StripSuffix(program, " (deleted)"))};
  std::ifstream cgroups(folder / "cgroup");
  for (std::string line; std::getline(cgroups, line);)
    facts.unit.aliases.push_back(std::filesystem::path(line).filename());
  return TierRules(RulesForAgents(globs), "").TierOf(facts) == kAgentTier;
}

std::unique_ptr<Extension> HideWhatAgentsServe(const Catalog& catalog) {
  return std::make_unique<Agents>(catalog);
}

}  // namespace stitch
