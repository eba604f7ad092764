#include "base/heap/cap.h"

#include <fcntl.h>
#include <gperftools/tcmalloc.h>
#include <link.h>
#include <linux/magic.h>
#include <sys/mman.h>
#include <sys/vfs.h>

#include <algorithm>
#include <array>
#include <atomic>
#include <mutex>
#include <new>
#include <numeric>
#include <span>
#include <thread>
#include <tuple>
#include <utility>
#include <vector>

#include "base/core/checkups.h"
#include "base/core/descriptor.h"
#include "base/core/error.h"
#include "base/core/give_way.h"
#include "base/core/log.h"
#include "base/core/throttle.h"
#include "base/heap/cgroup.h"
#include "base/heap/heap.h"

// tcmalloc's three calls to the kernel's side, which the linker sends here first (--wrap). It makes
// them under its own lock, so nothing that they reach may allocate.
void* RealAlloc(size_t size, size_t* actual,
                size_t alignment) asm("__real__Z20TCMalloc_SystemAllocmPmm");
void* WrapAlloc(size_t size, size_t* actual,
                size_t alignment) asm("__wrap__Z20TCMalloc_SystemAllocmPmm");
void WrapCommit(void* start, size_t size) asm("__wrap__Z21TCMalloc_SystemCommitPvm");
bool RealRelease(void* start, size_t size) asm("__real__Z22TCMalloc_SystemReleasePvm");
bool WrapRelease(void* start, size_t size) asm("__wrap__Z22TCMalloc_SystemReleasePvm");

// tcmalloc calls the handler of `new`, with no lock held, where it would otherwise pass the first
// of these. It holds that against the second, less what it has given back.
extern int64_t heap_limit_mb asm(
    "_ZN61FLAG__namespace_do_not_use_directly_use_DECLARE_int64_instead28FLAGS_tcmalloc_heap_limit_"
    "mbE");
extern size_t bytes_taken asm("TCMalloc_SystemTaken");

namespace stitch {
namespace {

constexpr size_t kPage = 8192;  // tcmalloc's.
// Addresses only. A heap that outgrows them goes on uncounted.
constexpr size_t kArenaBytes = size_t{1} << 40;
constexpr size_t kHugePage = 2 << 20;
// The program's pages that are in use, its variables and its threads' stacks.
constexpr uint64_t kBesideTheHeap = 22 << 20;
// The same for a helper, which shares the program's pages.
constexpr uint64_t kBesideAHelpersHeap = 5 << 20;
// The most that a thread can map of the file, by touching one page of each run that a fault brings.
// It is twice what we measured.
constexpr uint64_t kMappedPerNanosecond = 16;
constexpr int kLoansToAWorker = 2;    // Of a megabyte each.
constexpr size_t kStripe = 64 << 10;  // As much as one fault maps of a file with small pages.
constexpr Nanos kTrimPeriod = 20 * kSecond;
constexpr std::chrono::milliseconds kLook{100};
constexpr int kLooksWhileRoomy = 5;  // One in so many.

char* MapMemory(void* at, size_t size, int protection) {
  const int flags = MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE | (at ? MAP_FIXED : 0);
  void* const mapped = mmap(at, size, protection, flags, -1, 0);
  return mapped == MAP_FAILED ? nullptr : static_cast<char*>(mapped);
}

// A mutex that a signal handler may ask for, whatever its thread was doing.
class HandlerSafeLock {
 public:
  static bool held() { return held_; }

  HandlerSafeLock() {
    held_ = true;
    mutex_.lock();
  }
  HandlerSafeLock(const HandlerSafeLock&) = delete;
  ~HandlerSafeLock() {
    mutex_.unlock();
    held_ = false;
  }

