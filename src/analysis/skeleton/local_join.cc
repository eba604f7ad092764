#include "analysis/skeleton/local_join.h"

#include <algorithm>

#include "analysis/skeleton/assemble.h"
#include "analysis/skeleton/carry.h"
#include "base/core/error.h"

namespace stitch {

using namespace linking;

LocalJoin::LocalJoin(size_t linkers, Window lookahead, std::span<const Bytes> carries)
    : held_(linkers) {
  for (uint32_t index = 0; index < linkers; ++index) {
    const Seat seat{index, static_cast<uint32_t>(linkers)};
    const Carry carry = Carry::Divide(carries, seat);
    linkers_.emplace_back(LinkerOptions{.lookahead = lookahead, .seat = seat},
                          carry.residue.view());
    for (const auto& [lot, hops] : carry.hops) held_[index].emplace(lot, Stock::OfExcerpt(hops));
  }
}

void LocalJoin::AddRecords(Window window, std::span<const Bytes> host_windows) {
  for (const Bytes& records : host_windows) {
    LotId lot{window, HashBytes(records.view())};
    while (owned_.contains(lot)) ++lot.stream;
    owned_.emplace(lot, Stock(records));
    const std::vector<Bytes> pushes = MakePushes(lot, records.view(), linkers_.size());
    for (size_t i = 0; i < pushes.size(); ++i) linkers_[i].Add(Arrival(post(pushes[i]).view()));
  }
}

void LocalJoin::AddGaps(const std::vector<join::Gap>& gaps) {
  for (Linker& linker : linkers_) linker.origins().AddGaps(gaps);
}

std::vector<std::vector<Bytes>> LocalJoin::Deliver(const std::vector<Outbox>& outboxes) const {
  std::vector<std::vector<Bytes>> inboxes(outboxes.size());
  for (const Outbox& outbox : outboxes) {
    for (size_t to = 0; to < inboxes.size(); ++to) {
      if (!outbox.letters[to].empty()) inboxes[to].push_back(post(outbox.letters[to]));
    }
  }
  return inboxes;
}

const Stock& LocalJoin::Find(size_t linker, LotId lot) const {
  for (const Stocks* stocks : {&held_[linker], &owned_}) {
    if (const auto found = stocks->find(lot); found != stocks->end()) return found->second;
  }
  throw Error("a plan names a lot that nobody holds");
}

std::vector<Piece> LocalJoin::Settle(WindowRange windows, bool everything) {
  std::vector<Piece> pieces;
  Run(windows, everything, nullptr,
      [&](const auto& task, auto parcels) { pieces.push_back(Assemble(task, parcels)); });
  return pieces;
}

std::multimap<Window, Parted> LocalJoin::SettleApart(WindowRange windows, bool everything,
                                                     const Apartness& apart,
                                                     std::vector<Bytes>& states) {
  std::multimap<Window, Parted> all;
  Run(windows, everything, &apart, [&](const auto& task, auto parcels) {
    all.emplace(task.window, AssembleApart(task, parcels));
    if (task.apart->state) states.emplace_back(*task.apart->state);
  });
  return all;
}

void LocalJoin::Run(WindowRange windows, bool everything, const Apartness* apart,
                    const Assembling& assemble) {
  const size_t count = linkers_.size();
  std::vector<Outbox> outboxes(count);
  for (size_t i = 0; i < count; ++i) outboxes[i] = linkers_[i].Begin(windows, everything, apart);
  for (bool asks = true; asks; ++rounds_) {
    asks = std::ranges::any_of(outboxes, &Outbox::asks);
    const auto inboxes = Deliver(outboxes);
    for (size_t i = 0; i < count; ++i) {
      const auto lend = [&](LotId lot, auto ids) { return Find(i, lot).Excerpt(ids); };
      outboxes[i] = asks ? linkers_[i].Pull(inboxes[i]) : linkers_[i].Lend(inboxes[i], lend);
    }
  }
  const auto inboxes = Deliver(outboxes);
  for (size_t i = 0; i < count; ++i) {
    Excerpts borrowed;
    Caution calm;
    const Plan plan = linkers_[i].Finish(inboxes[i], borrowed, calm);
    for (const auto& [lot, hops] : borrowed) held_[i].emplace(lot, Stock::OfExcerpt(hops));
    for (const linking::Task& task : plan) {
      std::vector<Parcel> parcels;
      parcels.reserve(task.orders.size());
      for (const Order& order : task.orders) parcels.push_back(Find(i, order.lot).Supply(order));
      assemble(task, parcels);
    }
    Stocks held;
    for (const auto& [lot, ids] : linkers_[i].Waiting())
      held.emplace(lot, Stock::OfExcerpt(Find(i, lot).Excerpt(ids)));
    held_[i] = std::move(held);
  }
  owned_.erase(owned_.begin(), owned_.lower_bound({windows.end}));
}

std::vector<Bytes> LocalJoin::Carries() const {
  std::vector<Bytes> carries;
  for (size_t i = 0; i < linkers_.size(); ++i) {
    Carry carry{linkers_[i].Save()};
    for (const auto& [lot, stock] : held_[i]) carry.hops[lot] = stock.bytes();
    carries.push_back(carry.Encode());
  }
  return carries;
}

bool LocalJoin::idle() const { return std::ranges::all_of(linkers_, &Linker::idle); }

}  // namespace stitch
