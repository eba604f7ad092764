#include "trace/collector/signal_relay.h"

#include <gtest/gtest.h>

#include <csignal>

namespace stitch {
namespace {

signal_history SentAt(std::initializer_list<Nanos> milliseconds, uint32_t sender = 1) {
  signal_history history{};
  for (const Nanos time : milliseconds) {
    history.senders[history.count % SIGNAL_TIMES] = sender;
    history.times[history.count++ % SIGNAL_TIMES] = time * kMillisecond;
  }
  return history;
}

TEST(SignalRelay, PassesOnWhatAFrozenCollectorGotAloneBeforeItsGroupDid) {
  EXPECT_EQ(SignalRelay().Owed(SIGTERM, SentAt({1000, 2000}), SentAt({2000}), 3 * kSecond), 1);
  EXPECT_EQ(SignalRelay().Owed(SIGTERM, SentAt({1000}), SentAt({2000}), 3 * kSecond), 1);
}

TEST(SignalRelay, PassesOnNothingThatTheCommandGotAtAboutThatTime) {
  EXPECT_EQ(SignalRelay().Owed(SIGTERM, SentAt({1000, 1001}), SentAt({1050}), 3 * kSecond), 0);
  EXPECT_EQ(SignalRelay().Owed(SIGTERM, SentAt({1000, 2000}), SentAt({950, 2000}), 3 * kSecond), 0);
}

TEST(SignalRelay, PassesOnEachOnce) {
  SignalRelay relay;
  const signal_history ours = SentAt({1000, 1000, 1090});
  EXPECT_EQ(relay.Owed(SIGRTMIN, ours, {}, 1100 * kMillisecond), 2);
  EXPECT_EQ(relay.Owed(SIGRTMIN, ours, {}, 1100 * kMillisecond), 0);
  EXPECT_EQ(relay.Owed(SIGRTMIN, ours, {}, 1190 * kMillisecond), 1);
}

TEST(SignalRelay, PassesOnWhatTheKernelSideDidNotSee) {
  SignalRelay relay;
  EXPECT_EQ(relay.Owed(SIGURG, {}, {}, kSecond), 1);
  EXPECT_EQ(relay.Owed(SIGURG, SentAt({2000}), SentAt({2000}), 3 * kSecond), 0);
}

TEST(SignalRelay, PassesOnWhatTheCommandGotOnlyFromAnotherSender) {
  EXPECT_EQ(SignalRelay().Owed(SIGUSR1, SentAt({1000}), SentAt({990, 1010}, 2), 3 * kSecond), 1);
}

}  // namespace
}  // namespace stitch
