// What each stream's calls look like, and which of its peers are not traced. Every join adds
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

    join::Looks looks;
    bool open = false;               // It takes requests from more clients than are kept.
    std::vector<Guise> clients;      // Until then, those from outside.
    std::vector<uint64_t> untraced;  // The keys of the latest such servers that it has called,
    std::vector<uint64_t> servers;   // and of its own.
  };

  Album(Loop& loop, MetaStore& meta, const ClusterView& view)
      : loop_(loop), meta_(meta), view_(view) {}

  // Reads the meta store at first, and then stores what has changed.
  void Poke();
  // This node no longer coordinates.
  void Stop();

  // Any number of encoded Looks. Throws Error.
  void Add(std::string_view looks);
  void NoteClient(StreamId stream, Guise client);
  void NoteUntraced(StreamId stream, uint64_t key);
  void NoteServer(StreamId stream, uint64_t key);

  // Until then it may lack any stream.
  bool read() const { return groups_read_ == kGroups; }
  bool stored() const { return unwritten_.empty() && next_write_ == 0; }
  // Null if no join has heard of it.
  const Page* Find(StreamId stream) const;
  const std::map<StreamId, Page>& pages() const { return pages_; }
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
