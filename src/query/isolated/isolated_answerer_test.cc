#include "query/isolated/isolated_answerer.h"

#include <gmock/gmock.h>
#include <sys/mman.h>
#include <sys/resource.h>

#include <csignal>
#include <thread>

#include "base/system/subprocess.h"
#include "base/system/testing.h"
#include "query/answers/awaited.h"
#include "query/answers/results.h"
#include "query/isolated/answer_for_parent.h"

namespace stitch {
namespace {

using ::testing::HasSubstr;
using ::testing::ThrowsMessage;

constexpr std::string_view kChildsName = "answers-of-a-test";

int Recurse(volatile int* depth) {
  volatile int deeper = *depth + 1;
  return deeper < 0 ? 0 : Recurse(&deeper) + deeper;
}

// Each question is named after what its answer does.
class Misbehaving : public Answerer {
 public:
  explicit Misbehaving(Parent parent) : parent_(std::move(parent)) {}

  Page Ask(const Question& question) override {
    const std::string& name = question.name;
    volatile int number = 0;
    if (name == "fault") *static_cast<volatile int*>(forbidden_) = 1;
    if (name == "abort") STITCH_CHECK(false);
    if (name == "recurse") Recurse(&number);
    while (name == "spin") number = number ^ 1;
    while (name == "block") pause();
    if (name == "kill") raise(SIGKILL);
    if (name == "freeze") raise(SIGSTOP);
    if (name == "throw") throw std::out_of_range("no such hop");
    if (name == "usage") throw UsageError("wrong");
    if (name == "unknown") throw ResultsUnknown({3, 5}, "gone");
    if (name == "large") return {.room = room_.Reserve(2 << 20)};
    if (name == "facts") return {fmt::format("{} {}", parent_.secret(), parent_.now() < 0)};
    if (name == "call") return Call(question.parameters.at("address"));
    if (name == "await") AwaitTheAskersLeaving();
    if (name == "awaiting") return {std::to_string(awaiting_)};
    return {std::to_string(getpid())};
  }

 private:
  Page Call(const std::string& address) const {
    std::promise<std::optional<Message>> reply;
    parent_.loop.Post([&] {
      parent_.network.Call(address, Network::Lane::kBulk, "peer.hold",
                           {"head", {Bytes(std::string(3 << 20, 'x'))}}, 600 * kSecond,
                           [&](auto message) { reply.set_value(std::move(message)); });
    });
    const Message message = reply.get_future().get().value_or(Message{"none", {Bytes()}});
    return {message.head + std::string(message.parts.at(0).view())};
  }

  void AwaitTheAskersLeaving() try {
    for (++awaiting_;; std::this_thread::sleep_for(std::chrono::milliseconds(1)))
      AwaitedAnswer::RequireWaiting();
  } catch (const Error&) {
    --awaiting_;
  }

  Parent parent_;
  void* const forbidden_ = mmap(nullptr, 1, PROT_NONE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  AnswerRoom room_{3 << 20};
  std::atomic<int> awaiting_ = 0;
};

// The child is this program too. It leaves for AnswerForParent before any test begins.
class ChildsEntry : public ::testing::Environment {
  void SetUp() override {
    if (program_invocation_name != kChildsName) return;
    BecomeSubprocess(program_invocation_name);
    const rlimit no_dumps{};
    setrlimit(RLIMIT_CORE, &no_dumps);
    AnswerForParent(
        [](const Parent& parent) {
          static Misbehaving answerer(parent);
          return Answerers{answerer, answerer};
        },
        [] { return false; });
  }
};
const auto* const kEntry = ::testing::AddGlobalTestEnvironment(new ChildsEntry);

class Isolated : public ::testing::Test {
 protected:
  void Start() { answerer.emplace(*peer.loop, *peer.network, options); }
  std::string Ask(const std::string& name) { return answerer->Ask({name}).lines; }
  void ExpectFatal(const std::string& name, const std::string& words) {
    EXPECT_THAT([&] { Ask(name); }, ThrowsMessage<FatalQuestion>(HasSubstr(words)));
  }
  static void Until(const std::function<bool()>& holds) {
    while (!holds()) std::this_thread::sleep_for(std::chrono::milliseconds(1));
  }

