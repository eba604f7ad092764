#include "trace/collector/languages/readers.h"

#include <fcntl.h>
#include <gtest/gtest.h>
#include <sys/socket.h>
#include <sys/wait.h>

#include <fstream>
#include <random>
#include <set>

#include "trace/collector/languages/frames.h"
#include "trace/collector/languages/java/methods.h"
#include "trace/collector/languages/scripts/script_reader.h"
#include "trace/collector/stacks/unwinder.h"

namespace stitch {
namespace {

TEST(RuntimeNames, AJavaClassIsTheApplicationsUnlessItsPackageIsALibrarys) {
  const auto frame = [](const char* type) { return JavaFrame(type, "add", true).value(); };
  EXPECT_EQ(frame("com/shop/Cart").name, "com.shop.Cart.add");
  EXPECT_TRUE(frame("com/shop/Cart").own);
  EXPECT_TRUE(frame("javashop/Cart").own);
  EXPECT_FALSE(frame("java/util/Cart").own);
  EXPECT_FALSE(frame("io/netty/Cart").own);
  EXPECT_FALSE(frame("org/apache/commons/Cart").own);
  EXPECT_TRUE(frame("org/apache/solr/Cart").own);
  EXPECT_FALSE(JavaFrame("com/shop/Cart$$Lambda+0x00007f3a", "run", false).has_value());
}

TEST(RuntimeNames, ThoseMadeAtRunTimeKeepOnlyCommonWords) {
  EXPECT_EQ(JavaFrame("check_kowalska", "run", false).value().name, "check_*.run");
  EXPECT_EQ(JavaFrame("Kowalska+0x7f3a", "run", true).value().name, "*.run");
  EXPECT_FALSE(JavaFrame("jdk/proxy1/$Proxy0", "run", false).value().own);
  EXPECT_EQ(FrameOf("pay_4929173065021187", CodeSource::kApplication).name, "pay_*");
  EXPECT_EQ(FrameOf("X25519.sign", CodeSource::kApplication).name, "X25519.sign");
  EXPECT_FALSE(FrameOf("two\nlines", CodeSource::kApplication).named);
}

// A real runtime that has no function of its own, stopped once it has printed a line.
class GarbageStacks : public testing::TestWithParam<const char*> {
 protected:
  static constexpr Id kProcess = 1;
  static constexpr size_t kWords = 512;

  void SetUp() override {
    std::array<int, 2> ends{};
    ASSERT_EQ(socketpair(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0, ends.data()), 0);
    line_ = Descriptor(ends[0], "");
    pid_ = fork();
    if (pid_ == 0) {
      for (const int standard : {0, 1, 2}) dup2(ends[1], standard);
      _exit(execl("/bin/sh", "sh", "-c", GetParam(), nullptr));
    }
    close(ends[1]);
    char letter = 0;
    ASSERT_EQ(read(line_.get(), &letter, 1), 1);
    kill(pid_, SIGSTOP);
    waitpid(pid_, nullptr, WUNTRACED);
    memory_ = std::make_unique<ProcessMemory>(pid_);
    ListWrittenPages();
  }

  void TearDown() override { End(); }

  void End() {
    if (pid_ <= 0 || std::exchange(ended_, true)) return;
    kill(pid_, SIGKILL);
    waitpid(pid_, nullptr, 0);
  }

  void ListWrittenPages() {
    std::ifstream maps(fmt::format("/proc/{}/maps", pid_));
    uint64_t start = 0, end = 0;
    char dash = 0;
    for (std::string rest; maps >> std::hex >> start >> dash >> end && std::getline(maps, rest);) {
      if (rest[2] != 'w' || rest[4] != 'p') continue;
      for (end = std::min(end, start + (4 << 20)); start < end; start += 8 * kWords) {
        if (std::ranges::count(Page(start), 0) < 400) pages_.push_back(start);
      }
    }
    ASSERT_FALSE(pages_.empty());
  }