 private:
  static inline std::mutex mutex_;
  static inline thread_local volatile bool held_ = false;
};

// The program's code and constants. Much of it is run only once, and a fault maps the pages around
// it too.
class ProgramPages {
 public:
  ProgramPages() {
    dl_iterate_phdr(
        [](dl_phdr_info* object, size_t, void* self) {
          for (const ElfW(Phdr) & segment : std::span(object->dlpi_phdr, object->dlpi_phnum)) {
            if (segment.p_type != PT_LOAD || (segment.p_flags & PF_W) != 0) continue;
            // NOLINTNEXTLINE(performance-no-int-to-ptr)
            char* const start = reinterpret_cast<char*>(object->dlpi_addr + segment.p_vaddr);
            static_cast<ProgramPages*>(self)->segments_.emplace_back(
                start - reinterpret_cast<uintptr_t>(start) % getpagesize(),
                start + segment.p_memsz);
          }
          return 1;  // The program comes first, and the libraries are small.
        },
        this);
  }

  uint64_t bytes() const {
    uint64_t bytes = 0;
    for (const std::span<char> segment : segments_) bytes += segment.size();
    return bytes;
  }

  void Unmap() {
    const bool striped = std::exchange(striped_, true);
    for (const std::span<char> segment : segments_) {
      // Stripes of advice split the mapping, or one fault could bring 2 MB back.
      for (size_t at = 0; !striped && at + kStripe < segment.size(); at += 2 * kStripe) {
        madvise(&segment[at], kStripe, MADV_RANDOM);
      }
      madvise(segment.data(), segment.size(), MADV_DONTNEED);
    }
  }

 private:
  std::vector<std::span<char>> segments_;
  bool striped_ = false;
};

// What one process has of the cap.
struct Use {
  std::atomic<uint64_t> in_memory = 0;
  std::atomic<uint64_t> in_file = 0;
  std::atomic<uint64_t> lent = 0;
  // These two are as of its last look.
  std::atomic<uint64_t> mapped_of_file = 0;
  std::atomic<uint64_t> allocated = 0;
};

// In memory that both processes map.
struct SharedCap {
  static SharedCap& Map(int descriptor) {
    void* const mapped =
        mmap(nullptr, sizeof(SharedCap), PROT_READ | PROT_WRITE, MAP_SHARED, descriptor, 0);
    if (mapped == MAP_FAILED) throw Error("cannot share memory: {}", std::strerror(errno));
    return *static_cast<SharedCap*>(mapped);
  }

  uint64_t limit = 0;
  std::atomic<uint64_t> most_in_files = 0;
  Use main;
  Use helper;
};

// The addresses that the heap grows into. A page in the file has the same offset there.
class Arena {
 public:
  // The last quarter is for the file's pages while they are used, and for the kernel's buffers.
  Arena(SharedCap& shared, bool helper, const std::filesystem::path& folder)
      : shared_(shared),
        own_(helper ? shared.helper : shared.main),
        other_(helper ? shared.main : shared.helper),
        limit_(shared.limit),
        room_(limit_ / 4 * 3 - kBesideTheHeap),
        most_resident_(limit_ / 8 * 7),
        kept_(helper ? 0 : std::min<size_t>(room_ / 8, kArenaBytes) / kHugePage * kHugePage),
        base_(MapMemory(nullptr, kArenaBytes + kHugePage, PROT_NONE)),
        pages_(reinterpret_cast<Place*>(
            MapMemory(nullptr, kArenaBytes / kPage, PROT_READ | PROT_WRITE))) {
    if (!base_ || !pages_) throw Error("cannot reserve addresses: {}", std::strerror(errno));
    base_ += -reinterpret_cast<uintptr_t>(base_) % kHugePage;
    MapMemory(base_, kept_, PROT_READ | PROT_WRITE);
    madvise(base_, kept_, MADV_HUGEPAGE);
    path_ = folder / (helper ? "helper-overflow" : "overflow");
    for (std::error_code error; exists(symlink_status(path_, error));) path_ += "_";  // Not ours.
    struct statfs system{};
    statfs(folder.c_str(), &system);
    on_disk_ = system.f_type != TMPFS_MAGIC && system.f_type != RAMFS_MAGIC;
    if (helper) own_.in_memory = kBesideAHelpersHeap;
    FollowFileLimit();
  }

