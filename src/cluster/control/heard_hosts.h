// The hosts that have called this stitcher, and have no tenure. The seal waits for them, so that
// their requests stay whole.
//
// | A collector that               | Is awaited                                                |
// |--------------------------------|-----------------------------------------------------------|
// | Has had no answer to its open  | Until the roster takes or refuses it, even if it is gone  |
// | Must be enrolled or upgraded   | By the state's list of such hosts, as a silent host is    |
// | Is leaving a silent cluster    | While it calls, for --wait-for-hosts from its first call  |
//
// The first two are synced to the data folder until the meta store has them.
#pragma once

#include <map>

#include "cluster/control/newcomers.h"
#include "cluster/control/patience.h"

namespace stitch {

// The stream that a live collector makes itself, if the request has it.
const pb::OpenRequest::Stream* OwnStreamOf(const pb::OpenRequest& request);

// Stands for the calling host and the cluster that it means to leave. 0 if it announces a stream.
inline uint64_t LeaverOf(const pb::ExpectRequest& request) {
  return request.age() == INT64_MAX ? request.stream() : 0;
}

struct RefusedCaller {
  std::string host;
  HostId id = kNoHost;     // Of its key, if it has one.
  uint64_t enrolment = 0;  // Of its certificate, if that is a host's own.
  uint64_t machine = 0;
  // It has only said that it is coming, and may yet go to another cluster. So it is awaited while
  // it calls, and not listed.
  bool passing = false;
  uint64_t leaver = 0;  // See LeaverOf.
};

class HeardHosts {
 public:
  // Serves "ingest.expect".
  HeardHosts(Loop& loop, Disk& disk, Network& network, Control& control, const Peers& peers,
             const HostWait& patience, Newcomers& newcomers);

  // Blocks, and must come before Start.
  void Load();
  void Start();

  void NoteRefused(const RefusedCaller& caller);
  // Replaces what that collector asked before. A known duplicate is not kept.
  void NoteOpen(const pb::OpenRequest& request);
  // Unless the open was only told to try again, it is forgotten.
  void NoteAnswer(StreamId stream, pb::OpenReply::Status status);
  // Whether the collector of some open has stopped calling.
  bool HasQuietOpen() const;
  // In the order in which they began, since a collector takes the place of those before it.
  std::vector<pb::OpenRequest> OldestOpens(size_t most_bytes) const;

 private:
  enum class Kind : uint8_t { kOpen, kRefused, kLeaver };
  using Key = std::pair<Kind, uint64_t>;  // With a stream, a RefusalId or a LeaverOf.
  struct Entry {
    pb::HeardList::Host host;  // Empty for a leaver.
    size_t bytes = 0;
    Nanos first_call = 0;  // On the steady clock, like the next.
    Nanos last_call = 0;
    bool unanswered = false;  // The file must have it.
  };
  struct Wait {              // For a host on the state's list.
    Nanos silent_since = 0;  // By the clock of HostWait.
    Nanos heard_at = 0;      // As in the state.
  };
  using RefusedList = std::vector<pb::ControlState::Refused>;

  // Null if there is no room.
  Entry* Note(Key key, pb::HeardList::Host host = {});
  void Forget(Key key);
  bool IsQuiet(const Entry& entry) const;
  bool IsDuplicate(const pb::OpenRequest& request) const;
  bool HeedsLeaver(uint64_t leaver);
  void HoldForRefused();
  void Tick();
  void FollowRefused();
  bool Revise(const RefusedList& heard, pb::ControlState& state) const;
  void Save();

  Loop& loop_;
  Disk& disk_;
  Control& control_;
  const Peers& peers_;
  const HostWait& patience_;
  Newcomers& newcomers_;
  pb::HeardList loaded_;
  std::map<Key, Entry> entries_;
  size_t bytes_ = 0;
  std::map<uint64_t, Wait> waits_;  // By RefusalId.
  bool started_ = false;
  bool revising_ = false;
  bool unsaved_ = false;
  bool saving_ = false;
};

}  // namespace stitch
