#include "query/isolated/isolated_answerer.h"

#include <fcntl.h>
#include <sys/socket.h>
#include <sys/wait.h>

#include <array>
#include <atomic>
#include <future>
#include <map>

#include "base/runtime/lifetime.h"
#include "base/system/channel.h"
#include "base/system/marked_work.h"
#include "query/answers/ask_codec.h"
#include "query/answers/awaited.h"
#include "query/answers/words.h"
#include "query/isolated/protocol.h"
#include "trace/protocol/rpc.h"

namespace stitch {
namespace {

using namespace isolated;

constexpr std::chrono::milliseconds kLookForAsker(100);
// A page or a scrape asks the same again and again, and each death costs the other questions their
// work so far.
constexpr int kTicksToRefuseFatal = 30;
constexpr int kMostTries = 6;
// Deaths that name no question: a kill for lack of memory, or a crash in damaged memory.
constexpr int kMostUnexplainedDeaths = 2;

Frame Refusal(pb::AskReply::Status status, const std::string& error) {
  pb::AskReply reply;
  reply.set_status(status);
  reply.set_error(error);
  return {.message = Pack(reply)};
}

std::string EndingOf(int status) {
  return WIFSIGNALED(status)
             ? fmt::format("was ended by a signal ({})", strsignal(WTERMSIG(status)))
             : fmt::format("ended with exit code {}", WEXITSTATUS(status));
}

}  // namespace

// For the loop only.
class IsolatedAnswerer::Supervisor {
 public:
  struct Asked {
    pb::IsolatedAsk request;
    std::function<void(Frame reply)> done;  // Empty once it is forgotten.
    int ticks = 0;
    int tries = 0;
    int unexplained_deaths = 0;
    std::string blame;  // What it did, if it has ended the process.
  };

  Supervisor(SystemLoop& loop, Network& network, Options options)
      : loop_(loop), network_(network), options_(std::move(options)) {}

  uint64_t NextNumber() { return ++numbers_; }  // For any thread.

  void Ask(uint64_t number, Asked asked) {
    const auto fatal = fatal_.find(asked.request.SerializeAsString());
    if (fatal != fatal_.end()) return asked.done(Refusal(pb::AskReply::FATAL, fatal->second.error));
    Send(number, std::move(asked));
  }

  void Forget(uint64_t number) {
    if (const auto asked = asked_.find(number); asked != asked_.end()) asked->second.done = nullptr;
    if (child_) child_->channel.Send({Frame::Kind::kCall, number, std::string(kForget)});
  }

  void Stop() {
    stopped_ = true;
    lifetime_.Reset();
    child_.reset();
    for (auto& [number, asked] : std::exchange(asked_, {})) Send(number, std::move(asked));
  }

 private:
  struct Child {
    Subprocess process;
    Descriptor crashes;
    Channel channel;
    Lifetime lifetime;
    int silent_ticks = 0;
  };
  struct Fatal {
    std::string error;
    int ticks = 0;
  };

  const Limits& LimitsOf(const Asked& asked) const {
    return asked.request.background() ? options_.in_background : options_.of_users;
  }

  void Send(uint64_t number, Asked asked) {
    if (!asked.done) return;
    try {
      if (stopped_) throw Error("this stitcher is stopping");
      if (!child_) Start();
    } catch (const Error& error) {
      return asked.done(Refusal(pb::AskReply::UNAVAILABLE, error.what()));
    }
    pb::IsolatedAsk request = asked.request;
    const Facts facts = options_.facts();
    request.set_clock_lead(facts.clock_lead);
    request.set_secret(facts.secret);
    request.set_cpu_limit(LimitsOf(asked).cpu);
    child_->channel.Send({Frame::Kind::kCall, number, std::string(kAsk), Pack(request)});
    ++asked.tries;
    asked.ticks = 0;
    asked_.emplace(number, std::move(asked));
    TickLater();
  }

  void Start() {
    constexpr std::string_view kAction = "start the process that answers";
    std::array<int, 2> ends{};
    Must(socketpair(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0, ends.data()), kAction);
    const Descriptor ours(ends[0], kAction), theirs(ends[1], kAction);
    Must(pipe2(ends.data(), O_CLOEXEC | O_NONBLOCK), kAction);
    Descriptor crashes(ends[0], kAction);
    const Descriptor crash_pipe(ends[1], kAction);
    std::vector descriptors{theirs.get(), crash_pipe.get()};
    std::ranges::copy(options_.extra_descriptors, std::back_inserter(descriptors));
    // NOLINTNEXTLINE(modernize-make-unique): its members cannot be moved.
    child_.reset(new Child{
        {options_.arguments, descriptors},
        std::move(crashes),
        {loop_, ours, [this](Frame frame) { Receive(std::move(frame)); }, [this] { OnDeath(); }}});
  }

  void Receive(Frame frame) {
    child_->silent_ticks = 0;
    if (frame.kind == Frame::Kind::kCall) return Relay(std::move(frame));
    const auto asked = asked_.extract(frame.call);
    if (asked && asked.mapped().done) asked.mapped().done(std::move(frame));
  }