  bool on_disk() const { return on_disk_; }
  uint64_t room() const { return room_; }
  uint64_t limit() const { return limit_; }
  bool is_helper() const { return &own_ == &shared_.helper; }
  // These three are of both processes.
  uint64_t in_memory() const { return own_.in_memory + other_.in_memory; }
  uint64_t in_file() const { return own_.in_file + other_.in_file; }
  uint64_t allocated() const { return AllocatedBytes() + other_.allocated; }
  uint64_t others_allocated() const { return other_.allocated; }

  // Each process learns now and then what the other has done, since no call tells it.
  void Look() {
    own_.allocated = AllocatedBytes();
    FollowFileLimit();
    if (in_file() > 0) EvictIfFull();
  }
  void ForgetHelper() {
    Use& use = shared_.helper;
    for (auto* count :
         {&use.in_memory, &use.in_file, &use.lent, &use.mapped_of_file, &use.allocated})
      *count = 0;
  }

  void LimitFile(uint64_t bytes) {
    shared_.most_in_files = bytes;
    FollowFileLimit();
  }
  void FollowFileLimit() {
    const HandlerSafeLock lock;
    // A full file system may have no room even for an empty file.
    if (on_disk_ && file_ < 0) {
      file_ = open(path_.c_str(), O_RDWR | O_CREAT | O_EXCL | O_CLOEXEC, 0600);
      if (file_ >= 0) unlink(path_.c_str());
    }
    most_in_file_ =
        file_ < 0 ? 0 : std::min<uint64_t>(shared_.most_in_files, kArenaBytes) / kPage * kPage;
    Bound();
  }

  // The last eighth of the memory is lent by the megabyte, once the heap has filled all else.
  bool Lend() {
    const HandlerSafeLock lock;
    if (lent() + (1 << 20) > limit_ / 8) return false;
    own_.lent += 1 << 20;
    Bound();
    return true;
  }
  void RecallLoans() {
    const HandlerSafeLock lock;
    if (own_.lent == 0 || Unused() < lent() + limit_ / 16) return;
    own_.lent = 0;
    ++shortages_;
    Bound();
  }
  uint64_t shortages() const { return shortages_; }  // That have ended.
  uint64_t Unused() const { return most_ - std::min<uint64_t>(most_, in_memory() + in_file()); }

  bool Holds(const void* address) const {
    return address >= base_ && address < base_ + kArenaBytes;
  }

  void* Grow(size_t size, size_t alignment) {
    const size_t from =
        top_ + -reinterpret_cast<uintptr_t>(base_ + top_) % std::max(alignment, kPage);
    if (size > kArenaBytes - from) return nullptr;
    const size_t kept = KeptOf(base_ + from, size);
    if (kept < size && !MapMemory(base_ + from + kept, size - kept, PROT_READ | PROT_WRITE))
      return nullptr;
    top_ = from + size;
    bytes_taken += size;
    Commit(base_ + from, size);
    return base_ + from;
  }

  // The pages hold nothing yet, so they may be mapped anew.
  void Commit(char* start, size_t size) {
    const HandlerSafeLock lock;
    const size_t kept = KeptOf(start, size);
    Mark(start, kept, Place::kMemory);
    start += kept;
    size -= kept;
    if (size == 0) return;
    // Once much is in the file, memory does more good for whichever of its pages are in use.
    const uint64_t room = in_file() > 2 * room_ ? room_ / 4 : room_;
    const size_t fits = most_in_file_ - std::min<uint64_t>(most_in_file_, in_file());
    size_t filed = in_memory() + size > room ? std::min(size, fits) : 0;
    if (filed > 0 && !File(start, filed)) {
      filed = 0;
      most_in_file_ = in_file();
    }
    // tcmalloc had counted on room that others have just taken. Only a wait is left.
    while (file_ >= 0 && filed == 0 && in_memory() + size + kBesideTheHeap > limit_) {
      if (File(start, size)) filed = size;
      if (filed == 0) std::this_thread::sleep_for(kLook);
    }
    Mark(start + filed, size - filed, Place::kMemory);
    Bound();
  }

