#include "tools/replay/generation.h"

#include <span>

#include "base/program/process.h"
#include "trace/protocol/methods.h"
#include "trace/protocol/rpc.h"

namespace stitch {
namespace {

using Stream = pb::LookReply::Stream;

constexpr Nanos kPatience = 30 * kSecond;
constexpr Nanos kRetryPause = 200 * kMillisecond;

pb::LookReply LookOnce(ClusterClient& client, std::span<const StreamId> streams) {
  pb::LookRequest request;
  request.mutable_streams()->Assign(streams.begin(), streams.end());
  std::string trouble = "its etcd is unreachable";
  for (const Nanos end = SteadyClock() + kPatience; SteadyClock() < end;) {
    try {
      const auto reply = Unpack<pb::LookReply>(client.CallAny(kLookMethod, Pack(request)));
      if (reply && reply->streams_size() == request.streams_size()) return *reply;
    } catch (const Error& error) {
      trouble = error.what();
    }
    if (WaitForStop(kRetryPause)) throw Error("interrupted: nothing was sent");
  }
  throw Error("cannot reach the cluster: {}", trouble);
}

}  // namespace

pb::LookReply Look(ClusterClient& client, const std::vector<StreamId>& streams) {
  pb::LookReply all;
  for (size_t at = 0; at < streams.size(); at += kMaxStreamsInACall) {
    const size_t count = std::min<size_t>(kMaxStreamsInACall, streams.size() - at);
    all.MergeFrom(LookOnce(client, std::span(streams).subspan(at, count)));
  }
  return all;
}

Generation FindGeneration(ClusterClient& client, const std::vector<StreamId>& recorded) {
  uint64_t salt = 0;
  for (const StreamId stream : recorded) salt += Mix(stream);
  for (;; ++salt) {
    Generation generation;
    for (const StreamId stream : recorded) generation.streams.push_back(Mix(stream, salt));
    generation.found = Look(client, generation.streams);
    const auto count = [&](Stream::State state) {
      return std::ranges::count(generation.found.streams(), state, &Stream::state);
    };
    if (count(Stream::ENDED) == 0 || count(Stream::OPEN) + count(Stream::GIVEN_UP) > 0) {
      return generation;
    }
  }
}

}  // namespace stitch
