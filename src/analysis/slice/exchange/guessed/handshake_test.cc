#include <gmock/gmock.h>

#include "analysis/slice/trace_test.h"
#include "base/core/known_bug.h"

namespace stitch {
namespace {

constexpr Nanos kMilliseconds = kMillisecond / kUnit;

// The frame of a whole message inside TLS.
Event Message(Id thread, Id socket, Op op, uint32_t position) {
  constexpr uint8_t kFlags = kFrameInTls | kFrameBegins | kFrameEnds;
  const uint16_t detail = FrameDetail{Framing::kHttp1}.Pack();
  return {0, thread, socket, position, 0, Type::kFrame, op, kFlags, detail};
}

enum class Sight : uint8_t { kSizes, kRecords, kPlaintext };

struct Server {
  Sight sight;
  bool reads_headers;  // It reads a record's header by itself.
  bool sends_tickets;
};

// A handshake of TLS 1.3 and three requests, with a pause before one of the steps.
class Dialogue {
 public:
  using Outline = std::array<Nanos, 3>;  // A request's position, start and end.

  Dialogue(Server server, int paused, Nanos pause)
      : server_(server), paused_(paused), pause_(pause) {
    Receive(517, true);
    Send(873, true);
    const int flight_sent = steps_;
    Receive(64, true);
    awaited_end_ = paused == flight_sent || paused == flight_sent + 1;
    if (server.sends_tickets) Send(574, true);
    for (const Nanos position : {581, 701, 821}) {
      const Nanos start = Receive(120, false);
      asked_.push_back({position, start, Send(300, false)});
    }
  }

  bool has_paused() const { return paused_ < steps_; }
  // Whether the pause came between the server's flight and its next read.
  bool awaited_end() const { return awaited_end_; }
  const std::vector<Outline>& asked() const { return asked_; }

  std::vector<Outline> Listed(bool with_guesses = true) {
    const Sliced sliced = trace_.At(now_ + 1000 * kMilliseconds).Slice();
    std::vector<Outline> listed;
    for (const Hop& hop : sliced.hops) {
      if (!(hop.flags & kHopSetUp) && (with_guesses || !hop.doubts.Has(Doubt::kGuessedBounds)))
        listed.push_back({hop.link.position, hop.start, hop.end});
    }
    return listed;
  }

 private:
  Nanos Step() {
    trace_.At(now_ += steps_++ == paused_ ? pause_ : kMilliseconds);
    return kOrigin + now_ * kUnit;
  }

  void TellOfSetUp() {
    if (server_.sight != Sight::kSizes)
      trace_.Frame(loop_, Framing::kUnknown, kFrameInTls | kFrameControl);
  }

  void TellOfMessage(Op op, uint32_t position) {
    if (server_.sight == Sight::kPlaintext) trace_.Add(Message(loop_, socket_, op, position));
  }

  Nanos Receive(int32_t size, bool set_up) {
    const Nanos arrival = Step();
    trace_.Arrive(socket_, size);
    const int32_t header = server_.reads_headers ? 5 : 0;
    for (const int32_t part : {header, size - header}) {
      if (part == 0) continue;
      Step();
      trace_.Read(loop_, socket_, part);
      if (set_up) TellOfSetUp();
    }
    if (!set_up) TellOfMessage(Op::kRead, read_);
    read_ += size;
    return arrival;
  }

  Nanos Send(int32_t size, bool set_up) {
    const Nanos departure = Step();
    if (!set_up) TellOfMessage(Op::kWrite, written_);
    trace_.Write(loop_, socket_, size);
    if (set_up) TellOfSetUp();
    trace_.Poll(loop_);
    written_ += size;
    return departure;
  }

  const Server server_;
  const int paused_;
  const Nanos pause_;
  Trace trace_;
  const Id loop_ = trace_.Thread("loop");
  const Id socket_ = trace_.Inbound();
  int steps_ = 0;
  bool awaited_end_ = false;
  Nanos now_ = 0;
  uint32_t read_ = 0;
  uint32_t written_ = 0;
  std::vector<Outline> asked_;
};

using PausedHandshakes = testing::TestWithParam<std::tuple<Sight, bool, bool>>;
INSTANTIATE_TEST_SUITE_P(, PausedHandshakes,
                         testing::Combine(testing::Values(Sight::kSizes, Sight::kRecords,
                                                          Sight::kPlaintext),
                                          testing::Bool(), testing::Bool()));

TEST_P(PausedHandshakes, LoseNoRequestAndAddNone) {
  const auto [sight, reads_headers, sends_tickets] = GetParam();
  for (const Nanos pause : {250, 1250, 11'000}) {
    for (int step = 1;; ++step) {
      Dialogue dialogue({sight, reads_headers, sends_tickets}, step, pause * kMilliseconds);
      if (!dialogue.has_paused()) break;
      if (sight == Sight::kSizes && dialogue.awaited_end()) continue;  // See the next test.
      EXPECT_EQ(dialogue.Listed(), dialogue.asked()) << pause << " ms before step " << step;
    }
  }
}

TEST(SlowHandshakes, AreNoRequestsThoughOnlySizesTell) {
  Dialogue dialogue({Sight::kSizes, false, true}, 3, 1250 * kMilliseconds);
  ASSERT_TRUE(dialogue.awaited_end());
  EXPECT_EQ(dialogue.Listed(false), dialogue.asked());
  const auto listed = dialogue.Listed();
  KnownBug("the hello is filed before the handshake's end shows what it was",
           [&] { EXPECT_EQ(listed, dialogue.asked()); });
}

TEST(QuickHandshakes, HideNoRequestThatComesBeforeTheTicketsAndIsHungUpOn) {
  Trace trace;
  const Id thread = trace.Thread("server"), client = trace.Inbound();
  trace.Receive(thread, client, 517).At(100).Write(thread, client, 1390);
  trace.At(200).Arrive(client, 80).Arrive(client, 150).Read(thread, client, 80);
  trace.At(300).Write(thread, client, 510).Read(thread, client, 150);
  trace.At(150'000).State(client, SocketState::kClosed, thread).Call(thread, Op::kClose, client);
  const std::vector<Hop> hops = trace.At(1'000'000).Slice().hops;
  EXPECT_EQ(std::ranges::count(hops, Status::kFailed, &Hop::status), 1);
}

TEST(PausedRecords, OfAFirstRequestAreNoStreamIfFramesTellOfIt) {
  Trace trace;
  const Id loop = trace.Thread("loop"), client = trace.Inbound();
  trace.At(10).Receive(loop, client);
  for (const uint32_t turn : {0, 1}) {
    const Nanos at = (1250 + 50 * turn) * kMilliseconds;
    trace.At(at).Receive(loop, client).Add(Message(loop, client, Op::kRead, 200 * turn));
    trace.At(at + 10).Add(Message(loop, client, Op::kWrite, 100 * turn)).Write(loop, client);
  }
  EXPECT_EQ(trace.At(3000 * kMilliseconds).Slice().hops.size(), 2);
}

}  // namespace
}  // namespace stitch
