#include "cluster/results/supply/errand.h"

#include "analysis/skeleton/task_codec.h"

namespace stitch::results {

void Errand::Add(const linking::Order& order) {
  if (const auto held = suppliers_.held->find(order.lot); held != suppliers_.held->end()) {
    return parcels_.push_back(held->second->Supply(order));
  }
  const auto source = suppliers_.owners->find(order.lot);
  if (source == suppliers_.owners->end()) throw Error("a plan names a lot that nobody holds");
  const auto& [address, tenure] = source->second;
  Call& call = calls_[address];
  call.head.add_tenures(tenure);
  call.head.add_windows(order.lot.window - std::exchange(call.window, order.lot.window));
  linking::EncodeOrder(order, call.picks);
  call.orders.push_back(parcels_.size());
  parcels_.emplace_back();
}

void Errand::Run(Network& network, std::function<void(Setback)> done) {
  Addressed<wire::SupplyRequest> requests;
  for (auto& [address, call] : calls_) {
    call.head.set_rank(ToWire(suppliers_.rank));
    *call.head.mutable_seam() = suppliers_.seam;
    requests.push_back({address, {std::move(call.head), {Bytes(call.picks.Take())}}});
  }
  CallAll(network, Ranked(kSupply, suppliers_.rank), std::move(requests), suppliers_.patience,
          [this, done = std::move(done)](const Replies<wire::Status>& replies) {
            Setback setback{replies.error};
            for (auto reply = replies.each.begin(); const auto& [address, call] : calls_) {
              try {
                Take(call, reply++->parts);
              } catch (const Error& error) {
                if (setback.error.empty()) setback.error = error.what();
                setback.silent.push_back(address);
              }
            }
            done(std::move(setback));
          });
}

void Errand::Take(const Call& call, const Parts& reply) {
  if (reply.size() != 1) throw Error("a supply is malformed");
  WireReader in(reply[0].view());
  for (const size_t order : call.orders) {
    parcels_[order] = {reply[0].Share(in.String()), reply[0].Share(in.String())};
  }
}

}  // namespace stitch::results
