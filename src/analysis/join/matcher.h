#pragma once

#include <absl/container/flat_hash_map.h>

#include <functional>
#include <list>
#include <map>
#include <tuple>
#include <vector>

#include "analysis/join/callers.h"
#include "analysis/join/children.h"
#include "analysis/join/origins.h"
#include "analysis/join/pull.h"
#include "analysis/join/run.h"
#include "analysis/join/share.h"
#include "analysis/join/traced_servers.h"
#include "base/core/bytes.h"

namespace stitch::join {

// A hop whose tree is to be pulled in `window`: for a request, to be kept, or to be booked.
struct Root {
  const HeldHop* held = nullptr;  // Valid until Matcher::Close.
  Window window = 0;
  Purpose purpose = kRoot;
  RootNote note;
};

// Holds the keys of the hops on one linker's connections, and gives each its parent or makes it
// a root.
//
// It reads the records window by window, and needs no message. Pulls never change what it decides,
// except that a late callee is an orphan, so a whole run can be matched before any pull.
//
// A hop waits for as long as a call above it is open. Only pulls can tell, since its callers may be
// at other linkers. So at each sweep the hops without a parent pull their trees to keep them. What
// they do not reach is in a cycle, too deep, or has lost its parent.
class Matcher {
 public:
  Matcher(Window lookahead, bool preview)
      : origins_(preview), callers_(std::max(lookahead, kSkewWindows), origins_) {}
  Matcher(const Matcher&) = delete;

  struct Input {
    Bytes share;
    Bytes skeletons;
  };

  void AddRecords(Window window, Input input);
  // The keys of a residue's hops, and the rest of a residue.
  void AddWaiting(Window window, Input input);
  void AddResidue(const Residue& residue);

  // Reads every record that the run can see.
  std::vector<Root> FindRoots(const Run& run);

  // Between FindRoots and Close: the hops that wait for a pull, and ones that are open.
  Children IndexChildren(const Run& run);
  const HeldHop* FindOpenHop(const CallRange& call, Window window) const;
  void Keep(const HeldHop& held, Window sweep);
  // A request has a call on that connection with no callee.
  void NoteUnserved(uint64_t connection);
  void Spend(const SpentCall& call) { callers_.Spend(call); }
  TracedServers& servers() { return servers_; }
  Origins& origins() { return origins_; }
  // Other addresses of traced servers, which only this linker has found so far.
  std::vector<SeenServer> TakeAliases() { return std::exchange(aliases_, {}); }
  // Some of those calls' servers, each with its caller's lots' stream.
  std::vector<SeenServer> TakeUnserved() { return std::exchange(unserved_, {}); }

  // Of the windows before `end`. Close frees the open hops of all that the run reaches.
  void ForEachOpenHop(Window end, const auto& visit) const {
    for (const WindowKeys& keys : windows_) {
      if (keys.window < end) std::ranges::for_each(keys.open_hops, visit);
    }
  }
  // Calls `visit(window, shares)` for each window before `end` that is not settled.
  void ForEachWindowRead(Window end, const auto& visit) const {
    for (const WindowKeys& keys : windows_) {
      if (keys.window < end && !keys.waited) visit(keys.window, keys.shares);
    }
  }
  void ForEachWaiting(Window end, const auto& visit) const {
    for (const WindowKeys& keys : windows_) {
      if (keys.window >= end) continue;
      for (const HeldHop& held : keys.hops) {
        if (held.fate.state != Fate::kSettled) visit(held);
      }
    }
  }

  // After all pulls: settles the hops that are past the horizon and were not kept, and tells
  // in which window.
  void Expire(const Run& run, const std::function<void(const HeldHop&, Window)>& book);
  // Frees the hops that are settled.
  void Close(const Run& run);

  Residue Save() const;
  bool idle() const;

 private:
  // The records of one window.
  struct WindowKeys {
    Window window = 0;
    std::vector<Bytes> buffers;
    std::vector<Lot> lots;  // One for each share.
    std::vector<HeldHop> hops;
    std::vector<HeldHop> open_hops;  // By link.
    std::vector<Share> shares;       // Until the window is settled.
    bool waited = false;             // It is from a residue.
  };

  void LoadResidues();
  WindowKeys& AddKeys(Window window, std::span<const Input> inputs);
  void Read(Window window, std::span<const Input> inputs);
  const Fate* MarkOf(const HeldHop& held) const;
  void OrphanForsaken(Window window, std::span<const Cover> covers);
  void AddAlias(SeenServer server);
  void FindAliases(const WindowKeys& keys);
  void FindCutOff(const WindowKeys& keys);
  void Decide(const Run& run, Window window, std::vector<Root>& roots);
  CoverIndex OpenCalls(Window window) const;
  const WindowKeys* KeysOf(Window window) const;
  static void Compact(WindowKeys& keys);

  std::map<Window, std::vector<Input>> unread_;
  // Of residues, until the first run.
  std::map<Window, std::vector<Input>> waiting_;
  Residue residue_;
  absl::flat_hash_map<std::tuple<uint64_t, uint32_t, uint32_t, Window>, Fate> marks_;

  Window frontier_ = INT64_MIN;  // Earlier windows are settled.
  std::list<WindowKeys> windows_;
  std::map<Window, const WindowKeys*> keys_by_window_;  // During a run.
  std::vector<HeldHop*> undecided_;                     // During a run: pending hops and orphans.
  std::vector<const HeldHop*> settled_before_;          // During a run: ones that were added again.
  absl::flat_hash_map<const HeldHop*, Window> kept_;    // During a run: the latest sweep.
  Origins origins_;
  Callers callers_;
  TracedServers servers_;
  std::vector<SeenServer> aliases_;
  absl::flat_hash_map<uint64_t, SeenServer> probed_;  // By connection. No result depends on it.
  std::vector<SeenServer> unserved_;
};

}  // namespace stitch::join
