#include "system/listener.h"

#include <limits>

#include "base/error.h"
#include "base/log.h"
#include "system/credentials.h"
#include "system/pipe.h"

namespace stitch {
namespace {

// Only stitchers send more, and there may be a thousand others.
constexpr size_t kMaxClientMessageBytes = 16 << 20;
// A caller that leaves this much unread is not listened to until it catches up.
constexpr size_t kMaxUnreadBytes = 16 << 20;

class Callee final : public Pipe {
 public:
  Callee(EventLoop& loop, const Handlers& handlers) : Pipe(loop), handlers_(handlers) {}

  void Request(grpc::AsyncGenericService& service, EventLoop::Completion accepted) {
    service.RequestCall(&context_, &stream_, loop_.queue(), loop_.queue(),
                        Tag(std::move(accepted)));
  }

  void Serve(const Security& security) {
    if (context_.method() != kExchangeMethod) {
      Finish({grpc::UNIMPLEMENTED,
              fmt::format("this stitcher speaks only {}: the versions differ", kExchangeMethod)});
      return;
    }
    role_ = CallerRole(context_, security);
    Open(role_ == kStitcherRole ? kMaxMessageBytes : kMaxClientMessageBytes);
  }

  void Cancel() override { context_.TryCancel(); }

 private:
  void StartRead(grpc::ByteBuffer& into, void* tag) override { stream_.Read(&into, tag); }
  void StartWrite(const grpc::ByteBuffer& chunk, void* tag) override { stream_.Write(chunk, tag); }
  void Closed() override { Finish(grpc::Status::OK); }
  bool WantsInput() const override { return queued_bytes() < kMaxUnreadBytes; }

  void Receive(Frame frame) override {
    const uint64_t call = frame.call;
    const auto handler = handlers_.find(frame.text);
    if (!MayCall(role_, frame.text)) {
      Fail(call, fmt::format("a {}'s certificate may not call {}", role_, frame.text));
    } else if (handler == handlers_.end()) {
      Fail(call, fmt::format("it does not serve {}", frame.text));
    } else {
      Dispatch(handler->second, std::move(frame));
    }
  }

  void Dispatch(const Network::Handler& handler, Frame frame) {
    try {
      handler(std::move(frame.message),
              [weak = weak_from_this(), call = frame.call](Message reply) {
                if (const auto self = weak.lock())
                  static_cast<Callee&>(*self).Reply(call, std::move(reply));
              });
    } catch (const Error& error) {
      Fail(frame.call, error.what());
    }
  }

  void Reply(uint64_t call, Message reply) {
    if (const size_t size = MessageSize(reply); size > kMaxMessageBytes) {
      Log("a reply of {} bytes is over the limit of {}", size, kMaxMessageBytes);
      Fail(call, "its reply is too large");
    } else {
      Answer({Frame::Kind::kReply, call, "", std::move(reply)});
    }
  }

  void Fail(uint64_t call, std::string reason) {
    Answer({Frame::Kind::kFailure, call, std::move(reason)});
  }
  void Answer(Frame frame) { Send(std::move(frame), std::numeric_limits<Nanos>::max()); }
  void Finish(const grpc::Status& status) {
    stream_.Finish(status, Tag([](bool) {}));
  }

  const Handlers& handlers_;
  grpc::GenericServerContext context_;
  grpc::GenericServerAsyncReaderWriter stream_{&context_};
  std::string role_;
};

}  // namespace

struct Listener::Server {
  grpc::AsyncGenericService service;
  std::unique_ptr<grpc::Server> grpc;
};

Listener::Listener(EventLoop& loop, const std::string& address, Security security,
                   const Handlers& handlers)
    : loop_(loop),
      security_(std::move(security)),
      handlers_(handlers),
      server_(std::make_shared<Server>()) {
  grpc::ServerBuilder& builder = loop.server_builder();
  AddListener(builder, address, security_, port_);
  builder.SetMaxReceiveMessageSize(kChunkBytes);
  builder.RegisterAsyncGenericService(&server_->service);
  server_->grpc = builder.BuildAndStart();
  if (!server_->grpc) {
    throw Error("cannot listen on {}: it is in use, or not an address of this machine", address);
  }
  AcceptNext();
}

Listener::~Listener() { server_->grpc->Shutdown(gpr_inf_past(GPR_CLOCK_MONOTONIC)); }

void Listener::AcceptNext() {
  const auto callee = std::make_shared<Callee>(loop_, handlers_);
  callee->Request(server_->service, [this, server = server_, callee](bool ok) {
    if (ok) callee->Serve(security_);
    AcceptNext();
  });
}

}  // namespace stitch
