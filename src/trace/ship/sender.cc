#include "trace/ship/sender.h"

#include <unistd.h>

#include <sys/stat.h>
#include <sys/syscall.h>
#include <sys/wait.h>
#include <atomic>
#include <future>
#include <list>
#include <thread>

#include "base/core/error.h"
#include "base/core/log.h"
#include "base/system/system.h"

namespace stitch {
namespace {

constexpr Nanos kFirstContactLimit = 30 * kSecond;
constexpr Nanos kInterruptedPatience = 5 * kSecond;
constexpr Nanos kRecheckPeriod = 100 * kMillisecond;
// Tracing begins after so long, even if the stream is known to neither.
constexpr Nanos kRosterPatience = 250 * kMillisecond;
constexpr Nanos kSpoolPatience = kSecond;

QueuedBatch Checked(std::string batch) {
  BatchHeader header = ReadBatchHeader(batch);
  return {std::move(header), Bytes(std::move(batch))};
}

// The host's key is a file's name. A folder like /tmp is not ours to close. A child does it, since
// the disk may hang, and nothing can be written there before that ends.
void CloseToOthers(const std::filesystem::path& folder) {
  constexpr mode_t kOthersRead = S_IRGRP | S_IROTH;
  struct stat status{};
  if (stat(folder.c_str(), &status) != 0 || (status.st_mode & S_ISVTX) != 0 ||
      (status.st_mode & kOthersRead) == 0)
    return;
  const pid_t child = fork();
  if (child == 0) {
    syscall(SYS_close_range, 0, ~0U, 0);
    _exit(chmod(folder.c_str(), status.st_mode & ~kOthersRead));
  }
  const Nanos deadline = SteadyClock() + kSpoolPatience;
  while (child > 0 && waitpid(child, nullptr, WNOHANG) == 0 && SteadyClock() < deadline)
    std::this_thread::sleep_for(std::chrono::milliseconds(1));
}

std::unique_ptr<Disk> OpenSpool(const std::filesystem::path& folder) {
  if (folder.empty()) return nullptr;
  auto disk = OpenDisk(folder);
  CloseToOthers(folder);
  return disk;
}

}  // namespace

class Sender::Impl {
 public:
  explicit Impl(const Options& options)
      : live_(options.live),
        interrupted_(options.interrupted),
        network_(OpenClientNetwork(*loop_, options.cluster)),
        disk_(OpenSpool(options.spool)) {
    Shipper::Options shipping{.cluster = options.cluster.addresses,
                              .cluster_id = options.cluster_id,
                              .spool_bytes = options.spool_bytes,
                              .memory_bytes = options.memory_bytes,
                              .live = options.live,
                              .waits = !options.live,
                              .clock = options.presence ? options.presence->clock() : 0,
                              .host = options.host,
                              .key = NewSecret(),
                              .changed = [this] { Changed(); },
                              .silent = [this](const std::string& address) { Complain(address); }};
    shipping.introduce = [presence = options.presence, shift = options.shift](auto& request) {
      if (presence) presence->Introduce(request);
      request.set_shift(shift);
    };
    loop_->Await([&] { shipper_.emplace(*loop_, *network_, disk_.get(), std::move(shipping)); });
  }
  ~Impl() { loop_->Stop(); }

  // Runs `attempt` on the loop, now and after each change, until it returns true.
  void Until(const std::function<bool()>& attempt, bool draining = false) {
    Waiter waiter{attempt, draining && live_};
    std::future<void> done = waiter.done.get_future();
    loop_->Post([&] {
      if (!Settle(waiter)) waiters_.push_back(&waiter);
    });
    while (done.wait_for(std::chrono::nanoseconds(kRecheckPeriod)) != std::future_status::ready) {
      loop_->Post([this] { Changed(); });
    }
    done.get();
  }

  SystemLoop& loop() { return *loop_; }
  Shipper& shipper() { return *shipper_; }

  std::atomic<Nanos> clock_offset = WallClock() - SteadyClock();

 private:
  struct Waiter {
    const std::function<bool()>& attempt;
    const bool ignores_failure;
    std::promise<void> done;
  };

