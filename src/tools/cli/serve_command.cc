#include <sys/syscall.h>
#include <sys/timex.h>

#include <atomic>
#include <csignal>
#include <future>
#include <optional>
#include <thread>

#include "base/core/descriptor.h"
#include "base/core/error.h"
#include "base/core/failure.h"
#include "base/core/log.h"
#include "base/heap/cap.h"
#include "base/heap/heap.h"
#include "base/program/crash_restart.h"
#include "base/program/flags.h"
#include "base/program/process.h"
#include "base/program/program.h"
#include "base/system/system.h"
#include "cluster/node/stitcher.h"
#include "cluster/results/cluster_results.h"
#include "cluster/results/query/incident_log.h"
#include "query/answers/local_answerer.h"
#include "query/answers/remote.h"
#include "query/export/places.h"
#include "tools/admin/command_log.h"
#include "tools/cli/answer_process.h"
#include "tools/cli/http_flags.h"
#include "tools/launch/drained_folder.h"
#include "tools/launch/host_certificates.h"
#include "tools/launch/own_ip.h"
#include "tools/launch/ports.h"
#include "trace/collector/host_name.h"
#include "trace/collector/secret.h"
#include "trace/protocol/methods.h"
#include "trace/protocol/rpc.h"
#include "trace/ship/presence.h"

namespace stitch {
namespace {

constexpr uint64_t kLeastMemory = 64 << 20;
constexpr uint64_t kLeastDisk = 8 << 20;
// Budgets are multiplied, and compared with signed numbers.
constexpr uint64_t kMostBudget = uint64_t{1024} << 40;
// A compute thread keeps buffers of up to some tens of megabytes, which no budget counts.
constexpr uint64_t kMemoryPerThread = 128 << 20;
// With the least, threads trade blocks so often that it costs about 1% of the CPU.
constexpr size_t kLeastThreadCacheBytes = 8 << 20;
constexpr size_t kMostThreadCacheBytes = 32 << 20;
constexpr size_t kLongestZone = 63;  // As for a label in Kubernetes.
constexpr std::chrono::seconds kIncidentsEvery(5);
constexpr std::chrono::seconds kThinningEvery(2);
// A failed attempt may leave a block behind for a while.
constexpr std::chrono::seconds kLongestThinningRest(600);
constexpr Nanos kStuckAfter = 10 * kSecond;
constexpr Nanos kStartPatience = 5 * kSecond;

struct Flags {
  std::string front;
  std::filesystem::path data;
  std::string listen = fmt::format("127.0.0.1:{}", kDefaultPort);
  std::string advertise;
  HttpOptions http;
  std::vector<std::string> etcd;
  Security security;
  NodeOptions node;
  bool rejoin = false;
};

std::unique_ptr<MetaStore> OpenMetaStore(SystemLoop& loop, const Flags& flags) {
  if (flags.etcd.empty()) {
    Log("running alone, without --etcd: there is one copy of everything");
    return OpenLocalMetaStore(loop, flags.data / "alone");
  }
  Security security = flags.security;
  if (!security.certs.empty()) security.certs /= kEtcdRole;
  return OpenEtcd(loop, {flags.etcd, security});
}

// The kernel lets the error grow to 16 s while nothing sets its clock. STA_UNSYNC would not do: a
// daemon may leave that on to keep the kernel from writing to the hardware clock.
bool ClockIsSet() {
  constexpr long kUnsetMicroseconds = 16'000'000;
  timex state{};
  return syscall(SYS_adjtimex, &state) >= 0 && state.maxerror < kUnsetMicroseconds;
}

template <typename Reply>
std::optional<Reply> CallSelf(Loop& loop, Network& network, const std::string& self,
                              std::string_view method, const Message& request = {}) {
  const auto reply = std::make_shared<std::promise<std::optional<Message>>>();
  loop.Post([&, reply] {
    network.Call(self, Network::Lane::kControl, method, request, kStartPatience,
                 [reply](std::optional<Message> message) { reply->set_value(std::move(message)); });
  });
  return Unpack<Reply>(reply->get_future().get());
}

Retirement Retire(Loop& loop, Network& network, const std::string& self,
                  const std::vector<std::string>& hosts) {
  pb::RetireRequest request;
  request.mutable_hosts()->Assign(hosts.begin(), hosts.end());
  const auto reply = CallSelf<pb::AdminReply>(loop, network, self, kRetireMethod, Pack(request));
  if (!reply || reply->status() == pb::AdminReply::RETRY)
    throw Error("this stitcher is starting, or cannot reach etcd: try again");
  return {{reply->hosts().begin(), reply->hosts().end()}, reply->error()};
}

// A stitcher that has just started knows less than it did before, so its answer waits.
pb::ClusterStatus StatusOnceReady(Loop& loop, Network& network, const std::string& self) {
  for (const Nanos deadline = SteadyClock() + kStartPatience; SteadyClock() < deadline;) {
    const auto status = CallSelf<pb::ClusterStatus>(loop, network, self, kStatusMethod);
    if (status && !status->nodes().empty()) return *status;
    std::this_thread::sleep_for(std::chrono::milliseconds(20));
  }
  throw Error("this stitcher is still starting: it reads its disk, or waits for etcd");
}

std::vector<Overdue> OverdueIn(const pb::ClusterStatus& status, uint64_t pool) {
  std::vector<Overdue> found;
  for (const pb::ClusterStatus::Host& host : status.hosts()) {
    if (!host.overdue() || host.pool() != pool) continue;
    const bool succeeded = std::ranges::any_of(status.hosts(), [&](const auto& other) {
      return other.pool() == pool && other.host() == host.host() &&
             (other.id() != host.id() || other.boot() != host.boot()) && other.state() == "open" &&
             other.silent_for() == 0;
    });
    found.push_back({host.host(), host.id(), host.stream(), host.boot(),
                     status.now() - host.progress(), succeeded});
  }
  return found;
}

// An operator must be able to see what is wrong while no other question is answered.
class Dispatcher : public Answerer {
 public:
  Dispatcher(Answerer& accounts, IsolatedAnswerer& others) : accounts_(accounts), others_(others) {}

