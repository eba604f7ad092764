#include "analysis/slice/trace_test.h"

namespace stitch {
namespace {

using enum SocketState;

constexpr Nanos kAboutASecond = 1'000'000;  // Units.

// The listener changes at those seconds. Returns what the request at the 30th says, in seconds.
Nanos NotListening(const std::vector<std::pair<Nanos, SocketState>>& changes, int port = 80) {
  Trace trace;
  const Id server = trace.Thread("server");
  for (const auto& [second, state] : changes) {
    trace.At(second * kAboutASecond)
        .Add({.thread = server,
              .value = port,
              .type = Type::kState,
              .flags = static_cast<uint8_t>(state)});
  }
  for (const Nanos second : {30, 31}) {
    const Id client = trace.Inbound(80);
    trace.At(second * kAboutASecond).Read(server, client);
    trace.At(second * kAboutASecond + 100).Write(server, client);
  }
  const Sliced sliced = trace.Slice();
  EXPECT_EQ(sliced.hops.at(1).not_listening, 0);
  const Nanos told = sliced.hops[0].not_listening;
  return told == kNeverListened ? told : told / (kAboutASecond * kUnit);
}

TEST(Listeners, TheFirstRequestTellsForHowLongThereWasNone) {
  EXPECT_EQ(NotListening({{9, kNotListening}, {29, kListening}}), 20);
  EXPECT_EQ(NotListening({{9, kNotListening}, {10, kListening}, {29, kListening}}), 1);
  EXPECT_EQ(NotListening({{9, kNotListening}, {29, kListening}}, 81), 0);
  EXPECT_EQ(NotListening({{28, kListening}, {29, kNotListening}}), 0) << "one took over";
}

TEST(Listeners, ANewOneEndsAnOutageOnlyIfClientsComeAtOnce) {
  EXPECT_EQ(NotListening({{29, kListening}}), kNeverListened);
  EXPECT_EQ(NotListening({{10, kListening}}), 0);
}

}  // namespace
}  // namespace stitch
