#include "query/isolated/answer_for_parent.h"

#include <atomic>
#include <csignal>
#include <map>
#include <mutex>
#include <system_error>

#include "base/system/channel.h"
#include "base/system/marked_work.h"
#include "base/system/thread_pool.h"
#include "query/answers/ask_codec.h"
#include "query/answers/awaited.h"
#include "query/isolated/protocol.h"
#include "trace/protocol/rpc.h"

namespace stitch {
namespace {

using namespace isolated;

// The parent's threads bound the questions. The rest is for those that nobody waits for any longer.
constexpr size_t kMostThreads = 32;

void TellParent(const Crash& crash) {
  std::ignore = write(kCrashPipe, &crash, sizeof crash);
  if (crash.signal == SIGXCPU) std::_Exit(1);  // That needs no core dump.
}

class Service final : public Network {
 public:
  explicit Service(const std::function<Answerers(const Parent&)>& make)
      : answerers_(make({*loop_, *this, [this] { return SteadyClock() + clock_lead_; },
                         [this] {
                           const std::lock_guard lock(mutex_);
                           return secret_;
                         }})) {
    loop_->Await([this] {
      channel_.emplace(
          *loop_, Descriptor(kChannel, "reach the stitcher"),
          [this](Frame frame) { Receive(std::move(frame)); }, [] { std::_Exit(0); });
    });
  }

  void Call(const std::string& address, Lane lane, std::string_view method, Message request,
            Nanos timeout, Done done) override {
    pb::RelayedCall call;
    call.set_address(address);
    call.set_lane(static_cast<uint32_t>(lane));
    call.set_method(std::string(method));
    call.set_timeout(timeout);
    request.parts.emplace_back(std::move(request.head));
    calls_[++last_call_] = std::move(done);
    Send({Frame::Kind::kCall, last_call_, "", Pack(call, std::move(request.parts))});
  }

  void Handle(std::string_view /*method*/, Handler /*handler*/) override { STITCH_CHECK(false); }

 private:
  struct Asked {
    std::atomic<bool> forgotten = false;
    AnswerRoom::Reservation room;
  };

  void Send(Frame frame) { channel_->Send(std::move(frame)); }  // NOLINT(*-optional-access)

  void Receive(Frame frame) {
    if (frame.kind != Frame::Kind::kCall) {
      const bool replied = frame.kind == Frame::Kind::kReply;
      calls_.extract(frame.call)
          .mapped()(replied ? std::optional(std::move(frame.message)) : std::nullopt);
    } else if (frame.text == kAsk) {
      Ask(frame.call, Unpack<pb::IsolatedAsk>(frame.message).value_or(pb::IsolatedAsk()));
    } else if (frame.text == kForget) {
      if (const auto asked = asked_.extract(frame.call)) asked.mapped()->forgotten = true;
    } else {
      Send({Frame::Kind::kReply});
    }
  }

  void Ask(uint64_t number, const pb::IsolatedAsk& request) {
    clock_lead_ = request.clock_lead();
    {
      const std::lock_guard lock(mutex_);
      secret_ = request.secret();
    }
    const auto asked = asked_[number] = std::make_shared<Asked>();
    try {
      threads_.Run([=, this] {
        const MarkedWork marked(number, 0, request.cpu_limit());
        const AwaitedAnswer awaited([&] { return asked->forgotten.load(); });
        Answerer& answerer = request.background() ? answerers_.in_background : answerers_.of_users;
        loop_->Post([=, this, answer = AnswerEncoded(answerer, request.question())] {
          Reply(number, answer);
        });
      });
    } catch (const std::system_error& error) {
      EncodedAnswer refusal;
      refusal.head.set_error(fmt::format("cannot start a thread: {}", error.what()));
      Reply(number, refusal);
    }
  }

  void Reply(uint64_t number, const EncodedAnswer& answer) {
    const bool holds_room = answer.room && asked_.contains(number);
    holds_room ? void(asked_[number]->room = answer.room) : void(asked_.erase(number));
    Send({Frame::Kind::kReply, number, std::string(holds_room ? kHoldsRoom : ""),
          Pack(answer.head, answer.parts)});
  }

  std::atomic<Nanos> clock_lead_ = 0;
  std::mutex mutex_;
  std::string secret_;
  const std::unique_ptr<SystemLoop> loop_ = StartLoop();
  const Answerers answerers_;
  ThreadPool threads_{"stitch-answer", kMostThreads};
  std::optional<Channel> channel_;
  std::map<uint64_t, std::shared_ptr<Asked>> asked_;
  std::map<uint64_t, Done> calls_;
  uint64_t last_call_ = 0;
};

}  // namespace

void AnswerForParent(const std::function<Answerers(const Parent&)>& make, bool (*is_slowed)()) {
  CatchCrashes({TellParent, is_slowed});
  const Service service(make);
  while (true) std::this_thread::sleep_for(std::chrono::hours(1));
}

}  // namespace stitch