  Page Ask(const Question& question) override {
    if (question.name == "status" || question.name == "audit") return accounts_.Ask(question);
    return in_background ? others_.AskInBackground(question) : others_.Ask(question);
  }

  static inline thread_local bool in_background = false;

 private:
  Answerer& accounts_;
  IsolatedAnswerer& others_;
};

// Calls `some` until it has no more to do, and again after a rest. Failures double the rest up to
// `longest_rest`. `note` is told of each outcome.
[[noreturn]] void KeepDoing(const std::function<bool()>& some, std::chrono::seconds usual_rest,
                            std::chrono::seconds longest_rest,
                            const std::function<void(std::string error)>& note) {
  Dispatcher::in_background = true;
  for (std::chrono::seconds rest = usual_rest;; std::this_thread::sleep_for(rest)) {
    std::string error = FailureOf([&] {
      while (some()) note("");
    });
    rest = error.empty() ? usual_rest : std::min(2 * rest, longest_rest);
    note(std::move(error));
  }
}

// On the loop, for as long as that turns.
void KeepNotingTime(Loop& loop, std::atomic<Nanos>& turned_at) {
  turned_at = SteadyClock();
  loop.OnNext(kSecond, [&] { KeepNotingTime(loop, turned_at); });
}

void GuardSlicers(NodeOptions& options) {
  options.build = BuildId();
  if (const auto crash = RestartAfterCrashes([] { return OverflowBytes() > 0; }))
    options.crash = {{crash->work, crash->part}, CauseOf(*crash), crash->signal != SIGXCPU};
  options.run_marked = [](SlicerJob job, Nanos cpu_limit, const Task& work) {
    MarkedWork marked(job.stream, job.sequence, cpu_limit);
    work();
    return marked.End();
  };
}

int RunStitcher(Flags flags) {
  flags.node.secret = NewSecret();
  flags.node.signing_key = NewSecret();
  if (flags.node.memory < kLeastMemory || flags.node.disk < kLeastDisk) {
    throw UsageError("a stitcher needs at least --memory {}M and --disk {}M", kLeastMemory >> 20,
                     kLeastDisk >> 20);
  }
  if (std::max(flags.node.memory, flags.node.disk) > kMostBudget)
    throw UsageError("--memory and --disk must be at most {}T", kMostBudget >> 40);
  if (flags.node.linker_bytes == 0 || flags.node.linker_bytes > kMostBudget)
    throw UsageError("--linker-size must be from 1B to {}T", kMostBudget >> 40);
  if (flags.node.silence_limit < kSecond) throw UsageError("--silence-limit must be at least 1s");
  if (flags.node.wait_for_hosts < kSecond) throw UsageError("--wait-for-hosts must be at least 1s");
  CheckAddress(flags.listen, flags.security);
  if (!flags.advertise.empty()) CheckAddress(flags.advertise, flags.security);
  // The node may be ready before the page's server reads this.
  if (const std::filesystem::path& token = flags.http.token_file; !token.empty())
    Must(access(token.c_str(), R_OK), "read " + token.string());
  flags.http.unsent_bytes = flags.node.memory / 16;
  flags.http.insecure = flags.security.insecure;
  flags.security.local_readers = flags.http.local_readers;
  if (flags.http.certs.empty() && !flags.http.insecure && !IsLoopback(flags.http.address)) {
    flags.http.certs = flags.security.certs;
  }
  std::atomic<int> exit_code = 0;
  flags.node.machine = BootId();
  flags.node.clock_is_set = ClockIsSet;
  flags.node.host_authority = std::bind_front(LoadHostAuthority, flags.security.certs);
  flags.node.lone = flags.etcd.empty();
  flags.node.on_misconfigured = [&] { exit_code = 2; };
  std::atomic<bool> drained = false;
  flags.node.on_drained_folder = [&] { drained = flags.rejoin; };
  std::atomic<bool> damaged = false;
  flags.node.on_damage = [&] { damaged = damaged || !WaitForStop(0); };
  // With a wildcard it goes by its machine's name, until that proves to be another's too.
  std::atomic<bool> name_is_shared = false;
  if (const std::string host = SplitAddress(flags.listen).host;
      host == "0.0.0.0" || host == "[::]") {
    flags.node.host_ip =
        OwnIp(flags.advertise.empty() ? flags.etcd : std::vector<std::string>(), host == "0.0.0.0");
  }
  if (!flags.node.host_ip.empty()) {
    flags.node.host_name = HostName("");
    if (flags.advertise.empty())
      flags.node.on_namesake = [&] { name_is_shared = name_is_shared || !WaitForStop(0); };
  }
  flags.node.on_ready = [&] { Log("ready at {}", flags.node.address); };
  flags.node.on_stop = [&](bool failure, const std::string& message) {
    Log("stopping: {}", message);
    if (exit_code == 0) exit_code = failure ? 1 : 0;
    RequestStop();
  };
  flags.node.threads = std::clamp<int>(flags.node.memory / kMemoryPerThread, 1, UsableCores());
  LimitThreadCaches(
      std::clamp<size_t>(flags.node.memory / 64, kLeastThreadCacheBytes, kMostThreadCacheBytes));
  RaiseOpenFileLimit();
  CatchStopSignals();
  GuardSlicers(flags.node);

  if (flags.rejoin) EmptyIfDrained(flags.data);
  const auto disk = OpenDisk(flags.data);
  CapMemory(flags.node.memory, flags.data);
  flags.node.memory_is_tight = MemoryIsTight;
  flags.node.overflow_bytes = OverflowBytes;
  flags.node.limit_overflow = LimitOverflow;
  std::atomic<Nanos> turned_at = 0;
  flags.http.alive = [&] { return SteadyClock() - turned_at < kStuckAfter; };
  const auto loop = StartLoop(flags.node.threads);
  const auto network = OpenNetwork(*loop, flags.security);
  const auto meta = OpenMetaStore(*loop, flags);
  CommandLog logged(*network);
  std::optional<Stitcher> node;
  ClusterNetwork peers(*network, [&] { return node->cluster(); });
  const StopsLoop stops_loop(*loop);
  loop->Await([&] {
    flags.node.address = network->Listen(flags.listen, flags.advertise);
    node.emplace(*loop, *disk, logged, *meta, flags.node);
    KeepNotingTime(*loop, turned_at);
  });

  ClusterResults results(*loop, peers, flags.node.address);
  const auto now = [&] { return loop->Get([&] { return node->Now(); }); };
  LocalAnswerer accounts(
      results, [&] { return StatusOnceReady(*loop, *network, flags.node.address); }, 1, now);
  accounts.SetFront(flags.front);  // Which checks it.
  IsolatedAnswerer::Options apart =
      AnswerProcessOptions({flags.node.address, flags.data, flags.node.memory, flags.front});
  apart.facts = [&] {
    return IsolatedAnswerer::Facts{node->Now() - SteadyClock(), node->secret()};
  };
  apart.on_death = [&](const std::string& how) {
    ForgetHelpersMemory();
    node->NoteStep("answering", how);
  };
  IsolatedAnswerer process(*loop, peers, std::move(apart));
  Dispatcher fresh(accounts, process);
  const auto store = [&](MetaStore::Transaction transaction) {
    const auto outcome = std::make_shared<std::promise<std::optional<MetaStore::Outcome>>>();
    auto future = outcome->get_future();
    loop->Post([&, outcome] {
      node->Transact(std::move(transaction), [outcome](auto found) { outcome->set_value(found); });
    });
    return future.get();
  };
  results::IncidentLog answerer(fresh, results, store, node->disk(), now, flags.node.build);
  Places places(answerer, store, WallClock);
  std::optional<QueryService> queries;
  loop->Await([&] {
    queries.emplace(*loop, *network, places,
                    [&] { return QueryService::Cluster{node->cluster(), node->members()}; });
  });
  flags.http.retire = [&](const auto& hosts) {
    return Retire(*loop, *network, flags.node.address, hosts);
  };
  flags.http.overdue = [&](const std::string& pool) {
    return OverdueIn(StatusOnceReady(*loop, *network, flags.node.address), HashBytes(pool));
  };
  const HttpServer http(flags.http, answerer,
                        [&] { return loop->Get([&] { return node->ready(); }); });
  Log("the page is at {}", http.url());
  const auto note = [&](const char* step) {
    return [&, step](const std::string& error) {
      loop->Post([&, step, error] { node->NoteStep(step, error); });
    };
  };
  const std::jthread thinning(
      KeepDoing, [&] { return ThinSome(process); }, kThinningEvery, kLongestThinningRest,
      note("thinning"));
  // Until an incident is stored it is worked out when asked for, so a failed attempt loses nothing.
  const std::jthread storing(
      KeepDoing, [&] { return answerer.StoreSome(); }, kIncidentsEvery, kIncidentsEvery,
      note("storing incidents"));
  while (!WaitForStop(60 * kSecond)) {
  }
  if (name_is_shared || damaged || drained) process.Stop();
  if (name_is_shared) {
    StartAgain(fmt::format("--advertise={}:{}", flags.node.host_ip,
                           SplitAddress(flags.node.address).port));
  }
  if (drained) NoteDrained(flags.data);
  if (damaged || drained) StartAgain();
  // A stitcher survives a crash at any instant, so there is nothing to finish; and one that must
  // not go on should not wait for the answers that are under way.
  std::_Exit(exit_code);
}

std::string CheckZone(const std::string& name) {
  const bool plain = std::ranges::all_of(name, [](unsigned char letter) {
    return std::isalnum(letter) || letter == '-' || letter == '_' || letter == '.';
  });
  if (plain && !name.empty() && name.size() <= kLongestZone) return "";
  return fmt::format("a zone's name is 1 to {} letters, digits, dots, dashes and underscores",
                     kLongestZone);
}

Command::Run Declare(CLI::App& command) {
  const auto flags = std::make_shared<Flags>();
  command.add_option("--data", flags->data, "This stitcher's data folder")
      ->type_name("DIR")
      ->required();
  command
      .add_option("--listen", flags->listen,
                  "The address for collectors, commands and other stitchers")
      ->type_name("ADDR")
      ->check(IsAddress())
      ->capture_default_str();
  command
      .add_option("--advertise", flags->advertise,
                  "The address at which others reach it, if that is not --listen")
      ->type_name("ADDR")
      ->check(IsAddress());
  command
      .add_option("--zone", flags->node.zone,
                  "Its availability zone. The two copies of data go to different zones")
      ->type_name("NAME")
      ->check(CheckZone);
  command
      .add_option("--front", flags->front,
                  "The tiers at which users' requests arrive: the default for queries and alerts")
      ->type_name("TIER,..");
  AddHttpFlags(command, flags->http);
  command
      .add_option("--operator-token-file", flags->http.operator_token_file,
                  "A file with an HTTP token that may read and retire hosts")
      ->type_name("FILE")
      ->check(NotEmpty());
  command
      .add_option("--retire-token-file", flags->http.retire_token_file,
                  "A file with an HTTP token that may only retire hosts, as for `stitch watcher`")
      ->type_name("FILE")
      ->check(NotEmpty());
  command.add_flag("--rejoin", flags->rejoin,
                   "If the data folder was drained, empty it and join as a new stitcher");
  CLI::Option* etcd =
      AddAddressesFlag(command, "--etcd", flags->etcd,
                       "etcd's members. Without this it runs alone, and keeps one copy of the data")
          ->check(IsAddress());
  // For `up`, whose stitcher must not take an etcd from the machine's settings.
  command.add_flag("--alone")->excludes(etcd)->configurable(false)->group("");
  AddSizeFlag(command, "--memory", flags->node.memory, "The limit on resident memory");
  AddSizeFlag(command, "--disk", flags->node.disk, "The limit on the data folder's size");
  AddDurationFlag(command, "--wait-for-hosts", flags->node.wait_for_hosts,
                  "Store and export results without a host that has sent nothing for this long");
  AddDurationFlag(
      command, "--silence-limit", flags->node.silence_limit,
      "Make results final without a host that has sent nothing for this long (default: never)")
      ->default_str("");
  AddDurationFlag(command, "--keep-events", flags->node.raw_retention,
                  "Keep raw events this long, for `stitch deep-audit`");
  AddDurationFlag(command, "--keep-graphs", flags->node.keep_graphs,
                  "Keep every request this long");
  AddDurationFlag(command, "--keep-summaries", flags->node.keep_summaries,
                  "Keep summaries and the slowest requests this long");
  AddDurationFlag(command, "--thin-after", flags->node.thin_after,
                  "Downsample older summaries, and keep only examples of their slow requests");
  AddSizeFlag(command, "--linker-size", flags->node.linker_bytes,
              "How much of one window's data a stitcher links before another one shares the work");
  AddSecurityFlags(command, flags->security);
  command.footer(
      "Examples:\n  stitch serve --data /var/lib/stitch/data\n"
      "  stitch serve --data /var/lib/stitch/data --listen 0.0.0.0:7400 --certs certs/stitcher \\\n"
      "    --etcd a:2379,b:2379,c:2379");
  return [flags] { return RunStitcher(*flags); };
}

const Command kServe(21, "serve", "Run one stitcher", Declare);

}  // namespace
}  // namespace stitch
