#include "trace/collector/thread_names.h"

#include <gtest/gtest.h>
#include <unistd.h>

#include <algorithm>

#include "base/core/known_bug.h"

namespace stitch {
namespace {

// No code is searched for a process with no number.
thread_record Named(std::string_view name, bool in_doubt = true, uint32_t pid = 0) {
  thread_record thread{.pid = pid, .name_in_doubt = in_doubt};
  name.copy(thread.name, sizeof(thread.name) - 1);
  return thread;
}

TEST(ThreadNames, OrdinaryOnesStayAsTheyAre) {
  ThreadNames names;
  for (const char* name :
       {"compactor",       "http-nio-8080-e", "pool-1-thread-7", "tokio-runtime-w",
        "grpc-default-ex", "C2 CompilerThre", "HikariPool-1 ho", "ForkJoinPool.co",
        "nioEventLoopGro", "rocksdb:low",     "GC Thread#3",     "G1 Conc#0",
        "process reaper",  "Keep-Alive-Time", "libuv-worker",    "puma srv tp 001",
        "rdk:broker1",     "grpcpp_sync_ser", "jemalloc_bg_thd", ".NET TP Worker",
        "boundedElastic-", "kafka-producer-", "iou-wrk-12",      "cache-refresher",
        "dbwriter",        "Thread-3 (work)", "bio_lazy_free",   "ledger-notifier",
        "logger",          "connection"}) {
    EXPECT_EQ(names.NameOf(Named(name)), name);
  }
}

TEST(ThreadNames, AUsersTextGoesFromOneThatIsInDoubt) {
  ThreadNames names;
  EXPECT_EQ(names.NameOf(Named("marguerite")), "*");
  EXPECT_EQ(names.NameOf(Named("req-bob-17")), "req-*-17");
  EXPECT_EQ(names.NameOf(Named("export for wilhelmina")), "export for *");
  EXPECT_EQ(names.NameOf(Named("userMcDonald")), "*");
  EXPECT_EQ(names.NameOf(Named("job Иван")), "job *");
  EXPECT_EQ(names.NameOf(Named("job xKqZpLm")), "job *");
}

TEST(ThreadNames, AUsersNameThatIsACommonWordGoesFromOneInDoubt) {
  KnownBug("nothing tells a user called Bill from a bill",
           [] { EXPECT_EQ(ThreadNames().NameOf(Named("export-bill")), "export-*"); });
}

TEST(ThreadNames, APoolThatGrowsKeepsTheNameThatItBeganWith) {
  ThreadNames names;
  EXPECT_EQ(names.NameOf(Named("zorblax-1", false)), "zorblax-1");
  EXPECT_EQ(names.NameOf(Named("zorblax-2")), "zorblax-2");
  EXPECT_EQ(names.NameOf(Named("zorblaxes")), "*");
}

TEST(ThreadNames, WordsOfTheProgramsCodeAreShownOnceFound) {
  std::string user = "vqxjuvwzyk";
  std::ranges::rotate(user, user.begin() + getpid() % 3 + 3);
  const uint32_t pid = getpid();
  EXPECT_EQ(FindInCode(pid, {"quuxle", user}), Words{"quuxle"});
  ThreadNames names;
  EXPECT_EQ(names.NameOf(Named("Quuxle-1", true, pid)), "*-1");
  while (!names.TakeNews()) std::this_thread::sleep_for(std::chrono::milliseconds(1));
  EXPECT_EQ(names.NameOf(Named("Quuxle-2", true, pid)), "Quuxle-2");
  EXPECT_EQ(names.NameOf(Named(user, true, pid)), "*");
}

}  // namespace
}  // namespace stitch
