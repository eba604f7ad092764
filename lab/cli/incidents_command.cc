#include <fmt/format.h>

#include <boost/asio/post.hpp>
#include <boost/asio/thread_pool.hpp>
#include <ranges>
#include <set>
#include <thread>

#include "base/program/program.h"
#include "lab/incidents/hearing.h"

namespace stitch::stories {
namespace {

constexpr size_t kSeedsShown = 6;

struct Flags {
  uint64_t seed = 1;
  size_t count = 1;
  bool each = false;
  int threads = static_cast<int>(std::thread::hardware_concurrency());
};

void PrintRule(Rule rule, const std::vector<Hearing>& hearings, uint64_t first_seed) {
  std::map<std::string, std::vector<uint64_t>> ways;
  std::set<uint64_t> seeds;
  for (size_t index = 0; index < hearings.size(); ++index) {
    for (const auto& [broken, way] : hearings[index].breaches | std::views::keys) {
      if (broken != rule) continue;
      ways[way].push_back(first_seed + index);
      seeds.insert(first_seed + index);
    }
  }
  fmt::print("Rule {}. {}: broken by {} seeds\n", rule + 1, kRuleNames[rule], seeds.size());
  for (const auto& [way, some] : ways) {
    fmt::print("{:7}  {} (seeds {})\n", some.size(), way,
               fmt::join(some | std::views::take(kSeedsShown), " "));
  }
}

int Run(const Flags& flags) {
  std::vector<Hearing> hearings(flags.count);
  boost::asio::thread_pool pool(flags.threads);
  for (size_t index = 0; index < flags.count; ++index)
    post(pool, [&, index] { hearings[index] = Hear(flags.seed + index); });
  pool.join();
  size_t failed = 0;
  size_t incidents = 0;
  size_t verdicts = 0;
  for (const Hearing& hearing : hearings) {
    if (flags.count == 1 || (flags.each && !hearing.breaches.empty()))
      fmt::print("{}\n", hearing.log);
    failed += hearing.breaches.empty() ? 0 : 1;
    incidents += hearing.plain_incidents;
    verdicts += hearing.verdicts;
  }
  for (size_t rule = 0; rule < kRuleNames.size(); ++rule)
    PrintRule(static_cast<Rule>(rule), hearings, flags.seed);
  fmt::print("{} of {} seeds broke a rule. They had {} plain incidents and {} verdicts\n", failed,
             flags.count, incidents, verdicts);
  return failed == 0 ? 0 : 1;
}

Command::Run Declare(CLI::App& command) {
  const auto flags = std::make_shared<Flags>();
  command.add_option("--seed", flags->seed, "The first seed");
  command.add_option("--count", flags->count, "How many seeds; with one, its story is printed")
      ->check(CLI::Range(1, 1'000'000));
  command.add_flag("--each", flags->each, "Print the story of each seed that breaks a rule");
  command.add_option("--threads", flags->threads, "Seeds at once")->check(CLI::Range(1, 1024));
  return [flags] { return Run(*flags); };
}

const Command kIncidents(31, "incidents",
                         "Check `why` and `incidents` on made-up incidents with a known truth",
                         Declare);

}  // namespace
}  // namespace stitch::stories