  std::vector<uint64_t> Page(uint64_t address) const { return memory_->Words(address, kWords); }
  uint64_t AnyPage() { return pages_[random_() % pages_.size()]; }

  // Real pointers in wrong places lead further than random numbers do.
  void ShufflePages(size_t count) {
    const Descriptor memory(open(fmt::format("/proc/{}/mem", pid_).c_str(), O_WRONLY), "open it");
    while (count-- > 0) {
      const uint64_t page = AnyPage();
      std::vector<uint64_t> words = Page(page);
      for (int swaps = 0; swaps < 64; ++swaps)
        words[random_() % kWords] = words[random_() % kWords];
      ASSERT_GT(pwrite(memory.get(), words.data(), 8 * kWords, static_cast<off_t>(page)), 0);
    }
  }

  // Any page passes for a stack, and any place for an instruction. Returns how many frames had
  // names.
  int UnwindMany(Unwinder& unwinder) {
    int named = 0;
    for (int round = 0; round < 1500; ++round) {
      const uint64_t sp = AnyPage();
      const std::vector<uint64_t> words = Page(sp);
      std::vector<uint64_t> trail(words.begin(), words.begin() + 16);
      for (uint64_t& code : trail) {
        code = plan_.kind != PLAN_SCRIPT
                   ? checked_frame(code, memory_->Word(code + plan_.python.file),
                                   memory_->Word(code + plan_.python.name))
               : plan_.script.php_top != 0 ? php_place(*memory_, code)
                                           : ruby_place(*memory_, code);
      }
      const StackCopy stack{.process = kProcess,
                            .pid = static_cast<uint32_t>(pid_),
                            .ip = AnyPage() + random_() % (8 * kWords),
                            .sp = sp,
                            .bp = sp + 8 * (random_() % kWords),
                            .bytes = {reinterpret_cast<const uint8_t*>(words.data()), 8 * kWords},
                            .trail = trail};
      const auto frames = unwinder.Unwind(stack, Unwinder::Files::kMayRead);
      for (const StackFrame& frame : frames.value_or(std::vector<StackFrame>())) {
        named += frame.named;
        if (frame.named && frame.own) own_.insert(frame.name);
      }
    }
    return named;
  }

  pid_t pid_ = 0;
  bool ended_ = false;
  Descriptor line_;
  std::unique_ptr<ProcessMemory> memory_;
  std::vector<uint64_t> pages_;
  std::mt19937_64 random_;
  runtime_plan plan_{};
  std::set<std::string> own_;
};

TEST_P(GarbageStacks, InventNoFunctionAndTheirReaderOutlivesItsProcess) {
  Readers readers([&](Id, const runtime_plan& plan) { plan_ = plan; });
  Unwinder unwinder(&readers);
  UnwindMany(unwinder);
  EXPECT_TRUE(unwinder.ReadsMemoryOf(kProcess));
  EXPECT_FALSE(readers.blind());
  EXPECT_EQ(own_, std::set<std::string>());

  // Now its memory says anything, so all that is asked is an answer.
  ShufflePages(pages_.size());
  Readers later_readers([](Id, const runtime_plan&) {});
  Unwinder later(&later_readers);
  UnwindMany(later);
  readers.Of(kProcess)->Forget();
  UnwindMany(unwinder);

  End();
  if (RuntimeReader* reader = readers.Of(kProcess)) reader->Forget();
  EXPECT_EQ(UnwindMany(unwinder), 0);
}

INSTANTIATE_TEST_SUITE_P(Runtimes, GarbageStacks,
                         testing::Values("exec jdb -J-XX:-UsePerfData",
                                         "exec /usr/bin/python3 -Suc 'print(); input()'",
                                         "exec php -r 'echo 1; fgets(STDIN);'",
                                         "exec ruby -e 'STDOUT.syswrite 1; gets'",
                                         "exec node -e 'console.log(); process.stdin.resume()'"));

}  // namespace
}  // namespace stitch
