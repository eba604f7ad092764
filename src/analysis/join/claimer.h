// Finds the hops of one run's requests, by pulling on the calls of each hop that is claimed. Each
// hop has one parent, so pulls never compete, in any order.
#pragma once

#include <algorithm>
#include <array>
#include <map>
#include <span>
#include <utility>
#include <vector>

#include "analysis/join/leads.h"
#include "analysis/join/matcher.h"
#include "analysis/join/pull.h"
#include "analysis/join/tree.h"

namespace stitch::join {

// The Hops know where the hops and their calls are:
//   RangesOf(key)                      for ForEachRange
//   Prefetch(key)                      of those
//   Ask(pull)                          queues it for ServeAll, here or elsewhere
//   Take(held, root, window, purpose)
//   TakeTrail(pull)                    returns the trail's ranges, or none
template <typename Hops>
class Claimer {
 public:
  // `index` is the linker in the RootPlace of the requests that begin here.
  Claimer(Hops& hops, uint32_t index, const Run& run, Matcher& matcher)
      : hops_(hops), index_(index), run_(run), matcher_(matcher) {}

  void ClaimRoots() {
    const std::vector<Root> roots = matcher_.FindRoots(run_);
    children_ = matcher_.IndexChildren(run_);
    for (size_t i = 0; i < roots.size(); ++i) {
      Hops::Prefetch(roots[std::min(i + kBatch, roots.size() - 1)].held->key);
      Start(roots[i]);
    }
  }

  // Until the queue stays empty.
  void ServeAll(std::vector<Pull>& queue) {
    std::vector<Pull> pulls;
    pulls.reserve(queue.capacity());
    for (; !queue.empty(); pulls.clear()) {
      pulls.swap(queue);
      GroupByWindow(pulls);
      for (size_t i = 0; i < pulls.size(); i += kBatch) {
        Serve(std::span(pulls).subspan(i, std::min(kBatch, pulls.size() - i)));
      }
    }
  }

  // One for each request that begins here.
  std::map<Window, std::vector<RootNote>> TakeNotes() { return std::move(notes_); }

 private:
  static constexpr size_t kBatch = 16;
  // So many hops from earlier runs may not fit into memory.
  static constexpr size_t kManyWaiting = 1 << 15;

  void Start(const Root& root) {
    uint32_t index = 0;
    if (root.purpose == kRoot) {
      std::vector<RootNote>& notes = notes_[root.window];
      index = notes.size();
      notes.push_back(root.note);
    }
    Claim(*root.held, {index_, index}, root.window, root.purpose, 0);
  }

  void Claim(const HeldHop& held, RootPlace root, Window window, Purpose purpose, int depth) {
    purpose == kKeep ? matcher_.Keep(held, window) : hops_.Take(held, root, window, purpose);
    if (depth == kMaxDepth || purpose == kDrop) return;
    const Pull::Context context{held.window(), window, purpose == kRoot ? kCallee : purpose,
                                static_cast<uint8_t>(depth + 1)};
    const auto ranges = Hops::RangesOf(held.key);
    bool leads = false;
    ForEachRange(ranges, [&](const CallRange& call) {
      leads |= call.lead;
      if (WroteBytes(call)) hops_.Ask({call, root, context});
    });
    if (leads && context.purpose == kCallee) AskForTrails(ranges, root, window, 0);
  }

  void AskForTrails(auto ranges, RootPlace root, Window window, uint8_t depth) {
    ForEachLead(ranges, depth, [&](Link link, uint32_t) {
      hops_.Ask({{.link = link, .lead = true}, root, {window, window, kCallee, depth}});
    });
  }

