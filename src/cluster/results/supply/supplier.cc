#include "cluster/results/supply/supplier.h"

#include <set>

#include "analysis/join/seam.h"
#include "analysis/skeleton/push.h"
#include "analysis/skeleton/task_codec.h"
#include "cluster/control/state.h"

namespace stitch::results {
namespace {

// A stream that ends has records in no more than so many further windows.
constexpr Window kTailWindows = 3;
// A linker cannot move on with fewer.
constexpr Window kLeastWindows = 2;
// Of hops, for each byte that orders them.
constexpr uint64_t kBytesForAPick = 32;

std::shared_ptr<const linking::Stock> StockOf(Bytes records, const wire::Seam& seam) {
  if (!seam.repeated().empty()) {
    const std::span repeated(seam.repeated().data(), seam.repeated_size());
    records = Bytes(join::WithoutRepeated(records.view(), seam.window(), repeated));
  }
  return std::make_shared<linking::Stock>(std::move(records));
}

}  // namespace

// Collects records from the slicers and their logs.
class Supplier::Reading : public std::enable_shared_from_this<Reading> {
 public:
  explicit Reading(ClusterView& view) : view_(view) {}

  void AddRecords(const std::vector<TenureId>& tenures, WindowRange windows) {
    ++left_;
    view_.ReadRecords(tenures, windows, [this, alive = shared_from_this()](auto records) {
      complete &= records.has_value();
      if (records) Take(*records, std::nullopt);
      Arrive();
    });
  }
  void AddTail(TenureId tenure, uint64_t end, WindowRange windows) {
    ++left_;
    view_.ReadTail(tenure, end, [=, this, alive = shared_from_this()](std::optional<Tail> tail) {
      if (tail) {
        std::erase_if(tail->records, [&](const TenureWindow& one) {
          return one.window < windows.begin || one.window >= windows.end;
        });
        Take(tail->records, end);
      } else {
        awake.insert(tenure);
      }
      Arrive();
    });
  }
  void Then(std::function<void(Reading&)> done) {
    done_ = std::move(done);
    Arrive();
  }

  std::vector<Lot> lots;
  bool complete = true;      // Apart from tails.
  std::set<TenureId> awake;  // Those whose tails could not be read, since they went on.

 private:
  void Take(std::vector<TenureWindow>& records, std::optional<uint64_t> end) {
    for (TenureWindow& one : records) {
      lots.push_back({{one.window, one.tenure, end}, std::move(one.records)});
    }
  }
  void Arrive() {
    if (--left_ == 0) done_(*this);
  }

