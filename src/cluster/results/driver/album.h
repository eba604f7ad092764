// What each stream's calls look like, and which streams take requests from outside. Every join adds
// what it reads, and the meta store keeps the sum. So a join that lacks a host knows whose calls it
// misses, whichever windows it has read itself, and whichever disks are away.
//
// Only previews depend on it. For the coordinator only.
#pragma once

#include <map>
#include <set>

#include "analysis/graph/first_calls.h"
#include "analysis/join/looks.h"
#include "base/runtime/lifetime.h"
#include "cluster/control/view.h"

namespace stitch::results {

class Album {
 public:
  struct Page {
    bool MayCall() const { return !looks.gone && HasCalled(looks.portrait); }
    bool IsEntrance(Window now) const;

    join::Looks looks;
    Window entered = 0;             // When it last took a request from outside.
    bool called = false;            // A traced host has been seen to call it.
    std::vector<uint64_t> servers;  // The keys of its latest ones.
  };

  Album(Loop& loop, MetaStore& meta, const ClusterView& view)
      : loop_(loop), meta_(meta), view_(view) {}

  // Reads the meta store at first, and then stores what has changed.
  void Poke();
  // This node no longer coordinates.
  void Stop();

  // Any number of encoded Looks. Throws Error.
  void Add(std::string_view looks);
  void NoteEntered(StreamId stream, Window window);
  void NoteCalled(StreamId stream);
  void NoteServer(StreamId stream, uint64_t key);

  // Until then it may lack any stream.
  bool read() const { return groups_read_ == kGroups; }
  bool stored() const { return unwritten_.empty() && next_write_ == 0; }
  // Null if no join has heard of it.
  const Page* Find(StreamId stream) const;
  // The encoded Looks of all whose servers make calls.
  std::string Callers() const;

 private:
  // Pages are read by the first digit of their keys, so that no reply is too large.
  static constexpr int kGroups = 16;

  std::string Prefix() const;
  // Returns whether the meta store should be told.
  bool Merge(Page told);
  void Read(int group);
  void Write();
  void Forget();

  Loop& loop_;
  MetaStore& meta_;
  const ClusterView& view_;
  Lifetime lifetime_;
  std::map<StreamId, Page> pages_;
  std::set<StreamId> unwritten_;
  bool started_ = false;
  int groups_read_ = 0;
  Nanos next_write_ = 0;
  Nanos next_forget_ = 0;
};

}  // namespace stitch::results