  bool Settle(Waiter& waiter) {
    std::exception_ptr failure;
    try {
      if (shipper_->failure() && !waiter.ignores_failure) throw Error("{}", *shipper_->failure());
      if (!live_ && !shipper_->ever_answered() && !last_trouble_.empty() &&
          SteadyClock() - started_ > kFirstContactLimit) {
        throw Error("cannot reach the cluster: {}", last_trouble_);
      }
      if (!waiter.attempt()) {
        if (!GivesUp()) return false;
        throw Error("interrupted, and the cluster accepts nothing. Run this again to resume");
      }
    } catch (const Error&) {
      failure = std::current_exception();
    }
    std::promise<void> done = std::move(waiter.done);  // The waiter is gone once this is set.
    failure ? done.set_exception(failure) : done.set_value();
    return true;
  }

  bool GivesUp() {
    if (!interrupted_()) return false;
    if (std::exchange(progress_, shipper_->progress()) != shipper_->progress())
      moved_at_ = SteadyClock();
    return SteadyClock() - moved_at_ > kInterruptedPatience;
  }

  void Changed() {
    if (waiters_.empty() || std::exchange(recheck_posted_, true)) return;
    loop_->Post([this] {
      recheck_posted_ = false;
      waiters_.remove_if([this](Waiter* waiter) { return Settle(*waiter); });
    });
  }

  void Complain(const std::string& address) {
    last_trouble_ = fmt::format("{}: {}", address, network_->Trouble(address));
    if (complaints_.Due(SteadyClock())) Log("retrying, after no answer from {}", last_trouble_);
  }