  ClusterView& view_;
  int left_ = 1;
  std::function<void(Reading&)> done_;
};

Supplier::Supplier(Context& context) : context_(context) {
  Serve(context.network, kPushes,
        [this](const auto& request, const auto& respond) { Push(request.head, respond); });
  Serve(context.network, kSupply,
        [this](auto request, const auto& respond) { Supply(std::move(request), respond); });
}

Window Supplier::ReachOf(const wire::PushesRequest& request) const {
  const WindowRange windows = FromWire(request.windows());
  const auto sizes = context_.view.RecordBytes({request.tenures().begin(), request.tenures().end()},
                                               windows, request.most_windows() + kLeastWindows + 1);
  uint64_t count = 0;
  uint64_t bytes = 0;
  for (const auto& [window, size] : sizes) {
    const bool enough = count >= request.most_windows() || bytes >= request.most_bytes();
    if (enough && count > 0 && window >= windows.begin + kLeastWindows) return window;
    ++count;
    bytes += size;
  }
  return windows.end;
}

void Supplier::Push(const wire::PushesRequest& request, const Network::Respond& respond) {
  context_.RequireOpen();
  if (request.linkers().empty()) throw Error("pushes are asked for no linker");
  const Window begin = request.windows().begin();
  wire::PushesReply reply;
  reply.set_reach(ReachOf(request));
  const auto reading = std::make_shared<Reading>(context_.view);
  std::map<Window, std::vector<TenureId>> by_end;
  for (const TenureId tenure : request.tenures()) {
    wire::PushesReply::Tenure& told = *reply.add_tenures();
    const std::optional<Progress> progress = context_.view.LocalProgress(tenure);
    if (!progress) continue;
    const Window complete = progress->complete_before;
    told.set_complete_before(complete);
    if (const Window end = std::min(complete, reply.reach()); end > begin) {
      by_end[end].push_back(tenure);
    }
    const WindowRange tail{std::max(begin, complete), reply.reach()};
    if (!request.presumes() || Empty(tail) || tail.begin >= complete + kTailWindows) continue;
    if (const std::optional<uint64_t> end = context_.view.RestsAt(tenure)) {
      told.set_presumed_end(*end);
      reading->AddTail(tenure, *end, tail);
    }
  }
  for (const auto& [end, tenures] : by_end) reading->AddRecords(tenures, {begin, end});
  reading->Then([=, this](Reading& read) mutable {
    if (!read.complete) return respond(Failure("those windows are final"));
    for (int i = 0; i < request.tenures_size(); ++i) {
      if (read.awake.contains(request.tenures(i))) reply.mutable_tenures(i)->clear_presumed_end();
    }
    MakePushes(request, std::move(reply), std::move(read.lots), respond);
  });
}

void Supplier::MakePushes(const wire::PushesRequest& request, wire::PushesReply reply,
                          std::vector<Lot> lots, const Network::Respond& respond) {
  if (lots.empty()) return respond(Pack(reply));
  struct Making {
    std::vector<Lot> lots;
    std::vector<linking::LotId> names;
    Addressed<wire::DeliverRequest> deliveries;
  };
  const auto making = std::make_shared<Making>(std::move(lots));
  wire::DeliverRequest head;
  *head.mutable_delivery() = request.delivery();
  head.set_yields(request.yields());
  uint64_t bytes = 0;
  for (const auto& [key, records, stock] : making->lots) {
    const pb::Tenure* tenure = FindById(context_.view.state().roster(), key.tenure);
    if (!tenure) return respond(Failure("a stream has left the roster"));
    making->names.push_back({key.window, LotStreamOf(*tenure)});
    wire::DeliverRequest::Lot& told = *head.add_lots();
    told.set_tenure(key.tenure);
    if (key.presumed_end) told.set_presumed_end(*key.presumed_end);
    (*reply.mutable_bytes())[key.window] += records.size();
    bytes += records.size();
  }
  making->deliveries = ToEach({request.linkers().begin(), request.linkers().end()}, head);
  const auto make = [making, seam = request.seam()] {
    for (auto name = making->names.begin(); Lot & lot : making->lots) {
      lot.stock = StockOf(std::move(lot.records), seam);
      auto pushes =
          linking::MakePushes(*name++, lot.stock->bytes().view(), making->deliveries.size());
      for (auto push = pushes.begin(); auto& [linker, delivery] : making->deliveries)
        delivery.parts.push_back(std::move(*push++));
    }
  };
  const auto delivered = [reply, linkers = request.linkers(),
                          respond](const Replies<wire::Status>& replies) mutable {
    reply.set_error(replies.error);
    for (int i = 0; i < linkers.size(); ++i) {
      if (!replies.each[i].head.error().empty()) reply.add_unreached(linkers[i]);
    }
    respond(Pack(reply));
  };
  Attempt(context_.loop, {AwaitedRankOf(request.yields()), Demand::kPass, bytes}, make,
          [=, this, timeout = request.timeout_ns(),
           yields = request.yields()](const std::string& error) {
            if (!error.empty()) return respond(Failure(error));
            Shelve(making->lots, yields);
            CallAll(context_.patient, kDeliver, std::move(making->deliveries), timeout, delivered);
          });
}

void Supplier::Supply(Letter<wire::SupplyRequest> request, const Network::Respond& respond) {
  context_.RequireOpen();
  const wire::SupplyRequest& head = request.head;
  if (head.tenures().empty()) return respond({});
  if (head.windows_size() != head.tenures_size() ||
      head.presumed_ends_size() != head.tenures_size() || request.parts.size() != 1) {
    throw Error("an order is malformed");
  }
  std::vector<Key> keys;
  for (int i = 0; i < head.tenures_size(); ++i) {
    const uint64_t end = head.presumed_ends(i);
    keys.push_back({(keys.empty() ? 0 : keys.back().window) + head.windows(i), head.tenures(i),
                    end == 0 ? std::nullopt : std::optional(end - 1)});
  }
  const auto reading = std::make_shared<Reading>(context_.view);
  std::map<Window, std::vector<TenureId>> unread;
  for (const Key& key : std::set(keys.begin(), keys.end())) {
    if (const auto shelved = shelf_.find(key); shelved != shelf_.end()) {
      reading->lots.push_back({.key = key, .stock = shelved->second.stock});
    } else if (key.presumed_end) {
      reading->AddTail(key.tenure, *key.presumed_end, {key.window, key.window + 1});
    } else {
      unread[key.window].push_back(key.tenure);
    }
  }
  for (const auto& [window, tenures] : unread) reading->AddRecords(tenures, {window, window + 1});
  reading->Then(
      [this, request = std::move(request), keys = std::move(keys), respond](Reading& read) mutable {
        MakeParcels(request, std::move(keys), std::move(read.lots), respond);
      });
}

void Supplier::MakeParcels(const Letter<wire::SupplyRequest>& request, std::vector<Key> keys,
                           std::vector<Lot> lots, const Network::Respond& respond) {
  struct Making {
    std::vector<Key> keys;
    std::vector<Lot> lots;
    WireWriter parcels;
  };
  const auto making = std::make_shared<Making>(std::move(keys), std::move(lots));
  const auto make = [making, picks = request.parts[0], seam = request.head.seam()] {
    std::ranges::sort(making->lots, {}, &Lot::key);
    WireReader in(picks.view());
    linking::Order order;
    for (const Key& key : making->keys) {
      const auto lot = std::ranges::lower_bound(making->lots, key, {}, &Lot::key);
      if (lot == making->lots.end() || lot->key != key) {
        throw Error("it no longer has window {} of tenure {}", key.window, key.tenure);
      }
      if (!lot->stock) lot->stock = StockOf(std::move(lot->records), seam);
      linking::DecodeOrder(in, order);
      const linking::Parcel parcel = lot->stock->Supply(order);
      making->parcels.String(parcel.of_requests.view());
      making->parcels.String(parcel.open.view());
    }
  };
  uint64_t bytes = kBytesForAPick * request.parts[0].size();
  for (const Lot& lot : making->lots) bytes += lot.records.size();
  Attempt(context_.loop, {AwaitedRankOf(request.head.yields()), Demand::kPass, bytes}, make,
          [this, making, respond, yields = request.head.yields()](const std::string& error) {
            if (!error.empty()) return respond(Failure(error));
            Shelve(making->lots, yields);
            respond(Pack(wire::Status(), {Bytes(making->parcels.Take())}));
          });
}

// The earliest windows give way, and are read again when they are ordered.
void Supplier::Shelve(const std::vector<Lot>& lots, bool yields) {
  const uint64_t room =
      context_.budget.limit(Budget::kResultMemory) / (context_.budget.tight() ? 24 : 6);
  for (const Lot& lot : lots) {
    if (const auto before = shelf_.extract(lot.key)) {
      shelf_bytes_ -= before.mapped().stock->MemoryBytes();
    }
    shelf_[lot.key] = {lot.stock, context_.loop.Steady() + ShelfLife(yields)};
    shelf_bytes_ += lot.stock->MemoryBytes();
  }
  while (shelf_bytes_ > room) {
    shelf_bytes_ -= shelf_.extract(shelf_.begin()).mapped().stock->MemoryBytes();
  }
  if (!sweeping_) Sweep();
}

void Supplier::Sweep() {
  std::erase_if(shelf_, [&](const auto& one) {
    const bool stale = context_.loop.Steady() >= one.second.until ||
                       one.first.window < context_.view.seal().sealed_before();
    if (stale) shelf_bytes_ -= one.second.stock->MemoryBytes();
    return stale;
  });
  sweeping_ = !shelf_.empty();
  if (sweeping_) context_.loop.OnNext(kWindowLength / 2, [this] { Sweep(); });
}

}  // namespace stitch::results