  TestPeer peer;
  std::atomic<int> deaths = 0;
  IsolatedAnswerer::Options options{
      .arguments = {std::string(kChildsName), "--gtest_brief=1"},
      .facts = [] { return IsolatedAnswerer::Facts{INT64_MIN / 2, "secret"}; },
      .on_death = [this](const std::string&) { ++deaths; },
      .most_silent_ticks = INT_MAX};
  std::optional<IsolatedAnswerer> answerer;
};

TEST_F(Isolated, ErrorsKeepTheirKindsAndEndNoProcess) {
  Start();
  EXPECT_EQ(Ask("facts"), "secret true");
  EXPECT_THROW(Ask("usage"), UsageError);
  EXPECT_THROW(Ask("unknown"), ResultsUnknown);
  ExpectFatal("throw", "no such hop");
  EXPECT_EQ(deaths, 0);
}

TEST_F(Isolated, ACrashFailsOnlyItsQuestionAndIsNotRepeated) {
  Start();
  for (int expected = 0; const char* name : {"fault", "abort", "recurse"}) {
    const std::string before = Ask("pid");
    ExpectFatal(name, "crashed");
    ExpectFatal(name, "crashed");
    EXPECT_EQ(deaths, ++expected);
    EXPECT_NE(Ask("pid"), before);
  }
}

TEST_F(Isolated, AQuestionThatWasUnderWayBesideAFatalOneIsAnswered) {
  const std::string address = peer.Serve();
  std::atomic<int> calls = 0;
  peer.loop->Await([&] {
    peer.network->Handle("peer.hold", [&](Message request, const auto& respond) {
      if (++calls > 1) respond(std::move(request));
    });
  });
  Start();
  auto innocent = std::async([&] { return answerer->Ask({"call", {{"address", address}}}); });
  Until([&] { return calls == 1; });
  ExpectFatal("fault", "crashed");
  EXPECT_EQ(innocent.get().lines, "head" + std::string(3 << 20, 'x'));
}

TEST_F(Isolated, AnEndlessLoopEndsAtItsLimitOfCpu) {
  options.of_users.cpu = 200 * kMillisecond;
  Start();
  ExpectFatal("spin", "took too much CPU");
  EXPECT_NE(answerer->AskInBackground({"pid"}).lines, "");
}

TEST_F(Isolated, AQuestionThatBlocksEndsAtItsDeadline) {
  options.tick = kMillisecond;
  options.of_users.ticks = 50;
  Start();
  ExpectFatal("block", "took too long");
}

TEST_F(Isolated, AProcessThatStandsStillIsKilled) {
  options.tick = kMillisecond;
  options.most_silent_ticks = 50;
  options.of_users.ticks = INT_MAX;
  Start();
  ExpectFatal("freeze", "Killed");
}

TEST_F(Isolated, AQuestionGetsASecondTryAfterAKill) {
  Start();
  ExpectFatal("kill", "Killed");
  EXPECT_EQ(deaths, 2);
  EXPECT_NE(Ask("pid"), "");
}

TEST_F(Isolated, WorkEndsWhenItsAskerLeaves) {
  Start();
  std::atomic<bool> left = false;
  auto asker = std::async([&] {
    const AwaitedAnswer awaited([&] { return left.load(); });
    EXPECT_THROW(Ask("await"), Error);
  });
  Until([&] { return Ask("awaiting") == "1"; });
  left = true;
  asker.get();
  Until([&] { return Ask("awaiting") == "0"; });
  EXPECT_EQ(deaths, 0);
}

TEST_F(Isolated, AnAnswerKeepsItsRoomForAsLongAsItsPage) {
  Start();
  Page page = answerer->Ask({"large"});
  EXPECT_THROW(Ask("large"), NoRoom);
  page = {};
  // The child's thread may hold the room for a moment longer.
  Until([&] {
    try {
      return Ask("large").empty();
    } catch (const NoRoom&) {
      return false;
    }
  });
}

TEST_F(Isolated, StoppingLeavesNoProcess) {
  Start();
  const pid_t child = std::stoi(Ask("pid"));
  answerer->Stop();
  EXPECT_EQ(kill(child, 0), -1);
  EXPECT_THROW(Ask("pid"), Error);
}

}  // namespace
}  // namespace stitch