  bool Release(char* start, size_t size) {
    const HandlerSafeLock lock;
    const size_t kept = KeptOf(start, size);
    start += kept;
    size -= kept;
    if (size == 0) return true;
    const size_t offset = start - base_;
    const bool filed = AnyInFile(offset, size);
    if (filed ? !MapMemory(start, size, PROT_READ | PROT_WRITE) : !RealRelease(start, size))
      return false;
    Mark(start, size, Place::kNowhere);
    if (filed) FreeStripes(offset, offset + size);
    return true;
  }

  void UnmapProgram() {
    const HandlerSafeLock lock;
    program_.Unmap();
  }

  // Hands the file's pages back to the page cache, from where the next touch brings them, and the
  // program's too if that frees little. It runs in a signal handler. Without the lock it could
  // empty a page that has just become memory again.
  void EvictIfFull() {
    if (HandlerSafeLock::held() || Resident() <= most_resident_) return;
    const HandlerSafeLock lock;
    if (Resident() <= most_resident_) return;  // Another thread was first.
    Place* const end = pages_ + top_ / kPage;
    for (Place* run = pages_; (run = std::find(run, end, Place::kFile)) != end;) {
      Place* const after =
          std::find_if(run, end, [](Place place) { return place != Place::kFile; });
      madvise(base_ + (run - pages_) * kPage, (after - run) * kPage, MADV_DONTNEED);
      run = after;
    }
    if (Resident() > std::midpoint(room_ + kBesideTheHeap, most_resident_)) program_.Unmap();
  }

 private:
  enum class Place : uint8_t { kNowhere, kMemory, kFile };

  uint64_t lent() const { return own_.lent + other_.lent; }

  // Of both processes. The program's pages, which they share, count once.
  uint64_t Resident() {
    const uint64_t own = ResidentBytes();
    own_.mapped_of_file =
        std::min<uint64_t>(own_.in_file, own - std::min<uint64_t>(own, own_.in_memory));
    return own + other_.in_memory + std::min<uint64_t>(other_.mapped_of_file, other_.in_file);
  }

  void Bound() {
    most_ = limit_ / 8 * 7 - kBesideTheHeap + lent() + std::max(most_in_file_, in_file());
    // It takes the first bytes for given back when it has asked for that, and 0 for no limit.
    const uint64_t not_ours = kept_ + other_.in_memory + other_.in_file;
    heap_limit_mb = std::max<int64_t>(static_cast<int64_t>(most_ - not_ours) >> 20, 1);
  }

  bool File(char* start, size_t size) {
    const off_t offset = start - base_;
    if (!SetAside(offset, size) || mmap(start, size, PROT_READ | PROT_WRITE, MAP_SHARED | MAP_FIXED,
                                        file_, offset) == MAP_FAILED) {
      return false;
    }
    // Each fault should map a page, and not the megabytes around it.
    madvise(start, size, MADV_RANDOM);
    Mark(start, size, Place::kFile);
    return true;
  }

  size_t KeptOf(const char* start, size_t size) const {
    return std::clamp<ptrdiff_t>(base_ + kept_ - start, 0, size);
  }

  bool AnyInFile(size_t offset, size_t size) const {
    return std::ranges::count(std::span(pages_ + offset / kPage, size / kPage), Place::kFile) > 0;
  }

  // The kernel may cache a stripe as one page. A write to any of it would then need blocks for its
  // holes too, and on a full disk end the process.
  void FreeStripes(size_t begin, size_t end) const {
    begin = begin / kStripe * kStripe;
    end = (end + kStripe - 1) / kStripe * kStripe;
    if (AnyInFile(begin, kStripe)) begin += kStripe;
    if (AnyInFile(end - kStripe, kStripe)) end -= kStripe;
    if (begin < end)
      fallocate(file_, FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE, begin, end - begin);
  }

