#include "system/caller.h"

#include <fmt/core.h>

#include "system/credentials.h"

namespace stitch {

void Caller::Connect(std::shared_ptr<grpc::Channel> channel) {
  stream_ =
      grpc::GenericStub(std::move(channel)).PrepareCall(&context_, kExchangeMethod, loop_.queue());
  stream_->StartCall(Tag([this](bool ok) { ok ? Open(kMaxMessageBytes) : Closed(); }));
}

void Caller::Call(std::string_view method, Message request, Nanos timeout, Network::Done done) {
  if (queued_bytes() > kMaxMessageBytes) {
    trouble_ = "it takes data more slowly than it is sent";
    loop_.Post([done = std::move(done)] { done(std::nullopt); });
    return;
  }
  const uint64_t call = ++calls_;
  const auto timer = loop_.StartTimer(timeout, [this, call, timeout] {
    trouble_ = fmt::format("no answer within {:g} s", static_cast<double>(timeout) / kSecond);
    pending_.extract(call).mapped().done(std::nullopt);
  });
  pending_.emplace(call, Pending{std::move(done), timer});
  Send({Frame::Kind::kCall, call, std::string(method), std::move(request)}, timer->first);
}

void Caller::Receive(Frame frame) {
  const auto found = pending_.extract(frame.call);
  if (!found) return;
  loop_.CancelTimer(found.mapped().timer);
  if (frame.kind == Frame::Kind::kReply) {
    found.mapped().done(std::move(frame.message));
  } else {
    trouble_ = std::move(frame.text);
    found.mapped().done(std::nullopt);
  }
}

void Caller::Closed() {
  stream_->Finish(&status_, Tag([this](bool) {
    ended_ = true;
    trouble_ = status_.ok() ? "it closed the connection" : Describe(status_);
    for (auto& [call, pending] : pending_) loop_.CancelTimer(pending.timer);
    for (auto& [call, pending] : std::exchange(pending_, {})) pending.done(std::nullopt);
  }));
}

}  // namespace stitch
