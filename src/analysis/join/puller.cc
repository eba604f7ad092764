#include "analysis/join/puller.h"

#include <algorithm>
#include <array>
#include <utility>

#include "analysis/join/tree.h"
#include "base/core/error.h"

namespace stitch::join {

Puller::Puller(size_t index, size_t partitions, const Run& run, Matcher& matcher, LotStore& lots,
               Trails& trails, PieceBuilders& pieces)
    : index_(index),
      run_(run),
      matcher_(matcher),
      lots_(lots),
      trails_(trails),
      pieces_(pieces),
      outbox_(partitions, MessageWriter(run)) {}

Partition::Outbox Puller::Begin() {
  claimer_.ClaimRoots();
  return EndRound();
}

Partition::Outbox Puller::Step(std::span<const Bytes> inbox) {
  Receive(inbox);
  return EndRound();
}

std::map<Window, std::vector<Parcel>> Puller::Finish(std::span<const Bytes> inbox) {
  Receive(inbox);
  if (!mail_.pulls.empty() || !mail_.fetches.empty()) throw Error("the join ended a round early");
  std::map<Window, std::vector<Parcel>> parcels;
  for (Parcel& parcel : mail_.parcels) parcels[parcel.window].push_back(std::move(parcel));
  return parcels;
}

size_t Puller::MemoryBytes() const {
  size_t bytes = claimer_.MemoryBytes();
  for (const Parcel& parcel : mail_.parcels) bytes += parcel.bundles.size();
  return bytes;
}

void Puller::Receive(std::span<const Bytes> inbox) {
  for (const Bytes& message : inbox) mail_.Read(message, run_, outbox_.size());
  for (const SeenServer& alias : std::exchange(mail_.aliases, {})) matcher_.servers().Add(alias);
  for (const Sighting& one : std::exchange(mail_.sightings, {})) matcher_.origins().Add(one);
}

[[gnu::always_inline]] inline void Puller::Ask(const Pull& pull) {
  const size_t owner = PartitionOf(pull.call.link.connection, outbox_.size());
  owner == index_ ? mail_.pulls.push_back(pull) : outbox_[owner].Add(pull);
}

void Puller::Take(const HeldHop& held, RootPlace root, Window window, Purpose purpose) {
  const auto& [origin, hop_window] = *held.lot;
  const Fetch fetch{held.key.id, root, {hop_window, window, purpose, origin.lot}};
  origin.home == index_ ? lots_.Take(fetch, pieces_) : outbox_[origin.home].Add(fetch);
}

std::string_view Puller::TakeTrail(const Pull& pull) {
  const PackedHop* trail = trails_.Take(pull, run_);
  return trail != nullptr ? trail->prefix().calls : "";
}

Partition::Outbox Puller::EndRound() {
  claimer_.ServeAll(mail_.pulls);
  for (const Fetch& fetch : mail_.fetches) lots_.Take(fetch, pieces_);
  mail_.fetches.clear();
  lots_.Pack(outbox_.size());

  const std::vector<SeenServer> aliases = matcher_.TakeAliases();
  const std::vector<Sighting> sightings = matcher_.origins().TakeNews();
  Partition::Outbox outbox;
  for (size_t to = 0; to < outbox_.size(); ++to) {
    parcels_.Clear();
    ParcelWriter writer(run_, parcels_);
    lots_.Ship(to, writer);
    trails_.Ship(to, writer);
    writer.End();
    outbox.asks |= outbox_[to].asks();
    outbox.messages.push_back(outbox_[to].Finish(aliases, sightings, parcels_.view()));
  }
  trails_.EndRound();
  mail_.Read(std::exchange(outbox.messages[index_], {}), run_, outbox_.size());
  return outbox;
}

}  // namespace stitch::join
