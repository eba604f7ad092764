#include "trace/collector/claims.h"

#include <absl/container/flat_hash_map.h>
#include <bpf/bpf.h>
#include <fcntl.h>

#include <algorithm>
#include <array>
#include <deque>
#include <optional>

#include "base/core/descriptor.h"
#include "base/core/log.h"
#include "base/core/throttle.h"
#include "trace/collector/programs.h"
#include "trace/collector/secret.h"

namespace stitch {
namespace {

constexpr off_t kFirstByte = off_t{1} << 62;  // Those before it stand for collectors.
// The kernel keeps a file's locks in a list, so they must be few. Processes that end within a
// tick get none, unless another collector is here.
constexpr size_t kMostClaims = 2048;
constexpr size_t kEarlyClaims = 256;   // In a tick.
constexpr uint64_t kAnyCollector = 0;  // They all lock the byte of this identity.
constexpr size_t kMostProcesses = 1 << 15;
constexpr Nanos kTickTime = 500 * kMillisecond;
constexpr uint32_t kIdleTicks = 20;
constexpr uint32_t kEndedTicks = 4;  // By then other collectors have read its last events.

class Claims : public Extension {
 public:
  explicit Claims(uint32_t root) : root_(root) {}

  void Start(trace_bpf& programs) override { programs_ = &programs; }

  void AddEvents(Nanos shift, std::vector<Event>& /*events*/) override { clock_shift_ = shift; }

  void Take(uint64_t kind, std::span<const std::byte> record) override {
    if (kind == RECORD_LEFT) left_.push_back(RecordOf<uint64_t>(record));
  }

  void Step(Harvest& harvest) override {
    if (secret_ != harvest.secret) UseSecret(harvest.secret);
    has_company_.reset();
    for (const thread_record& thread : harvest.threads) {
      if (thread.traced != 0 && !secret_.empty()) See(thread);
    }
    LeaveOutCeded(harvest);
    for (const uint64_t identity : std::exchange(left_, {})) {
      const auto found = processes_.find(identity);
      if (found == processes_.end() || found->second.state == kCeded) continue;
      Release(found->second);
      processes_.erase(found);
    }
    TakeBack(harvest);
    harvest.wary |= !ceded_.empty();
    if (!harvest.HasPassed(next_tick_)) return;
    next_tick_ = harvest.progress + kTickTime;
    ++ticks_;
    early_claims_ = 0;
    absl::erase_if(processes_, [&](auto& entry) { return Ages(entry.first, entry.second); });
  }

 private:
  enum State : uint8_t { kNew, kClaimed, kCeded };

  struct Process {
    uint32_t pid = 0;
    off_t byte = 0;
    uint32_t seen = 0;  // In ticks.
    State state = kNew;
    // Its count of calls at the last two looks that found it taken, the earlier one first.
    std::array<uint64_t, 2> calls{};
  };

  void UseSecret(const std::string& secret) {
    if (!secret_.empty()) Lock({.byte = ByteOf(kAnyCollector)}, F_UNLCK);
    secret_ = secret;
    if (!secret_.empty()) Lock({.byte = ByteOf(kAnyCollector)}, F_RDLCK);
  }

  bool HasCompany() {
    if (!has_company_) has_company_ = IsTaken({.byte = ByteOf(kAnyCollector)});
    return *has_company_;
  }

  // Whether a new process must be claimed at once, since another collector may have it too.
  bool MayBeShared(const thread_record& thread) {
    if (HasCompany() && early_claims_++ < kEarlyClaims) return true;
    // One that has lived for long before it is first seen may have come from another scope.
    return static_cast<Nanos>(thread.age) > kTickTime && IsTaken({.byte = ByteOf(thread.identity)});
  }

  void See(const thread_record& thread) {
    const uint64_t identity = thread.identity;
    const uint32_t pid = thread.pid;
    if (processes_.size() >= kMostProcesses && !processes_.contains(identity)) return;
    const auto [entry, is_new] = processes_.try_emplace(identity, Process{pid, 0, ticks_});
    Process& process = entry->second;
    if (root_ != 0 && pid == root_) {
      root_ = 0;
      if (IsTaken({.byte = ByteOf(identity)})) {
        throw TracedByAnother("another collector of this cluster already traces process {}", pid);
      }
    }
    if (std::exchange(process.seen, ticks_) != ticks_ || (is_new && MayBeShared(thread)))
      Claim(identity, process);
    if (process.state == kCeded) left_out_[thread.id] = {identity, ticks_};
  }

  // The kernel went on reporting those threads until it heard that they were another's.
  void LeaveOutCeded(Harvest& harvest) {
    absl::erase_if(left_out_, [&](const auto& entry) {
      const auto process = processes_.find(entry.second.first);
      return ticks_ - entry.second.second > 1 || process == processes_.end() ||
             process->second.state != kCeded;
    });
    if (left_out_.empty()) return;
    const auto rest = std::ranges::remove_if(
        harvest.events, [&](const Event& event) { return left_out_.contains(event.thread); });
    harvest.events = {harvest.events.begin(), rest.begin()};
  }