  // A slow request's callees lie in many windows. Taking the requests in turn would read every page
  // of an overflowed heap many times.
  void GroupByWindow(std::vector<Pull>& pulls) const {
    if (children_.from_earlier_runs < kManyWaiting || pulls.size() < kManyWaiting / 8) return;
    std::vector<std::pair<Window, size_t>> order;
    order.reserve(pulls.size());
    for (const Pull& pull : pulls) {
      const CallId call = IdOf(pull.call, pull.context.call_window);
      const HeldHop* child = children_.FirstOf(call);
      while (child != nullptr && child->fate.parent != call) child = child->sibling;
      order.emplace_back(child == nullptr ? 0 : child->window(), order.size());
    }
    std::ranges::sort(order);
    std::vector<Pull> grouped;
    grouped.reserve(pulls.size());
    for (const auto& [window, index] : order) grouped.push_back(pulls[index]);
    pulls = std::move(grouped);
  }

  // A pull costs three cache misses, one after the other. A batch of pulls has them side by side.
  void Serve(std::span<const Pull> pulls) {
    std::array<CallId, kBatch> ids{};
    const std::span<CallId> calls(ids.data(), pulls.size());
    for (size_t i = 0; i < pulls.size(); ++i) {
      calls[i] = IdOf(pulls[i].call, pulls[i].context.call_window);
      children_.Prefetch(calls[i]);
    }
    for (const CallId call : calls) {
      if (const HeldHop* child = children_.FirstOf(call)) {
        __builtin_prefetch(&child->key.record);
        __builtin_prefetch(static_cast<const void*>(&child->sibling));
      }
    }
    for (const CallId call : calls) {
      if (const HeldHop* child = children_.FirstOf(call)) {
        Hops::Prefetch(child->key);
        __builtin_prefetch(child->sibling);
      }
    }
    for (size_t i = 0; i < pulls.size(); ++i) {
      const auto& [call, root, context] = pulls[i];
      if (call.lead) [[unlikely]] {
        AskForTrails(hops_.TakeTrail(pulls[i]), root, context.window, context.depth + 1);
        continue;
      }
      if (context.purpose == kKeep) [[unlikely]] {
        KeepChildren(pulls[i], calls[i]);
        continue;
      }
      if (context.purpose != kOpen && ClaimChildren(pulls[i], calls[i])) continue;
      if (IsBooking(context.purpose)) continue;
      if (const HeldHop* open = matcher_.FindOpenHop(call, run_.Visible(context.window))) {
        Claim(*open, root, context.window, kOpen, context.depth);
      } else if (context.purpose == kCallee) {
        matcher_.NoteUnserved(call.link.connection);
      }
    }
  }

  // A later window's pull may have claimed them already.
  void KeepChildren(const Pull& pull, CallId call) {
    const Pull::Context& context = pull.context;
    for (const HeldHop* held = children_.FirstOf(call); held != nullptr; held = held->sibling) {
      if (held->fate.parent == call && held->window() <= run_.Visible(context.window))
        Claim(*held, pull.root, context.window, kKeep, context.depth);
    }
  }

  bool ClaimChildren(const Pull& pull, CallId call) {
    const Pull::Context& context = pull.context;
    matcher_.Spend({pull.call.link.connection, call, context.call_window});
    bool claimed = false;
    for (HeldHop* held = children_.FirstOf(call); held != nullptr; held = held->sibling) {
      if (held->fate.parent != call || held->fate.state != Fate::kChild) continue;
      const Window window = held->window();
      const bool visible = window <= run_.Visible(context.window);
      held->fate.state = visible || run_.Reaches(window) ? Fate::kSettled : Fate::kOrphan;
      if (visible) {
        claimed = true;
        Claim(*held, pull.root, context.window, context.purpose, context.depth);
      } else if (run_.Reaches(window)) {
        Start({held, run_.Booking(window), BookAs(Unmatched::kUnclaimed)});
      } else if (Run::Sweeps(run_.last())) {
        Start({held, run_.last(), kKeep});
      }
    }
    return claimed;
  }

  Hops& hops_;
  const uint32_t index_;
  const Run run_;
  Matcher& matcher_;
  Children children_;
  std::map<Window, std::vector<RootNote>> notes_;
};

}  // namespace stitch::join
