#include "base/heap/cap.h"

#include <gtest/gtest.h>
#include <sys/epoll.h>
#include <sys/resource.h>
#include <sys/wait.h>

#include <algorithm>
#include <array>
#include <fstream>
#include <future>
#include <random>
#include <sstream>
#include <thread>

#include "base/core/checkups.h"
#include "base/core/give_way.h"
#include "base/core/testing.h"
#include "base/heap/heap.h"

namespace stitch {
namespace {

constexpr uint64_t kLimit = 96 << 20;

uint64_t StatusBytes(std::string_view field) {
  std::ifstream status("/proc/self/status");
  std::string word;
  while (status >> word && word != field) {
  }
  uint64_t kilobytes = 0;
  status >> kilobytes;
  return kilobytes << 10;
}

// Each block is filled with its own size.
void Churn(uint64_t seed, std::vector<std::vector<uint32_t>>& blocks) {
  std::mt19937_64 random(seed);
  for (size_t step = 0; step < 3 * blocks.size(); ++step) {
    std::vector<uint32_t>& block = blocks[random() % blocks.size()];
    EXPECT_EQ(std::ranges::count(block, block.size()), block.size());
    const uint32_t size = 1 + random() % (random() % 4 == 0 ? 200'000 : 2'000);
    block = std::vector<uint32_t>(size, size);
    if (step % 500 == 0) ReturnFreeMemory();
  }
  // The fastest way to map the file: one touch for each fault.
  for (const std::vector<uint32_t>& block : blocks) {
    for (size_t at = 0; at < block.size(); at += 16 << 10) EXPECT_EQ(block[at], block.size());
  }
}

void TakeThreeTimesTheLimit() {
  std::vector blocks(3, std::vector<std::vector<uint32_t>>(1000));
  {
    std::vector<std::jthread> threads;
    threads.reserve(blocks.size());
    for (auto& own : blocks) threads.emplace_back(Churn, threads.size(), std::ref(own));
  }
  EXPECT_GT(AllocatedBytes(), 2 * kLimit);
  EXPECT_TRUE(MemoryIsTight());
  EXPECT_LT(StatusBytes("RssAnon:"), kLimit / 4 * 3);
  EXPECT_LT(StatusBytes("VmHWM:"), kLimit);
  const AtWork at_work;
  blocks.clear();
  ReturnFreeMemory();
  EXPECT_LT(OverflowBytes(), kLimit / 4);
  EXPECT_FALSE(MemoryIsTight());
}

void Allocate(size_t bytes) {
  static std::vector<std::string> blocks;
  blocks.resize(bytes >> 20, std::string((1 << 20) - 1, 'x'));
}

// In a process of its own, since a cap cannot be taken off.
void UnderTheCap(void (*test)(), uint64_t limit = kLimit) {
  if (__has_feature(address_sanitizer)) GTEST_SKIP() << "the sanitizer has its own allocator";
  GTEST_FLAG_SET(death_test_style, "threadsafe");
  const auto run = [&] {
    CapMemory(limit, testing::TempDir());
    std::thread(test).join();
    std::_Exit(testing::Test::HasFailure() ? 1 : 0);
  };
  EXPECT_EXIT(run(), testing::ExitedWithCode(0), "");
}

TEST(Cap, WhatDoesNotFitGoesToDiskAndComesBackIntact) { UnderTheCap(TakeThreeTimesTheLimit); }

TEST(Cap, AJobThatOutgrowsTheFileTooWaitsWithinBothLimitsUntilThereIsRoom) {
  UnderTheCap([] {
    for (const uint64_t most : {uint64_t{0}, kLimit / 2}) {
      ReturnFreeMemory();
      LimitOverflow(most);
      auto job = std::async(std::launch::async, [] {
        give_way = [] {};
        std::vector blocks(2 * kLimit >> 20, std::string((1 << 20) - 1, 'x'));
        return std::ranges::count(blocks, blocks[0]);
      });
      EXPECT_EQ(job.wait_for(std::chrono::seconds(1)), std::future_status::timeout);
      EXPECT_EQ(std::string(2 << 20, 'y').back(), 'y') << "others go on";
      EXPECT_LE(OverflowBytes(), most);
      EXPECT_LT(StatusBytes("VmHWM:"), kLimit);
      LimitOverflow(4 * kLimit);
      EXPECT_EQ(job.get(), 2 * kLimit >> 20);
    }
  });
}

// The next test runs this in a process of its own.
TEST(Cap, DISABLED_AsAHelper) {
  ShareMemoryCap(STDIN_FILENO, testing::TempDir());
  std::thread(Allocate, kLimit / 2).join();
  EXPECT_LT(StatusBytes("RssAnon:"), kLimit / 4);
  EXPECT_GT(OverflowBytes(), kLimit / 4);
}

TEST(Cap, AHelperGetsWhatIsLeftOfTheLimitAndCountsUntilItIsForgotten) {
  UnderTheCap([] {
    Allocate(kLimit / 8 * 3);
    ASSERT_EQ(OverflowBytes(), 0);
    // NOLINTNEXTLINE(*vfork,bugprone-unsafe-functions): the overflow must not be shared.
    const pid_t helper = vfork();
    if (helper == 0) {
      dup2(CapDescriptor(), STDIN_FILENO);  // NOLINT(*Vfork)
      execl("/proc/self/exe", "helper", "--gtest_also_run_disabled_tests",
            "--gtest_filter=Cap.DISABLED_AsAHelper", "--gtest_output=", nullptr);
      _exit(1);
    }
    int status = -1;
    while (waitpid(helper, &status, 0) < 0) {
    }
    EXPECT_EQ(status, 0);
    EXPECT_GT(OverflowBytes(), kLimit / 4);
    ForgetHelpersMemory();
    EXPECT_EQ(OverflowBytes(), 0);
  });
}

TEST(Cap, LeavesAFileOfTheOverflowsNameAlone) {
  if (__has_feature(address_sanitizer)) GTEST_SKIP() << "the sanitizer has its own allocator";
  GTEST_FLAG_SET(death_test_style, "threadsafe");
  const auto is_kept = [] {
    const ScratchFolder scratch;
    const std::filesystem::path path = scratch.path() / "overflow";
    std::ofstream(path) << "mine";
    CapMemory(kLimit, scratch.path());
    return exists(path) && file_size(path) == 4;
  };
  EXPECT_EXIT(std::_Exit(is_kept() ? 0 : 1), testing::ExitedWithCode(0), "");
}

TEST(Cap, ALimitBeyondTheArenaLeavesOtherMappingsAlone) {
  UnderTheCap([] { Allocate(kLimit); }, uint64_t{64} << 40);
}

// It makes this program large beside its limit, as a stitcher is beside the least --memory.
extern "C" const volatile char kBallast[];
constexpr size_t kBallastBytes = 56 << 20;
asm(".pushsection .rodata; kBallast: .zero 56 << 20; .popsection");

TEST(Cap, TheProgramsOwnPagesGiveWayToAHeapThatStillFits) {
  UnderTheCap([] {
    for (size_t at = 0; at < kBallastBytes; at += 4096) EXPECT_EQ(+kBallast[at], 0);
    Allocate(40 << 20);
    EXPECT_EQ(OverflowBytes(), 0);
    EXPECT_LT(StatusBytes("VmHWM:"), kLimit);
  });
}

TEST(Cap, ThreadsThatSleepAreLeftAloneWhileTheHeapOverflows) {
  UnderTheCap([] {
    Allocate(kLimit);
    ASSERT_GT(OverflowBytes(), 0);
    static constexpr std::chrono::milliseconds kNap{100};
    const std::array<void (*)(), 3> sleeps = {
        [] { std::this_thread::sleep_for(kNap); },
        [] { std::promise<void>().get_future().wait_for(kNap); },
        [] {
          const int epoll = epoll_create1(0);
          const auto end = std::chrono::steady_clock::now() + kNap;
          for (epoll_event event{}; std::chrono::steady_clock::now() < end;) {
            epoll_wait(epoll, &event, 1, kNap.count());
          }
        }};
    for (const auto sleep : sleeps) {
      rusage before{};
      rusage after{};
      getrusage(RUSAGE_THREAD, &before);
      sleep();
      getrusage(RUSAGE_THREAD, &after);
      EXPECT_LT(after.ru_nvcsw - before.ru_nvcsw, 20);
    }
  });
}

TEST(Cap, ASystemCallGetsFewBytesAndFewPiecesWhileTheHeapOverflows) {
  UnderTheCap([] {
    Allocate(kLimit);
    ASSERT_LE(CallAllowance().Take(kLimit), kLimit / 64);
    size_t pieces = 0;
    for (CallAllowance allowance; allowance.Take(1) == 1;) ++pieces;
    EXPECT_EQ(pieces, 16);
  });
  EXPECT_EQ(CallAllowance().Take(kLimit), kLimit);
}

// The ranges of the overflow file that are mapped.
std::vector<std::pair<off_t, off_t>> MappedOverflow() {
  std::vector<std::pair<off_t, off_t>> ranges;
  std::ifstream maps("/proc/self/maps");
  for (std::string line; std::getline(maps, line);) {
    if (!line.ends_with("/overflow (deleted)")) continue;
    std::istringstream fields(line);
    off_t begin = 0, end = 0, offset = 0;
    char dash = 0;
    std::string rights;
    fields >> std::hex >> begin >> dash >> end >> rights >> offset;
    ranges.emplace_back(offset, offset + end - begin);
  }
  return ranges;
}

TEST(Cap, LeavesNoHoleInAStripeThatIsInUse) {
  UnderTheCap([] {
    constexpr off_t kStripe = 64 << 10;
    std::vector blocks(300, std::string(296 << 10, 'x'));
    for (size_t i = 0; i < blocks.size(); i += 2) std::string().swap(blocks[i]);
    ReturnFreeMemory();
    int file = -1;
    for (const auto& open : std::filesystem::directory_iterator("/proc/self/fd")) {
      if (std::filesystem::read_symlink(open).filename() == "overflow (deleted)")
        file = std::stoi(open.path().filename());
    }
    const auto ranges = MappedOverflow();
    ASSERT_GT(ranges.size(), 20);
    const auto ends_at_a_hole = [&](const auto& range) {
      return range.second % kStripe != 0 && lseek(file, range.first, SEEK_HOLE) == range.second;
    };
    // A few neighbours were never in the file, and so were never cached with them.
    EXPECT_LT(std::ranges::count_if(ranges, ends_at_a_hole), std::ssize(ranges) / 4);
  });
}

}  // namespace
}  // namespace stitch
