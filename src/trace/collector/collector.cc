#include "trace/collector/collector.h"

#include <algorithm>
#include <fstream>

#include <random>
#include <thread>

#include "base/core/log.h"
#include "base/heap/heap.h"
#include "trace/collector/agents.h"
#include "trace/collector/claims.h"
#include "trace/collector/dead_servers.h"
#include "trace/collector/deputy/deputy.h"
#include "trace/collector/give_way.h"
#include "trace/collector/host_name.h"
#include "trace/collector/self_check.h"
#include "trace/event/cadence.h"

namespace stitch {
namespace {

constexpr Nanos kEpochTime = kSecond;
constexpr Nanos kShortestEpoch = 100 * kMillisecond;
// A gap that bpf/stand_ins.h cannot date is as long as a sleep.
constexpr Nanos kLongestSleep = 250 * kMillisecond;
// An epoch ends early with this many, which bounds the catalog however fast objects come and go.
constexpr size_t kEpochDefinitions = 1 << 14;
constexpr uint32_t kEpochsToEnrol = 5;
constexpr uint64_t kMaxIds = 4'000'000'000;

// The least time between two looks. No CPU makes events fast enough to fill its ring in that.
Nanos PollTime(uint64_t ring_bytes) {
  constexpr Nanos kShortestEvent = 160;
  return std::clamp<Nanos>(ring_bytes / sizeof(event_record) * kShortestEvent, 2 * kMillisecond,
                           20 * kMillisecond);
}

uint64_t BootSalt() {
  std::string boot;
  std::ifstream("/proc/sys/kernel/random/boot_id") >> boot;
  if (boot.empty()) throw Error("cannot read /proc/sys/kernel/random/boot_id");
  return HashBytes(boot);
}

TierRules TiersOf(const CollectorOptions& options) {
  std::vector<std::string> rules = RulesForAgents(options.agents);
  rules.insert(rules.end(), options.tier_rules.begin(), options.tier_rules.end());
  return {rules, options.tier, !options.tier_by_program && !options.kernel_only};
}

Scope ChooseScope(const CollectorOptions& options, int pid) {
  if (pid != 0) return ProcessScope(pid);
  return options.cgroup.empty() ? NamespaceScope() : CgroupScope(options.cgroup);
}

// After the command's fork, and before the labeler's thread.
std::shared_ptr<Probe> LoadProbe(const CollectorOptions& options, Catalog& catalog, int pid) {
  deputy::Appoint(options.command.empty() ? 0 : pid);
  return std::make_shared<Probe>(options, MakeExtensions(options, catalog));
}

// The wall clock is read once, so that a later step of it changes nothing.
BatchHeader FirstHeader(const std::string& host) {
  std::random_device random;
  const Nanos now = SteadyClock();
  return {.stream = std::uniform_int_distribution<StreamId>(1)(random),
          .begin = now,
          .clock_offset = WallClock() - now,
          .host = host};
}

std::string Shortfalls(const Harvest& harvest) {
  std::string text;
  if (harvest.unseen != 0)
    text += fmt::format("; the kernel did not report {} switches or wakes", harvest.unseen);
  if (harvest.uncopied != 0)
    text += fmt::format("; {} transfers were not framed (see --ring-size)", harvest.uncopied);
  return text;
}

}  // namespace

Collector::Collector(const CollectorOptions& options)
    : has_command_(!options.command.empty()),
      poll_time_(PollTime(options.ring_bytes)),
      host_(HostName(options.host)),
      cgroup_(options.cgroup),
      catalog_(std::make_shared<Catalog>(
          TiersOf(options), BootSalt(), Firewalls(options.firewalled),
          Gate(options.kernel_only, options.name_routes, options.name_clients))),
      watch_(options.command, options.pid),
      scope_(ChooseScope(options, watch_.pid())),
      probe_(LoadProbe(options, *catalog_, watch_.pid())) {
  RunSelfTest(*probe_);
  ReturnFreeMemory();   // Loading took several copies of the kernel's types.
  GiveWay(poll_time_);  // After the command's fork, and before the sender's threads.
}

Collector::~Collector() {
  if (!ids_used_up_) deputy::Dismiss();
  if (abandoned_) LeaveFilesToAnHeir();
}

// These three have threads that read traced programs' files.
void Collector::Dismantle() {
  constexpr Nanos kPatience = 20 * kSecond;  // Many probes take long to remove.
  deputy::StopWaiting();
  auto finish = [probe = std::move(probe_), labeler = std::move(labeler_),
                 catalog = std::move(catalog_)]() mutable {
    probe.reset();
    labeler.reset();
    catalog.reset();
  };
  if (FinishUnlessFilesHang(std::move(finish), kPatience)) return;
  abandoned_ = true;
  Log("not waiting any longer for traced programs' files to close; a file server may be down");
}

void Collector::DefineAgain() { catalog_->TellAgain(); }

int Collector::Run(const BatchSink& sink) {
  try {
    return Trace(sink);
  } catch (const std::exception& error) {
    Dismantle();
    if (has_command_ && !exit_code_) {
      Log("tracing has stopped, and the command runs on: {}", error.what());
      while (!watch_.Wait(kSecond)) {
      }
    }
    throw;
  }
}

int Collector::Trace(const BatchSink& sink) {
  BatchHeader first = FirstHeader(host_);
  if (!clock_offset_) clock_offset_ = [offset = first.clock_offset] { return offset; };
  begin_(first);
  first.begin = SteadyClock();
  Batcher batcher(first, *catalog_, sink);
  watch_.AskBeforePassing([this](int signal) {
    return probe_ ? std::optional(probe_->SignalsOwed(signal)) : std::nullopt;
  });
  try {
    probe_->Trace(scope_);
    Log("tracing as host {}", host_);
    tracing_();
    // A command may have its own word to say.
    if (!has_command_) deputy::AskChief({deputy::Order::kSayReady});
    watch_.StartCommand();
  } catch (const Error&) {
    batcher.Close();  // The cluster may already wait for it.
    throw;
  }
  while (!(exit_code_ = AwaitStep(batcher))) {
    try {
      Step(batcher);
    } catch (const TracedByAnother&) {
      batcher.Close();
      throw;
    } catch (const deputy::ChiefKilled&) {
      batcher.Close();
      throw;
    }
    if (probe_->ids_used() > kMaxIds) {
      batcher.Close();
      ids_used_up_ = !has_command_;
      throw IdsUsedUp("the stream has used up its ids and was closed");
    }
  }
  // A process's last event comes just after its parent hears of its end.
  constexpr Nanos kLinger = 10 * kMillisecond;
  const Nanos end = SteadyClock() + kLinger;
  while (harvest_.progress < end) {
    std::this_thread::sleep_for(std::chrono::nanoseconds(kLinger / 2));
    Step(batcher);
  }
  batcher.Close();
  Log("{}: {} events, {} lost{}", host_, batcher.delivered(), batcher.lost(), Shortfalls(harvest_));
  Dismantle();
  return *exit_code_;
}

// A step costs as much as a thousand events, since it finds the caches cold. So there are two
// for each window, unless the kernel side has news or there are more events than the caches hold.
std::optional<int> Collector::AwaitStep(const Batcher& batcher) {
  constexpr Nanos kCachedEvents = 1 << 14;
  const Nanos now = SteadyClock();
  const Nanos due = WindowDueAfter(batcher.header().begin, clock_offset_()) + kMillisecond - now;
  const Nanos least = std::clamp(due, poll_time_ / 4, harvest_.hurry ? poll_time_ / 4 : poll_time_);
  const Nanos most =
      std::min({due, kLongestSleep, period_ * kCachedEvents / (std::ssize(harvest_.events) + 1)});
  const std::optional<int> bell =
      most > least && !harvest_.wary && !harvest_.hurry ? probe_->ArmBell() : std::nullopt;
  if (!bell) return watch_.Wait(least);
  const std::optional<int> code = watch_.Wait(most, *bell);
  const Nanos rest = now + least - SteadyClock();
  return code || rest < kMillisecond ? code : watch_.Wait(rest);
}

void Collector::Step(Batcher& batcher) {
  const Nanos previous = harvest_.progress;
  probe_->Poll(harvest_);
  period_ = std::min(harvest_.progress - previous, kLongestSleep);
  // The spool's secret may be that of a cluster which has since been replaced.
  if (harvest_.secret.empty() || catalog_->epoch() < kEpochsToEnrol)
    harvest_.secret = secret_source_();
  catalog_->UseSecret(harvest_.secret);
  for (const cgroups_record& record : harvest_.cgroups) catalog_->Define(record);
  for (const thread_record& record : harvest_.threads) catalog_->Define(record);
  for (const object_record& record : harvest_.objects) catalog_->Define(record);
  for (const site_record& site : harvest_.sites) {
    if (catalog_->NoteWait(site.id, site.caller)) labeler_->Ask(site);
  }
  for (auto& [futex, caller, text] : labeler_->TakeAnswers())
    catalog_->DescribeCaller(futex, caller, std::move(text));
  probe_->StepExtensions(harvest_);
  batcher.CountLoss(harvest_.lost);
  batcher.SetMissedSwitches(harvest_.unseen);
  batcher.SetBlind(probe_->blind());
  if (harvest_.hole_end != 0) {
    const auto reason = std::ranges::max_element(harvest_.lost) - harvest_.lost.begin();
    batcher.OpenHole(harvest_.hole_begin, harvest_.hole_end, static_cast<Loss>(reason));
  }
  batcher.Add(harvest_.events, harvest_.progress);
  batcher.CutIfDue(clock_offset_());
  const Nanos age = harvest_.progress - epoch_began_;
  if (FollowCgroup() || harvest_.HasPassed(epoch_began_ + kEpochTime) ||
      (age >= kShortestEpoch &&
       (catalog_->fresh() >= kEpochDefinitions || catalog_->TakeNewsOfNames()))) {
    deputy::CheckChief();
    probe_->NextEpoch();
    catalog_->NextEpoch();
    harvest_.secret = secret_source_();
    epoch_began_ = SteadyClock();
  }
  ReportLoss(batcher);
}

// Returns whether the scope has changed.
bool Collector::FollowCgroup() {
  const uint64_t successor = cgroup_.empty() ? 0 : SuccessorCgroup(scope_, cgroup_);
  if (successor == 0) return false;
  probe_->TraceCgroup(std::exchange(scope_.cgroup, successor), successor);
  return true;
}

void Collector::ReportLoss(const Batcher& batcher) {
  const BatchHeader& header = batcher.header();
  constexpr Nanos kShortfallPeriod = 600 * kSecond;
  if (header.progress >= next_shortfall_report_) {
    const uint64_t shortfalls = harvest_.unseen + harvest_.uncopied;
    if (std::exchange(shortfalls_reported_, shortfalls) != shortfalls &&
        next_shortfall_report_ != 0)
      Log("{} events so far{}", batcher.delivered(), Shortfalls(harvest_));
    next_shortfall_report_ = header.progress + kShortfallPeriod;
  }
  const uint64_t lost = batcher.lost();
  if (lost == loss_reported_ || header.progress < next_loss_report_) return;
  Log("{} events lost so far, {} of them to a full ring (see --ring-size)", lost,
      header.lost[static_cast<size_t>(Loss::kRingFull)]);
  loss_reported_ = lost;
  next_loss_report_ = header.progress + 60 * kSecond;
}

}  // namespace stitch
