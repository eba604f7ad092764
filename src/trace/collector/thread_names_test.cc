#include "trace/collector/thread_names.h"

#include <gtest/gtest.h>
#include <unistd.h>

#include <algorithm>

namespace stitch {
namespace {

// No code is searched for a process with no number.
thread_record Named(std::string_view name, uint32_t pid = 0) {
  thread_record thread{.pid = pid};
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
        "dbwriter",        "Thread-3 (work)", "bio_lazy_free",   "batch-notifier",
        "logger",          "connection"}) {
    EXPECT_EQ(names.NameOf(Named(name)), name);
  }
}

TEST(ThreadNames, AUsersTextGoes) {
  ThreadNames names;
  EXPECT_EQ(names.NameOf(Named("marguerite")), "*");
  EXPECT_EQ(names.NameOf(Named("req-bob-17")), "req-*-17");
  EXPECT_EQ(names.NameOf(Named("export for wilhelmina")), "export for *");
  EXPECT_EQ(names.NameOf(Named("userMcDonald")), "*");
  EXPECT_EQ(names.NameOf(Named("job Иван")), "job *");
  EXPECT_EQ(names.NameOf(Named("job xKqZpLm")), "job *");
}

TEST(ThreadNames, AUsersNameGoesThoughItIsACommonWord) {
  EXPECT_EQ(ThreadNames().NameOf(Named("export-bill")), "export-*");
}

TEST(ThreadNames, ThoseOfProgramsAndOfTheKernelStay) {
  ThreadNames names;
  EXPECT_EQ(names.NameOf(Named("zorblax-1")), "*-1");
  thread_record thread = Named("zorblax-2");
  std::ranges::copy("zorblax.bin", thread.program);
  EXPECT_EQ(names.NameOf(thread), "zorblax-2");
  thread = Named("ksoftirqd/3");
  thread.of_kernel = 1;
  EXPECT_EQ(names.NameOf(thread), "ksoftirqd/3");
}

TEST(ThreadNames, WordsOfTheProgramsCodeAreShownOnceFound) {
  std::string user = "vqxjuvwzyk";
  std::ranges::rotate(user, user.begin() + getpid() % 3 + 3);
  const uint32_t pid = getpid();
  EXPECT_EQ(FindInCode(pid, {"quuxle", user}), Words{"quuxle"});
  ThreadNames names;
  EXPECT_EQ(names.NameOf(Named("Quuxle-1", pid)), "*-1");
  while (!names.TakeNews()) std::this_thread::sleep_for(std::chrono::milliseconds(1));
  EXPECT_EQ(names.NameOf(Named("Quuxle-2", pid)), "Quuxle-2");
  EXPECT_EQ(names.NameOf(Named(user, pid)), "*");
}

}  // namespace
}  // namespace stitch
