#include "analysis/join/matcher.h"

#include <algorithm>
#include <optional>

#include "analysis/join/ranges.h"
#include "base/core/error.h"

namespace stitch::join {
namespace {

constexpr size_t kHopsAhead = 8;
// Most requests are settled so soon after their calls.
constexpr Window kProbedWindows = 8;

auto LinkOrder(const HeldHop& held) { return OrderOf(held.key.link); }

template <typename T>
void Append(std::vector<T>& to, const std::vector<T>& from) {
  to.insert(to.end(), from.begin(), from.end());
}

}  // namespace

void Matcher::AddRecords(Window window, Input input) {
  unread_[window].push_back(std::move(input));
}

void Matcher::AddWaiting(Window window, Input input) {
  waiting_[window].push_back(std::move(input));
}

void Matcher::AddResidue(const Residue& residue) {
  for (const Mark& mark : residue.marks) {
    marks_[{mark.link.connection, mark.link.position, mark.link.stream, mark.window}] = mark.fate;
  }
  for (const SeenServer& server : residue.servers) servers_.Add(server);
  origins_.Load(residue);
  Append(residue_.recent_covers, residue.recent_covers);
  Append(residue_.lingering_covers, residue.lingering_covers);
  Append(residue_.spent, residue.spent);
  Append(residue_.unserved, residue.unserved);
  Append(residue_.served, residue.served);
}

std::vector<Root> Matcher::FindRoots(const Run& run) {
  callers_.SetSteps(run.steps);
  if (frontier_ == INT64_MIN) LoadResidues();
  for (WindowKeys& keys : windows_) {
    keys_by_window_.emplace(keys.window, &keys);
    for (HeldHop& held : keys.hops) {
      if (held.fate.undecided()) undecided_.push_back(&held);
    }
  }
  if (frontier_ == INT64_MIN && !unread_.contains(run.windows.begin))
    OrphanForsaken(run.windows.begin, {});
  std::vector<Root> roots;
  for (Window window = run.windows.begin; window <= run.last(); ++window) {
    // Within a step of the clock nothing more is read, and one sweep does for all.
    const Window across = run.steps.Across(window) - Run::kSweepWindows;
    if (undecided_.empty() || across > window + kHorizonWindows) {
      Window next = unread_.empty() ? run.last() : unread_.begin()->first - run.lookahead;
      if (!undecided_.empty()) next = std::min(next, across);
      const auto read = keys_by_window_.lower_bound(window);
      if (read != keys_by_window_.end()) next = std::min(next, read->first);
      window = std::clamp(next, window, run.last());
    }
    while (!unread_.empty() && unread_.begin()->first <= run.Visible(window)) {
      auto records = unread_.extract(unread_.begin());
      Read(records.key(), records.mapped());
    }
    if (!run.Flushes(window)) callers_.Retire(run.Visible(window), {});
    origins_.CallRoll(window, run.Visible(window));
    Decide(run, window, roots);
    if (!Run::Sweeps(window)) continue;
    for (const HeldHop* held : undecided_) roots.emplace_back() = {held, window, kKeep};
  }
  callers_.Retire(run.last() + run.lookahead, {});
  for (const HeldHop* held : std::exchange(settled_before_, {})) {
    roots.emplace_back() = {held, run.windows.begin, kDrop};
  }
  marks_ = {};
  undecided_.clear();
  return roots;
}

void Matcher::LoadResidues() {
  callers_.Load(std::exchange(residue_, {}));
  for (const auto& [window, inputs] : std::exchange(waiting_, {})) {
    WindowKeys& keys = AddKeys(window, inputs);
    keys.waited = true;
    for (HeldHop& held : keys.hops) {
      // Its mark was in another part of the residue. If that is lost, it may be anyone's callee.
      const Fate* marked = MarkOf(held);
      held.fate = marked != nullptr ? *marked : Fate{Fate::kOrphan};
    }
  }
}

const Fate* Matcher::MarkOf(const HeldHop& held) const {
  if (marks_.empty()) return nullptr;
  const Link link = held.key.link;
  for (const uint32_t stream : {link.stream, Mark::kAnyStream}) {
    const auto mark = marks_.find({link.connection, link.position, stream, held.window()});
    if (mark != marks_.end()) return &mark->second;
  }
  return nullptr;
}

Matcher::WindowKeys& Matcher::AddKeys(Window window, std::span<const Input> inputs) {
  WindowKeys& keys = windows_.emplace_back(WindowKeys{window});
  std::vector<Share>& shares = keys.shares;
  size_t bytes = 0;
  for (const auto& [buffer, skeletons] : inputs) {
    keys.buffers.insert(keys.buffers.end(), {buffer, skeletons});
    bytes += skeletons.size();
    keys.lots.push_back({window, shares.emplace_back(Share::Decode(buffer.view())).stream});
  }
  keys.hops.reserve(bytes / sizeof(Skeleton));
  for (size_t i = 0; i < shares.size(); ++i) {
    ForEachSkeleton(inputs[i].skeletons.view(), [&](const Skeleton& hop) {
      (hop.open() ? keys.open_hops : keys.hops).emplace_back() = {HopKey::Of(hop), &keys.lots[i]};
    });
  }
  std::ranges::sort(keys.open_hops, {}, LinkOrder);
  return keys;
}

void Matcher::Read(Window window, std::span<const Input> inputs) {
  WindowKeys& keys = AddKeys(window, inputs);
  keys_by_window_.emplace(window, &keys);
  std::vector<Cover> covers;
  covers.reserve(keys.hops.size());
  const auto cover = [&](const CallRange& call) {
    AddCovers(call, IdOf(call, window), window, covers);
  };
  for (auto input = inputs.begin(); const Share& share : keys.shares) {
    const StreamId stream = share.Attendant();
    for (const uint64_t server : share.servers) servers_.Add({server, window, stream});
    ForEachRange(share.calls, cover);
    ForEachRange(share.disowned,
                 [&](const CallRange& call) { AddCovers(call, kAmbiguousCall, window, covers); });
    ForEachSkeleton(share.whole ? input->skeletons.view() : "", [&](const Skeleton& hop) {
      if (!hop.open()) ForEachRange(hop.ranges(), cover);
    });
    ++input;
  }
  if (frontier_ == INT64_MIN) OrphanForsaken(window, covers);
  origins_.Read(window, keys.shares, keys.open_hops);
  // It must not see aliases, which other linkers do not have yet.
  origins_.Examine(window, keys.shares, keys.hops, servers_);
  FindAliases(keys);
  FindCutOff(keys);
  // A server does not lapse while nobody could have seen it serve.
  for (const StreamId stream : origins_.roll().Blind(window)) {
    for (const uint64_t server : servers_.OfStream(stream, window))
      AddAlias({server, window, stream});
  }

  callers_.Retire(window - 1, {});
  const CoverIndex& calls = callers_.Add(window, covers);
  std::optional<CoverIndex> open_calls;
  // A hop waits if a call that is still open began at a nearer time.
  const auto fate_under = [&](const Cover* cover, const HeldHop& held) {
    if (cover == nullptr) return Fate();
    const Link link = held.key.link;
    if (link_time::IsTimed(link)) [[unlikely]] {
      if (!open_calls) open_calls = OpenCalls(window);
      const Cover* open = open_calls->Find(link);
      if (open != nullptr && IsNearer(*open, *cover, link)) return Fate();
    }
    callers_.Serve(*cover, held.window());
    return callers_.FateUnder(*cover);
  };
  std::erase_if(undecided_, [&](HeldHop* held) {
    if (held->fate.state != Fate::kPending) return false;
    held->fate = fate_under(calls.Find(held->key.link), *held);
    return held->fate.state == Fate::kChild;
  });
  for (size_t index = 0; HeldHop & held : keys.hops) {
    const auto ahead = [&](size_t by) {
      return keys.hops[std::min(index + by, keys.hops.size() - 1)].key.link;
    };
    calls.Prefetch(ahead(2 * kHopsAhead), ahead(kHopsAhead));
    ++index;
    const Fate* marked = MarkOf(held);
    held.fate = marked != nullptr ? *marked : fate_under(callers_.Find(held.key.link), held);
    if (held.fate.state == Fate::kSettled) settled_before_.push_back(&held);
    if (held.fate.undecided()) undecided_.push_back(&held);
  }
  callers_.Retire(window, keys.open_hops, keys.hops);
}

// The linker that left the residue may have read a caller that this one lacks. Its callees would
// wait until the horizon.
void Matcher::OrphanForsaken(Window window, std::span<const Cover> covers) {
  std::vector<HeldHop*> expectant;
  absl::flat_hash_set<CallId> missing;
  for (WindowKeys& keys : windows_) {
    if (!keys.waited) continue;
    for (HeldHop& held : keys.hops) {
      if (held.fate.state != Fate::kChild || held.fate.parent_window != window) continue;
      expectant.push_back(&held);
      missing.insert(held.fate.parent);
    }
  }
  if (expectant.empty()) return;
  for (const Cover& cover : covers) missing.erase(cover.call);
  for (HeldHop* held : expectant) {
    if (!missing.contains(held->fate.parent)) continue;
    held->fate = {Fate::kOrphan};
    undecided_.push_back(held);
  }
}

// It reads one window alone, so that reading it again after a restart finds the same.
void Matcher::FindAliases(const WindowKeys& keys) {
  absl::flat_hash_map<uint64_t, std::vector<SeenServer>> unknown;
  for (const Share& share : keys.shares) {
    for (WireReader in(share.probes); !in.done();) {
      const auto [connection, server] = in.Fixed<Probe>();
      if (!servers_.SeenIn({server, keys.window}))
        unknown[connection].push_back({server, keys.window, share.stream});
    }
  }
  for (auto held = keys.hops.begin(); held != keys.hops.end() && !unknown.empty(); ++held) {
    const auto served = unknown.extract(held->key.link.connection);
    if (served.empty()) continue;
    const StreamId stream = keys.shares[held->lot - keys.lots.data()].Attendant();
    for (const SeenServer& server : served.mapped()) AddAlias({server.key, keys.window, stream});
  }
  for (const auto& [connection, servers] : unknown) probed_[connection] = servers.front();
}

void Matcher::NoteUnserved(uint64_t connection) {
  if (const auto probed = probed_.extract(connection)) unserved_.push_back(probed.mapped());
}

void Matcher::FindCutOff(const WindowKeys& keys) {
  absl::flat_hash_map<Guise, std::vector<uint64_t>> by_address;
  for (const Share& share : keys.shares) {
    for (WireReader in(share.unanswered); !in.done();) {
      const auto [server, address] = in.Fixed<Unanswered>();
      const uint64_t key = WhileUnanswered(server);
      const bool known = servers_.Has(server, keys.window) || servers_.Has(key, keys.window);
      known ? AddAlias({key, keys.window}) : by_address[address].push_back(key);
    }
  }
  if (by_address.empty()) return;
  origins_.roll().ForEachGuiseOfARunningStream([&](Guise guise) {
    const auto servers = by_address.extract(guise);
    if (servers.empty()) return;
    for (const uint64_t key : servers.mapped()) AddAlias({key, keys.window});
  });
}

void Matcher::AddAlias(SeenServer server) {
  if (servers_.Add(server)) aliases_.push_back(server);
}

void Matcher::Decide(const Run& run, Window window, std::vector<Root>& roots) {
  const bool flush = run.Flushes(window);
  const CoverIndex open_calls = OpenCalls(run.Visible(window));
  std::optional<absl::flat_hash_set<Guise>> of_servers;
  const auto is_a_servers = [&](Guise guise) {
    if (!of_servers) {
      of_servers.emplace();
      origins_.roll().ForEachGuiseOfARunningStream([&](Guise one) { of_servers->insert(one); });
    }
    return of_servers->contains(guise);
  };
  std::erase_if(undecided_, [&](HeldHop* held) {
    if (held->window() > window && !flush) return false;
    Purpose purpose = BookAs(Unmatched::kUnclaimed);
    const uint64_t connection = held->key.link.connection;
    RootNote note{origins_.OriginOf(connection, std::max(window, held->window()))};
    if (held->fate.state == Fate::kPending) {
      if (open_calls.Find(held->key.link)) return false;
      purpose = held->key.set_up ? BookAs(Unmatched::kSetUp) : kRoot;
    }
    const bool late = purpose == kRoot && callers_.Lacks(held->key.link);
    // Behind a firewall another process may have that port by now.
    const bool proven = late && !IsKeyByAddresses(connection);
    if (proven) origins_.NoteLate(held->key.guise, window);
    if (purpose == kRoot && !note.origin) {
      if (proven) {
        purpose = BookAs(Unmatched::kUnclaimed);
      } else if (late) {
        note.origin = Origin::kUnknown;
      } else {
        origins_.NoteUntold(Skeleton::At(held->key.record).guises, window);
        note.forgotten = callers_.MayLack(connection);
        note.from_a_server = note.forgotten != Forgotten::kNone && is_a_servers(held->key.guise);
      }
    }
    held->fate.state = Fate::kSettled;
    roots.emplace_back() = {held, window, purpose, note};
    return true;
  });
}

CoverIndex Matcher::OpenCalls(Window window) const {
  const WindowKeys* keys = KeysOf(window);
  if (keys == nullptr) return {};
  std::vector<Cover> covers;
  for (const Share& share : keys->shares) {
    for (WireReader in(share.open_calls); !in.done();) {
      AddCovers(CallRange::Decode(in), kAmbiguousCall, window, covers);
    }
  }
  return CoverIndex(covers);
}

const Matcher::WindowKeys* Matcher::KeysOf(Window window) const {
  const auto found = keys_by_window_.find(window);
  return found == keys_by_window_.end() ? nullptr : found->second;
}

Children Matcher::IndexChildren(const Run& run) {
  size_t hops = 0;
  for (const WindowKeys& keys : windows_) hops += keys.hops.size();
  Children children(hops);
  for (WindowKeys& keys : windows_) {
    for (HeldHop& held : keys.hops) {
      if (held.fate.state != Fate::kChild) continue;
      children.Add(held);
      children.from_earlier_runs += keys.window < run.windows.begin;
    }
  }
  return children;
}

const HeldHop* Matcher::FindOpenHop(const CallRange& call, Window window) const {
  const WindowKeys* keys = KeysOf(window);
  if (keys == nullptr) return nullptr;
  const std::vector<HeldHop>& open = keys->open_hops;
  const auto alone = [&](auto first) {
    return first + 1 == open.end() || LinkOrder(first[1]) != LinkOrder(*first);
  };
  if (link_time::StreamOf(call.link) != 0) {
    auto held = std::ranges::lower_bound(open, OrderOf({call.link.connection}), {}, LinkOrder);
    for (; held != open.end() && held->key.link.connection == call.link.connection; ++held) {
      if (held->key.link.stream == call.link.stream) return alone(held) ? &*held : nullptr;
    }
  }
  // The second try is for a call whose positions wrap.
  for (const uint32_t from : {call.link.position, uint32_t{0}}) {
    const auto found =
        std::ranges::lower_bound(open, OrderOf({call.link.connection, from}), {}, LinkOrder);
    if (found != open.end() && found->key.link.connection == call.link.connection &&
        found->key.link.position - call.link.position < call.size) {
      return alone(found) && !MeetByStream(call.link, found->key.link) &&
                     link_time::MayMeet(call.link, found->key.link)
                 ? &*found
                 : nullptr;
    }
  }
  return nullptr;
}

void Matcher::Keep(const HeldHop& held, Window sweep) {
  if (held.window() + kHorizonWindows > sweep) return;
  Window& latest = kept_[&held];
  latest = std::max(latest, sweep);
}

void Matcher::Expire(const Run& run, const std::function<void(const HeldHop&, Window)>& book) {
  for (WindowKeys& keys : windows_) {
    const Window first = Run::SweepFrom(std::max(keys.window + kHorizonWindows, run.windows.begin));
    if (!run.Reaches(first)) continue;
    for (HeldHop& held : keys.hops) {
      if (held.fate.state == Fate::kSettled) continue;
      const auto kept = kept_.find(&held);
      const Window sweep = kept == kept_.end() ? first : Run::SweepFrom(kept->second + 1);
      if (!run.Reaches(sweep)) continue;
      held.fate.state = Fate::kSettled;
      book(held, run.Booking(sweep));
    }
  }
  kept_ = {};
}

void Matcher::Close(const Run& run) {
  for (WindowKeys& keys : windows_) {
    if (!run.Reaches(keys.window)) continue;
    const size_t gone = std::erase_if(
        keys.hops, [](const HeldHop& held) { return held.fate.state == Fate::kSettled; });
    if (gone > 0 || keys.window >= frontier_) Compact(keys);
  }
  std::erase_if(windows_, [&](const WindowKeys& keys) {
    return run.Reaches(keys.window) && keys.hops.empty();
  });
  keys_by_window_.clear();
  frontier_ = run.windows.end;
  origins_.Close(frontier_);
  absl::erase_if(probed_,
                 [&](auto& one) { return one.second.window < frontier_ - kProbedWindows; });
}

// A few waiting hops must not keep all the bytes of their window alive.
void Matcher::Compact(WindowKeys& keys) {
  keys.open_hops = std::vector<HeldHop>();
  keys.shares = std::vector<Share>();
  std::string calls;
  for (const HeldHop& held : keys.hops) calls += held.key.record;
  keys.buffers = {Bytes(std::move(calls))};
  WireReader in(keys.buffers.front().view());
  for (HeldHop& held : keys.hops) held.key.record = in.Raw(held.key.record.size());
  keys.hops.shrink_to_fit();
}

Residue Matcher::Save() const {
  Residue residue;
  for (const WindowKeys& keys : windows_) {
    for (const HeldHop& held : keys.hops) {
      const Fate& fate = held.fate;
      // Reading a later window again repeats whatever its own and later calls decided.
      const bool repeats = fate.state == Fate::kPending ||
                           (fate.state == Fate::kChild && fate.parent_window >= frontier_);
      if (keys.window < frontier_ || !repeats) {
        residue.marks.push_back({held.key.link, keys.window, fate});
      }
    }
  }
  callers_.Save(frontier_, residue);
  servers_.Save(frontier_, residue);
  origins_.Save(frontier_, residue);
  return residue;
}

bool Matcher::idle() const { return unread_.empty() && waiting_.empty() && windows_.empty(); }

}  // namespace stitch::join
