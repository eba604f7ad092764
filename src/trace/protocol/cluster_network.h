// Addresses are reused, so each call and its reply name their cluster, and nothing that is meant
// for one is taken by another. See docs/formats/transport.md.
#pragma once

#include <functional>
#include <string>

#include "base/runtime/runtime.h"

namespace stitch {

using ClusterId = uint64_t;  // Chosen at random by a cluster's first stitcher. 0: not yet known.

// An id at the start of a head. `tag` is a protocol buffer's, of a fixed64 that no head has.
inline constexpr std::string_view kClusterTag = "\xf9\x7f";  // Field 2047.
Message Stamped(Message message, uint64_t id, std::string_view tag = kClusterTag);
std::optional<uint64_t> TakeStamp(Message& message, std::string_view tag = kClusterTag);

class ClusterNetwork final : public Network {
 public:
  using OnStranger = std::function<void(const std::string& address)>;

  // `on_stranger` is told when a stitcher of another cluster answers. That call gets no reply.
  ClusterNetwork(
      Network& network, std::function<ClusterId()> cluster,
      OnStranger on_stranger = [](const std::string&) {});

  void Call(const std::string& address, Lane lane, std::string_view method, Message request,
            Nanos timeout, Done done) override;
  void Tell(const std::string& address, Lane lane, std::string_view method, Message message,
            Nanos timeout) override;
  // Readers and operators need not name a cluster. Stitchers and collectors must.
  void Handle(std::string_view method, Handler handler) override;
  // Tells whoever asks which cluster this is, and its members' addresses.
  void Introduce(
      std::function<std::vector<std::string>()> members,
      std::function<bool()> awaits_rebuild = [] { return false; });
  // `heard` is told the method of each call that names another cluster.
  void OnStrangersCall(std::function<void(std::string_view method)> heard) {
    on_strangers_call_ = std::move(heard);
  }

 private:
  Network& network_;
  const std::function<ClusterId()> cluster_;
  const OnStranger on_stranger_;
  std::function<void(std::string_view)> on_strangers_call_ = [](std::string_view) {};
};

}  // namespace stitch