  off_t ByteOf(uint64_t identity) const {
    return kFirstByte + (KeyedHash(secret_, fmt::format("process {}", identity)) >> 3);
  }

  void Claim(uint64_t identity, Process& process) {
    if (process.state != kNew) return;
    process.byte = ByteOf(identity);
    // With no room for a claim, it still gives way to another's.
    if (claims_ >= kMostClaims && !(HasCompany() && IsTaken(process))) return;
    // If two lock at once then both give way, and one of them is first at a later try.
    Lock(process, F_RDLCK);
    if (!IsTaken(process)) {
      process.state = kClaimed;
      ++claims_;
      return;
    }
    Lock(process, F_UNLCK);
    const cession fresh{.since = static_cast<uint64_t>(SteadyClock() - clock_shift_)};
    if (bpf_map_update_elem(table(), &identity, &fresh, 0) != 0) return;
    process.state = kCeded;
    ceded_.push_back(identity);
    ++std::atomic_ref(programs_->bss->cessions);
    if (warnings_.Due(SteadyClock()))
      Log("process {} is left to another collector of this cluster, which also traces it",
          process.pid);
  }

  // Nobody traces a process whose collector has let go of it, so a few are looked at in each step.
  void TakeBack(Harvest& harvest) {
    constexpr size_t kLooks = 16;
    for (size_t left = std::min(kLooks, ceded_.size()); left > 0 && !ceded_.empty();) {
      const uint64_t identity = ceded_.front();
      ceded_.pop_front();
      Process& process = processes_.at(identity);
      cession counted{};
      bpf_map_lookup_elem(table(), &identity, &counted);
      if (IsTaken(process)) {
        process.calls = {process.calls[1], counted.calls};
        ceded_.push_back(identity);
        --left;
        continue;
      }
      bpf_map_delete_elem(table(), &identity);
      // The other collector let go up to a poll after its last event. A call is two events.
      const uint64_t lost = 2 * (counted.calls - process.calls[0]);
      harvest.lost[static_cast<size_t>(Loss::kTableFull)] += lost;
      if (lost != 0 && handovers_.Due(SteadyClock())) {
        Log("process {} has come from another collector, and up to {} of its events are lost",
            process.pid, lost);
      }
      processes_.erase(identity);
    }
  }

  int table() const { return bpf_map__fd(programs_->maps.ceded); }

  // Returns whether it is forgotten.
  bool Ages(uint64_t identity, Process& process) {
    const uint32_t idle = ticks_ - process.seen;
    const auto exists = [&] { return getpgid(static_cast<pid_t>(process.pid)) >= 0; };
    // One that has gone to sleep is claimed too, before another collector can start on it.
    if (process.state == kNew && idle == 2 && claims_ < kMostClaims / 2 && exists())
      Claim(identity, process);
    if (process.state == kCeded) return false;
    const bool kept = process.state == kClaimed && claims_ < kMostClaims * 7 / 8;
    const bool ended = process.state == kClaimed && idle == kEndedTicks && !exists();
    if (!ended && (kept || idle < kIdleTicks)) return false;
    Release(process);
    return true;
  }

  void Release(const Process& process) {
    if (process.state != kClaimed) return;
    Lock(process, F_UNLCK);
    --claims_;
  }

  void Lock(const Process& process, int16_t type) {
    const flock lock{.l_type = type, .l_whence = SEEK_SET, .l_start = process.byte, .l_len = 1};
    Must(fcntl(file_.get(), F_OFD_SETLK, &lock), "lock a byte of /proc/self/ns/user");
  }

  // Any program can lock the whole file, but only one that has the secret can find a single byte.
  bool IsTaken(const Process& process) {
    flock lock{.l_type = F_WRLCK, .l_whence = SEEK_SET, .l_start = process.byte, .l_len = 1};
    Must(fcntl(file_.get(), F_OFD_GETLK, &lock), "test a lock on /proc/self/ns/user");
    return lock.l_type != F_UNLCK && lock.l_len == 1;
  }

  const Descriptor file_{open("/proc/self/ns/user", O_RDONLY | O_CLOEXEC),
                         "open /proc/self/ns/user"};
  uint32_t root_;  // 0 once it has been seen.
  trace_bpf* programs_ = nullptr;
  std::string secret_;
  absl::flat_hash_map<uint64_t, Process> processes_;                 // By identity.
  absl::flat_hash_map<Id, std::pair<uint64_t, uint32_t>> left_out_;  // A thread's process and tick.
  std::vector<uint64_t> left_;
  std::deque<uint64_t> ceded_;
  std::optional<bool> has_company_;  // In this step.
  size_t claims_ = 0;
  size_t early_claims_ = 0;
  Nanos clock_shift_ = 0;
  uint32_t ticks_ = 0;
  Nanos next_tick_ = 0;
  Throttle warnings_{60 * kSecond};
  Throttle handovers_{60 * kSecond};
};

}  // namespace

std::unique_ptr<Extension> ClaimProcesses(uint32_t root) { return std::make_unique<Claims>(root); }

}  // namespace stitch