  const bool live_;
  const std::function<bool()> interrupted_;
  std::optional<uint64_t> progress_;  // These two are kept from the interrupt on.
  Nanos moved_at_ = 0;
  const Nanos started_ = SteadyClock();
  const std::unique_ptr<SystemLoop> loop_ = StartLoop();
  const std::unique_ptr<SystemNetwork> network_;
  const std::unique_ptr<Disk> disk_;
  std::list<Waiter*> waiters_;
  bool recheck_posted_ = false;
  std::string last_trouble_;
  Throttle complaints_{10 * kSecond};
  std::optional<Shipper> shipper_;
};

Sender::Sender(const Options& options) : impl_(std::make_unique<Impl>(options)) {}

Sender::~Sender() = default;

void Sender::Enroll(const std::vector<BatchHeader>& firsts) {
  impl_->loop().Await([&] { impl_->shipper().Enroll(firsts); });
  impl_->Until([&] { return impl_->shipper().enrolled(); });
}

void Sender::Begin(const BatchHeader& first) {
  Shipper& shipper = impl_->shipper();
  impl_->loop().Await([&] { shipper.Enroll({first}); });
  // A refusal is left for the first offer to tell.
  const auto settled = [&, since = SteadyClock()] {
    const Nanos waited = SteadyClock() - since;
    return shipper.failure() || waited > kSpoolPatience ||
           (shipper.spool_idle() && (shipper.enrolled() || waited > kRosterPatience));
  };
  while (!impl_->loop().Get(settled)) std::this_thread::sleep_for(std::chrono::milliseconds(2));
}

bool Sender::Acknowledged(const BatchHeader& header) {
  return impl_->loop().Get([&] { return impl_->shipper().Acknowledged(header); });
}

void Sender::Send(std::string batch) {
  std::vector<std::string> one;
  one.push_back(std::move(batch));
  Send(std::move(one));
}

void Sender::Send(std::vector<std::string> batches) {
  std::deque<QueuedBatch> queue;
  for (std::string& batch : batches) queue.push_back(Checked(std::move(batch)));
  Shipper& shipper = impl_->shipper();
  impl_->Until([&] {
    while (!queue.empty() && shipper.HasRoom(queue.front()) && shipper.Offer(queue.front())) {
      queue.pop_front();
    }
    return queue.empty();
  });
}

bool Sender::Offer(std::string batch, const std::function<void()>& define_again) {
  const QueuedBatch queued = Checked(std::move(batch));
  bool taken = false;
  bool wanted = false;
  impl_->Until([&] {
    taken = impl_->shipper().Offer(queued);
    wanted = impl_->shipper().AsksForDefinitions(queued.header);
    impl_->clock_offset = impl_->shipper().clock_offset();
    return true;
  });
  if (wanted) define_again();
  return taken;
}

void Sender::Arrive() {
  impl_->loop().Await([&] { impl_->shipper().Arrive(); });
}

void Sender::Leave() {
  impl_->loop().Await([&] { impl_->shipper().Leave(); });
}

bool Sender::Drain(Nanos patience) {
  Shipper& shipper = impl_->shipper();
  bool drained = false;
  uint64_t progress = 0;
  Nanos since = SteadyClock();
  const auto until = [&](const std::function<bool()>& attempt) { impl_->Until(attempt, true); };
  until([&] {
    if (shipper.progress() != progress) since = SteadyClock();
    progress = shipper.progress();
    drained = shipper.drained();
    return drained || shipper.hopeless() || SteadyClock() - since > patience;
  });
  if (!drained) {
    impl_->loop().Await([&] { shipper.DipIntoReserve(); });
    until([&] { return shipper.spool_idle(); });
    impl_->loop().Await([&] { shipper.Flush(); });
    until([&] { return shipper.spool_idle(); });
  }
  impl_->Until([] { return true; });  // Throws if it has failed.
  return drained;
}

ShipCounts Sender::counts() const {
  return impl_->loop().Get([&] { return impl_->shipper().counts(); });
}

Nanos Sender::clock_offset() const { return impl_->clock_offset; }

std::string Sender::secret() const {
  return impl_->loop().Get([&] { return impl_->shipper().secret(); });
}

std::filesystem::path StateFolder() {
  const char* const state = std::getenv("XDG_STATE_HOME");
  const char* const home = std::getenv("HOME");
  if (state != nullptr && *state == '/') return state;
  if (geteuid() != 0 && home != nullptr) return std::filesystem::path(home) / ".local/state";
  return "/var/lib";
}

std::filesystem::path DefaultSpool(const std::string& host) {
  std::string name;
  for (const unsigned char c : host) {
    const bool plain = std::isalnum(c) != 0 || c == '-' || (c == '.' && !name.empty());
    name += plain ? std::string(1, static_cast<char>(c)) : fmt::format("%{:02x}", c);
  }
  if (name.size() > 200) name = fmt::format("{:.180}-{:016x}", name, HashBytes(host));
  return StateFolder() / "stitch/spool" / name;
}

void MakeSpool(const std::filesystem::path& folder) { OpenSpool(folder); }

void FollowRename(const std::filesystem::path& spool, const Presence& presence,
                  const std::vector<std::string>& cluster) {
  pb::OpenRequest own;
  presence.Introduce(own);
  const auto shares = [](const auto& some, const auto& others) {
    return std::ranges::find_first_of(some, others) != some.end();
  };
  const auto is_ours = [&](const pb::SpoolNote& note) {
    return note.origin().machine() == own.origin().machine() &&
           shares(note.origin().covers(), own.origin().covers()) &&
           (note.home().addresses().empty() || shares(note.home().addresses(), cluster));
  };
  // By whether it has streams to deliver, and then by when it was last used.
  std::map<std::pair<bool, std::filesystem::file_time_type>, std::filesystem::path> found;
  std::error_code none;
  for (const auto& other : std::filesystem::directory_iterator(spool.parent_path(), none)) {
    if (exists(spool, none) || !other.is_directory(none)) continue;
    try {
      const auto locked = OpenDisk(other);
      const bool undelivered = std::ranges::any_of(NotesIn(*locked), is_ours);
      const std::optional<pb::SpoolNote> user = LoadLastUser(*locked);
      if (undelivered || (user && is_ours(*user)))
        found[{undelivered, other.last_write_time(none)}] = other;
    } catch (const Error&) {  // NOLINT(bugprone-empty-catch): its collector runs.
    }
  }
  try {
    const std::filesystem::path former = found.empty() ? spool : found.rbegin()->second;
    const auto locked = OpenSpool(former);
    if (former != spool) {
      Log("going on with the spool in {}, which moves to {}", former.string(), spool.string());
      rename(former, spool, none);
    }
    SaveLastUser(*locked, own.origin(), cluster);
  } catch (const Error&) {  // NOLINT(bugprone-empty-catch): the sender reports such a spool.
  }
}

}  // namespace stitch