  // With its blocks set aside, a full disk cannot fault a later write. Writing zeros then brings
  // its pages into the cache a stripe at a time, where each first touch would bring one.
  bool SetAside(size_t offset, size_t size) const {
    static std::array<char, kStripe> zeros;
    if (fallocate(file_, 0, offset, size) != 0) return false;
    for (size_t at = offset, next = 0; at < offset + size; at = next) {
      next = std::min(offset + size, (at / kStripe + 1) * kStripe);
      if (pwrite(file_, zeros.data(), next - at, at) < 0) break;
    }
    return true;
  }

  void Mark(const char* start, size_t size, Place place) {
    Place* const first = pages_ + (start - base_) / kPage;
    Place* const end = first + size / kPage;
    own_.in_memory +=
        (place == Place::kMemory ? size : 0) - kPage * std::count(first, end, Place::kMemory);
    own_.in_file +=
        (place == Place::kFile ? size : 0) - kPage * std::count(first, end, Place::kFile);
    std::fill(first, end, place);
    // Under a small limit, the program's pages alone can take what the heap leaves.
    SetCheckups(own_.in_file > 0 || in_memory() + kBesideTheHeap + program_.bytes() > limit_);
  }

  SharedCap& shared_;
  Use& own_;
  const Use& other_;
  const uint64_t limit_;
  const uint64_t room_;
  const uint64_t most_resident_;
  // The heap's first bytes are in huge pages, whose first touch costs a third as much. They are
  // never returned, which would split them.
  const size_t kept_;
  char* base_;
  Place* const pages_;
  std::filesystem::path path_;
  int file_ = -1;
  bool on_disk_ = false;
  uint64_t most_in_file_ = 0;
  std::atomic<uint64_t> most_ = 0;  // In memory and in the file.
  std::atomic<uint64_t> shortages_ = 0;
  ProgramPages program_;
  std::atomic<size_t> top_ = 0;
};

std::atomic<Arena*> the_arena = nullptr;
int cap_descriptor = -1;

// A job that finds no room waits here for some, and collectors are slowed behind it. The loop and
// the small jobs go on with loans, so the stitcher keeps its place and its logs.
void AwaitRoom() {
  Arena& arena = *the_arena;
  thread_local uint64_t shortage = 0;
  thread_local int loans = 0;
  if (std::exchange(shortage, arena.shortages()) != arena.shortages()) loans = 0;
  if ((give_way == nullptr || ++loans <= kLoansToAWorker) && arena.Lend()) return;
  constexpr std::string_view kWords =
      "waiting: its work does not fit into --memory, and the data folder has no room for the rest "
      "within --disk, or is on a tmpfs. Nothing is lost. If this lasts, start it with more\n";
  static std::atomic<Nanos> next_complaint = 0;
  if (SteadyClock() >= next_complaint) {
    next_complaint = SteadyClock() + kTrimPeriod;
    std::ignore = write(STDERR_FILENO, kWords.data(), kWords.size());
  }
  const uint64_t unused = arena.Unused();
  for (int looks = 0; looks < 50 && arena.Unused() < unused + (1 << 20); ++looks)
    std::this_thread::sleep_for(kLook);
}

// Else the resident memory would stay at that of the worst moment, and free pages would take the
// room of those in use.
[[noreturn]] void KeepReturningMemory(Arena& arena) {
  const uint64_t limit = arena.limit();
  pthread_setname_np(pthread_self(), "stitch-trim");
  Throttle routine(kTrimPeriod);
  Throttle overflowing(kSecond);
  Throttle complaints(kTrimPeriod);
  for (;;) {
    std::this_thread::sleep_for(kLook *
                                (arena.in_memory() < arena.room() / 4 ? kLooksWhileRoomy : 1));
    arena.Look();
    arena.RecallLoans();
    const bool overflows = arena.in_file() > 0;
    // Or what is freed between two looks would push new pages into the file.
    ReturnMemoryAtOnce(arena.in_file() < limit / 16 && arena.in_memory() > arena.room() / 2 &&
                       arena.allocated() > arena.room() / 2);
    // Pages of the file are dear to get back, so they are not returned as often.
    if (overflows ? overflowing.Due(SteadyClock())
                  : routine.Due(SteadyClock()) || arena.in_memory() > arena.room() / 8 * 7) {
      ReturnFreeMemory();
      if (overflows) arena.UnmapProgram();
    }
    if (!arena.is_helper() && arena.in_file() > limit / 16 && complaints.Due(SteadyClock())) {
      Log("{} MB do not fit into its --memory of {} MB and are on disk, which is slow: its load "
          "needs more, or more stitchers",
          arena.in_file() >> 20, limit >> 20);
    }
  }
}

void Enforce(Arena* arena) {
  ResidentBytes();  // Opens its file.
  // Between two checks, the threads can map half of what is left. A few work at once.
  const uint64_t between = arena->limit() / 16;
  PrepareCheckups({.check = [] { the_arena.load()->EvictIfFull(); },
                   .part = EmptyThreadCache,
                   .period = static_cast<Nanos>(between / kMappedPerNanosecond),
                   .faults = between / kStripe / 2});
  the_arena = arena;
  std::set_new_handler(AwaitRoom);
  tc_set_new_mode(1);  // For malloc too.
  std::thread(KeepReturningMemory, std::ref(*arena)).detach();
}

}  // namespace

void CapMemory(uint64_t limit, const std::filesystem::path& folder) {
  if (__has_feature(address_sanitizer)) return;  // It has its own allocator.
  cap_descriptor = Must(memfd_create("stitch-cap", MFD_CLOEXEC), "share memory");
  Must(ftruncate(cap_descriptor, sizeof(SharedCap)), "share memory");
  SharedCap& shared = SharedCap::Map(cap_descriptor);
  shared.limit = limit;
  shared.most_in_files = kArenaBytes;
  auto* const arena = new Arena(shared, false, folder);
  // A cgroup also limits the page cache, so it is second best. It would count a tmpfs's files too.
  if (arena->on_disk() && !MayCountFaults() && LimitOwnCgroup(limit))
    Log("it may not count its page faults, so its cgroup holds it to --memory");
  Enforce(arena);
}

int CapDescriptor() { return cap_descriptor; }

void ShareMemoryCap(int descriptor, const std::filesystem::path& folder) {
  if (__has_feature(address_sanitizer)) return;
  Enforce(new Arena(SharedCap::Map(descriptor), true, folder));
}

void ForgetHelpersMemory() {
  if (the_arena) the_arena.load()->ForgetHelper();
}

uint64_t OthersAllocatedBytes() { return the_arena ? the_arena.load()->others_allocated() : 0; }

void LimitOverflow(uint64_t bytes) {
  if (the_arena) the_arena.load()->LimitFile(bytes);
}

uint64_t OverflowBytes() { return the_arena ? the_arena.load()->in_file() : 0; }

bool MemoryIsTight() {
  const Arena* const arena = the_arena;
  return arena != nullptr && arena->allocated() > arena->room() / 8 * 7;
}

}  // namespace stitch

void* WrapAlloc(size_t size, size_t* actual, size_t alignment) {
  stitch::Arena* const arena = stitch::the_arena;
  const size_t whole_pages = (size + stitch::kPage - 1) / stitch::kPage * stitch::kPage;
  void* const grown = arena && whole_pages >= size ? arena->Grow(whole_pages, alignment) : nullptr;
  if (!grown) return RealAlloc(size, actual, alignment);
  if (actual) *actual = whole_pages;
  return grown;
}

// The call that this replaces does nothing.
void WrapCommit(void* start, size_t size) {
  stitch::Arena* const arena = stitch::the_arena;
  if (arena && arena->Holds(start)) arena->Commit(static_cast<char*>(start), size);
}

bool WrapRelease(void* start, size_t size) {
  stitch::Arena* const arena = stitch::the_arena;
  if (!arena || !arena->Holds(start)) return RealRelease(start, size);
  return arena->Release(static_cast<char*>(start), size);
}
