#include "trace/collector/runtimes/uprobes.h"

#include <bpf/libbpf.h>
#include <fcntl.h>
#include <linux/capability.h>
#include <poll.h>
#include <sys/resource.h>
#include <sys/vfs.h>

#include "trace/collector/deputy/deputy.h"
#include "trace/collector/deputy/file_guard.h"
#include "trace/collector/deputy/keeper.h"
#include "trace/collector/file_systems.h"
#include "trace/collector/runtimes/refusal.h"

namespace stitch {
namespace {

// A mark is a lock on one byte of a file that all collectors share, past those of claims.cc. Each
// inode has a block of bytes there.
constexpr off_t kFirstMark = off_t{3} << 61;
constexpr off_t kMarksPerInode = 1 << 20;

// The spool, the connections and the files of stacks need the rest.
size_t MostDescriptors() {
  constexpr size_t kReserve = 1024;
  rlimit limit{};
  getrlimit(RLIMIT_NOFILE, &limit);
  return limit.rlim_cur - std::min<size_t>(limit.rlim_cur / 2, kReserve);
}

bool HasMarkIn(const Descriptor& file, off_t begin, off_t end) {
  flock lock{.l_type = F_WRLCK, .l_whence = SEEK_SET, .l_start = begin, .l_len = end - begin};
  Must(fcntl(file.get(), F_OFD_GETLK, &lock), "look for other collectors' probes");
  return lock.l_type != F_UNLCK && lock.l_len == 1;
}

// The kernel keeps one saved instruction for each inode and offset, for all tracers. So a mark
// tells all collectors which version of a file has probes. Nothing while another version has some.
std::optional<Descriptor> Mark(const FileVersion& file) {
  Descriptor mark(open("/proc/self/ns/user", O_RDONLY | O_CLOEXEC), "open /proc/self/ns/user");
  const off_t block = kFirstMark + static_cast<off_t>(file.inode >> 24) * kMarksPerInode;
  const flock own{.l_type = F_RDLCK,
                  .l_whence = SEEK_SET,
                  .l_start = block + 1 + static_cast<off_t>(file.content % (kMarksPerInode - 2)),
                  .l_len = 1};
  Must(fcntl(mark.get(), F_OFD_SETLK, &own), "mark the file as probed");
  if (HasMarkIn(mark, block, own.l_start) ||
      HasMarkIn(mark, own.l_start + 1, block + kMarksPerInode))
    return std::nullopt;
  return mark;
}

bool HasEnded(const Keeper& keeper) {
  pollfd ended{keeper->get(), 0};
  return poll(&ended, 1, 0) > 0;
}

template <typename Plain>
std::string BytesOf(std::span<const Plain> values) {
  return {reinterpret_cast<const char*>(values.data()), values.size_bytes()};
}

}  // namespace

Prober::Prober(bool risky) : risky_(risky), can_guard_(deputy::CanGuard()) {
  links_of_many_ = KernelHasLinksOfMany() && (can_guard_ || risky || KernelGuards());
}

bool Prober::KernelGuards() {
  if (kernel_guards_) return *kernel_guards_;
  const deputy::Letter answer = deputy::AskOwnClerk({deputy::Order::kTryInstructions});
  if (answer.error == 0) kernel_guards_ = answer.number != 0;
  return kernel_guards_.value_or(false);
}

bool Prober::LacksRights() {
  return !(links_of_many_ || deputy::Has(CAP_SYS_ADMIN)) ||
         !(can_guard_ || risky_ || KernelGuards());
}

void Prober::Prepare(bpf_program* program) const {
  bpf_program__set_autoload(program, true);
  bpf_program__set_autoattach(program, false);
  if (links_of_many_) PrepareForLinksOfMany(program);
}

bool Prober::NeedsGuard(const Descriptor& file, Tie tie) {
  if (!links_of_many_ && !deputy::Has(CAP_SYS_ADMIN))
    throw Refusal(Obstacle::kNoRightToProbe, "this kernel takes CAP_SYS_ADMIN for a probe");
  if (tie == Tie::kMortalThread || KernelGuards()) return false;
  if (risky_) return can_guard_;
  struct statfs system{};
  if (fstatfs(file.get(), &system) != 0 || !IsLocalFileSystem(system.f_type))
    throw Refusal(Obstacle::kFileServer,
                  "its file server could rewrite it unnoticed (see --risky-probes)");
  if (!can_guard_) {
    throw Refusal(Obstacle::kNoRightToProbe,
                  "to guard it against being rewritten takes CAP_SYS_ADMIN and fanotify (see "
                  "--risky-probes)");
  }
  return true;
}

Keeper Prober::Allow(const Descriptor& file, const FileVersion& version, Tie tie) {
  std::erase_if(keepers_, [](const auto& entry) { return entry.second.expired(); });
  if (Keeper known = keepers_[{version, tie}].lock(); known && !HasEnded(known)) return known;
  const bool guarded = NeedsGuard(file, tie);
  const std::optional<Descriptor> mark = Mark(version);
  std::optional<Descriptor> line = mark ? deputy::Hire(deputy::Order::kHireKeeper) : std::nullopt;
  if (!line) return nullptr;
  const std::array files = {mark->get(), file.get()};
  deputy::Letter answer = deputy::Ask(
      *line, {.order = deputy::Order::kKeep, .files = std::span(files).first(guarded ? 2 : 1)});
  if (answer.error == EPIPE || VersionOf(file) != version) return nullptr;
  deputy::Granted(std::move(answer), "guard it");
  Keeper keeper = std::make_shared<const Descriptor>(std::move(*line));
  keepers_[{version, tie}] = keeper;
  return keeper;
}

// Its handle, and perhaps its keeper's line.
constexpr size_t kDescriptorsOfProbes = 2;

Uprobes::Uprobes(Prober& prober, const bpf_program* program, uint32_t pid, uint32_t thread,
                 const Descriptor& file, Keeper keeper, std::span<const Site> sites)
    : prober_(prober), keeper_(std::move(keeper)) {
  if (sites.empty()) return;
  if (prober.descriptors_ + kDescriptorsOfProbes > MostDescriptors())
    throw Refusal(Obstacle::kTooMany, "the collector's limit on open files allows no more probes");
  const deputy::Placement placement{pid, prober.links_of_many_ ? 0 : thread};
  deputy::Letter answer =
      deputy::Ask(*keeper_, {.order = deputy::Order::kPlace,
                             .text = BytesOf(std::span(&placement, 1)) + BytesOf(sites),
                             .files = std::array{bpf_program__fd(program), file.get()}});
  if (answer.error == EPIPE) return;  // They are gone already.
  handle_ = std::move(deputy::Granted(std::move(answer), "place probes").files.at(0));
  prober.descriptors_ += kDescriptorsOfProbes;
}

Uprobes::~Uprobes() {
  if (handle_.get() >= 0) prober_.descriptors_ -= kDescriptorsOfProbes;
}

bool Uprobes::are_gone() const { return HasEnded(keeper_); }

}  // namespace stitch
