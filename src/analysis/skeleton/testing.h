// Holds a lone linker against several, for tests and the lab.
#pragma once

#include <fmt/format.h>

#include <algorithm>
#include <map>
#include <optional>
#include <set>

#include "analysis/explain/owner.h"
#include "analysis/skeleton/assemble.h"
#include "analysis/skeleton/linker.h"
#include "analysis/skeleton/local_join.h"

namespace stitch::linking {

using HostWindows = std::map<LotId, Bytes>;

// What a join made of some host windows, in a form that can be compared.
struct Account {
  void AddHead(const Piece& piece) {
    heads[piece.window] += piece.head;
    if (heads[piece.window].digest == 0) heads.erase(piece.window);
  }

  // From the stored graphs, by the rules that answers use.
  void AddRequests(const Piece& piece) {
    for (const Bytes& graphs : {piece.slow_graphs, piece.other_graphs}) {
      ForEachRequest(graphs.view(), [&](const Request& request) {
        std::string line = fmt::format(
            "{} {:x} at {} for {}, events {} {:x}, doubts {}, origin {}:", piece.window,
            request.id.hash, request.start, request.latency, request.events.count,
            request.events.checksum, request.doubts.bits, fmt::underlying(request.origin));
        for (const Node& node : request.nodes)
          line += fmt::format(" {}.{}", node.parent, node.call);
        std::map<std::string_view, Nanos> tiers;
        for (const Step& step : request.path) {
          const std::string_view tier = request.nodes[step.node].hop.tier;
          tiers[TierOf({.route = tier, .kind = step.kind, .reason = step.reason})] += step.duration;
        }
        for (const auto& [tier, ns] : tiers) line += fmt::format(" {}={}", tier, ns);
        requests.insert(line);
        followed += request.nodes.back().followed;
      });
    }
  }

  // A digest covers each request's hops, trails, links and origin, and the ledger.
  std::map<Window, uint64_t> Digests() const {
    std::map<Window, uint64_t> digests;
    for (const auto& [window, head] : heads) digests[window] = head.digest;
    return digests;
  }

  std::map<Window, PieceHead> heads;
  std::multiset<std::string> requests;
  size_t followed = 0;
  Plan plan;
};

inline std::vector<std::string> Differences(const Account& linked, const Account& expected) {
  std::vector<std::string> lines;
  std::ranges::set_symmetric_difference(linked.requests, expected.requests,
                                        std::back_inserter(lines));
  return lines;
}

inline Account BySeveral(const HostWindows& lots, WindowRange windows,
                         const LinkerOptions& options = {}) {
  LocalJoin join(3, options.lookahead);
  for (const auto& [lot, bytes] : lots) join.AddRecords(lot.window, {&bytes, 1});
  Account account;
  for (const Piece& piece : join.Settle(windows, true)) {
    account.AddHead(piece);
    account.AddRequests(piece);
  }
  return account;
}

// With `restarts`, each run of `step` windows has a new linker, and gets its pushes backwards.
inline Account ByLinker(const HostWindows& lots, WindowRange windows,
                        const LinkerOptions& options = {}, Window step = 1, bool restarts = false) {
  Stocks stocks;
  std::map<LotId, Bytes> pushes;
  for (const auto& [lot, bytes] : lots) {
    stocks.Add(lot, Stock(bytes));
    pushes[lot] = MakePush(lot, bytes.view());
  }
  Account account;
  std::optional<Linker> linker(options);
  auto next = pushes.begin();
  for (Window begin = windows.begin; begin < windows.end; begin += step) {
    const Window end = std::min(begin + step, windows.end);
    std::vector<Bytes> due;
    for (; next != pushes.end() && next->first.window < end + options.lookahead; ++next)
      due.push_back(next->second);
    if (restarts) std::ranges::reverse(due);
    for (const Bytes& push : due) linker->Add(Arrival(push.view()));
    for (Task& task : linker->Link({begin, end}, end == windows.end)) {
      const Piece piece = Assemble(task, stocks.Supply(task.orders));
      account.AddHead(piece);
      account.AddRequests(piece);
      account.plan.push_back(std::move(task));
    }
    stocks.Keep(end, linker->Waiting());
    if (!restarts) continue;
    linker.emplace(options, linker->Save().view());
    next = pushes.lower_bound({end});
  }
  return account;
}

}  // namespace stitch::linking
