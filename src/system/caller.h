// The calling end of a connection.
#pragma once

#include <grpcpp/generic/generic_stub.h>

#include <map>

#include "system/pipe.h"

namespace stitch {

class Caller final : public Pipe {
 public:
  // `trouble` is kept up to date with why the last call failed.
  Caller(EventLoop& loop, std::string& trouble) : Pipe(loop), trouble_(trouble) {}

  void Connect(std::shared_ptr<grpc::Channel> channel);
  // May come before Connect.
  void Call(std::string_view method, Message request, Nanos timeout, Network::Done done);
  void Cancel() override { context_.TryCancel(); }

  // A caller that has ended takes no more calls.
  bool ended() const { return ended_; }

 private:
  struct Pending {
    Network::Done done;
    EventLoop::Timer timer;
  };

  void StartRead(grpc::ByteBuffer& into, void* tag) override { stream_->Read(&into, tag); }
  void StartWrite(const grpc::ByteBuffer& chunk, void* tag) override { stream_->Write(chunk, tag); }
  void Receive(Frame frame) override;
  void Closed() override;

  std::string& trouble_;
  grpc::ClientContext context_;
  std::unique_ptr<grpc::GenericClientAsyncReaderWriter> stream_;
  grpc::Status status_;
  std::map<uint64_t, Pending> pending_;
  uint64_t calls_ = 0;
  bool ended_ = false;
};

}  // namespace stitch