  void Relay(Frame frame) {
    const auto call = Unpack<pb::RelayedCall>(frame.message);
    if (!call || frame.message.parts.empty()) return child_->process.Kill();
    frame.message.head = frame.message.parts.back().view();
    frame.message.parts.pop_back();
    network_.Call(call->address(), static_cast<Network::Lane>(call->lane()), call->method(),
                  std::move(frame.message), call->timeout(),
                  child_->lifetime.Guard([this, number = frame.call](std::optional<Message> reply) {
                    child_->channel.Send({reply ? Frame::Kind::kReply : Frame::Kind::kFailure,
                                          number, "", std::move(reply).value_or(Message())});
                  }));
  }

  void TickLater() {
    if ((asked_.empty() && fatal_.empty()) || std::exchange(ticking_, true)) return;
    loop_.After(options_.tick, lifetime_.Guard([this] {
      ticking_ = false;
      Tick();
      TickLater();
    }));
  }

  void Tick() {
    for (auto& [question, fatal] : fatal_) ++fatal.ticks;
    std::erase_if(fatal_, [](const auto& one) { return one.second.ticks > kTicksToRefuseFatal; });
    if (asked_.empty()) return;
    bool stuck = ++child_->silent_ticks > options_.most_silent_ticks;
    for (auto& [number, asked] : asked_) {
      if (++asked.ticks <= LimitsOf(asked).ticks) continue;
      asked.blame = "took too long";
      stuck = true;
    }
    stuck ? child_->process.Kill() : child_->channel.Send({.text = std::string(kPing)});
  }

  void OnDeath() {
    const int status = child_->process.End();
    for (Crash crash; read(child_->crashes.get(), &crash, sizeof crash) == sizeof crash;) {
      if (asked_.contains(crash.work)) asked_.at(crash.work).blame = CauseOf(crash);
    }
    child_.reset();
    std::map<uint64_t, Asked> all = std::exchange(asked_, {});
    const auto blamed =
        std::ranges::find_if(all, [](auto& one) { return !one.second.blame.empty(); });
    const std::string how = blamed != all.end() ? Describe(blamed->second)
                                                : "the process that answers " + EndingOf(status);
    Log("{}", how);
    options_.on_death(how);
    for (auto& [number, asked] : all) {
      asked.unexplained_deaths += blamed == all.end() && WIFSIGNALED(status);
      if (!asked.blame.empty()) {
        Condemn(asked);
      } else if (asked.done && asked.unexplained_deaths >= kMostUnexplainedDeaths) {
        asked.done(Refusal(pb::AskReply::FATAL, how));
      } else if (asked.done && asked.tries >= kMostTries) {
        asked.done(Refusal(pb::AskReply::UNAVAILABLE, how));
      } else {
        Send(number, std::move(asked));
      }
    }
    TickLater();
  }

  static std::string Describe(const Asked& asked) {
    return fmt::format("the answer to \"{}\" {}",
                       Printable(asked.request.question().name().substr(0, 64)), asked.blame);
  }

  void Condemn(const Asked& asked) {
    const std::string error =
        Describe(asked) + ", and was given up. Another range may help. Nothing is lost";
    if (asked.done) asked.done(Refusal(pb::AskReply::FATAL, error));
    // Background work has pauses of its own, and counts each failure.
    if (!asked.request.background()) fatal_[asked.request.SerializeAsString()] = {error};
  }

  SystemLoop& loop_;
  Network& network_;
  const Options options_;
  std::atomic<uint64_t> numbers_ = 0;
  std::unique_ptr<Child> child_;
  std::map<uint64_t, Asked> asked_;  // Those that the child is at, by number.
  std::map<std::string, Fatal> fatal_;
  bool ticking_ = false;
  bool stopped_ = false;
  Lifetime lifetime_;
};

IsolatedAnswerer::IsolatedAnswerer(SystemLoop& loop, Network& network, Options options)
    : loop_(loop), supervisor_(std::make_shared<Supervisor>(loop, network, std::move(options))) {}

IsolatedAnswerer::~IsolatedAnswerer() { Stop(); }

void IsolatedAnswerer::Stop() {
  loop_.Await([this] { supervisor_->Stop(); });
}

Page IsolatedAnswerer::Ask(const Question& question) { return Ask(question, false); }

Page IsolatedAnswerer::AskInBackground(const Question& question) { return Ask(question, true); }

Page IsolatedAnswerer::Ask(const Question& question, bool background) {
  AwaitedAnswer::RequireWaiting();
  const auto promise = std::make_shared<std::promise<Frame>>();
  std::future<Frame> future = promise->get_future();
  Supervisor::Asked asked{.done = [promise](Frame reply) { promise->set_value(std::move(reply)); }};
  *asked.request.mutable_question() = EncodeQuestion(question);
  asked.request.set_background(background);
  const uint64_t number = supervisor_->NextNumber();
  loop_.Post([supervisor = supervisor_, number, asked] { supervisor->Ask(number, asked); });
  const auto forget = [&loop = loop_, supervisor = supervisor_, number](const void* = nullptr) {
    loop.Post([supervisor, number] { supervisor->Forget(number); });
  };
  try {
    while (future.wait_for(kLookForAsker) != std::future_status::ready)
      AwaitedAnswer::RequireWaiting();
  } catch (const Error&) {
    forget();
    throw;
  }
  const Frame reply = future.get();
  Page page = DecodeAnswer(Unpack<pb::AskReply>(reply.message).value_or(pb::AskReply()),
                           reply.message.parts);
  if (reply.text == kHoldsRoom) page.room = AnswerRoom::Reservation(this, forget);
  return page;
}

}  // namespace stitch
