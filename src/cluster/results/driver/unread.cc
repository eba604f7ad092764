#include "cluster/results/driver/unread.h"

#include <absl/container/flat_hash_map.h>

#include <algorithm>

#include "analysis/skeleton/caution.h"
#include "cluster/control/state.h"
#include "cluster/results/late/apartness.h"
#include "cluster/results/supply/lots.h"

namespace stitch::results {
namespace {

// No root from `next` on was called in an earlier window.
Window EarliestCall(Window next) { return next - kHorizonWindows - kSkewWindows; }

// Which kernel it runs on, or 0.
uint64_t BootOf(const pb::Tenure& tenure) { return tenure.origin().boot(); }

// Of the reply's pairs of a stream and a client, those of streams that have met as many as are
// kept.
google::protobuf::RepeatedField<uint64_t> ClientsOfOpenServers(const wire::LinkReply& reply) {
  const auto& pairs = reply.clients_met();
  absl::flat_hash_map<StreamId, size_t> counts;
  for (int i = 1; i < pairs.size(); i += 2) ++counts[pairs[i - 1]];
  google::protobuf::RepeatedField<uint64_t> kept;
  for (int i = 1; i < pairs.size(); i += 2) {
    if (counts[pairs[i - 1]] < linking::Caution::kMostClients) continue;
    kept.Add(pairs[i - 1]);
    kept.Add(pairs[i]);
  }
  return kept;
}

}  // namespace

void AddPeers(const Album& album, const pb::ControlState& state, wire::Caution& caution) {
  std::set<Guise> clients;
  std::set<uint64_t> servers;
  for (const auto& [stream, page] : album.pages()) {
    clients.insert(page.clients.begin(), page.clients.end());
    servers.insert(page.untraced.begin(), page.untraced.end());
  }
  caution.mutable_clients()->Assign(clients.begin(), clients.end());
  caution.mutable_servers()->Assign(servers.begin(), servers.end());
  for (const pb::Tenure& tenure : state.roster()) {
    const Album::Page* page = album.Find(tenure.stream());
    if (page != nullptr && page->open) caution.add_open(LotStreamOf(tenure));
  }
}

void TellAlbum(Context& context, std::span<const wire::LinkReply> replies) {
  Album& album = context.album;
  absl::flat_hash_map<StreamId, StreamId> streams;
  bool awaits = false;
  for (const pb::Tenure& tenure : context.view.state().roster()) {
    streams[LotStreamOf(tenure)] = tenure.stream();
    awaits |= std::ranges::any_of(tenure.gaps(), std::bind_front(IsAwaited, std::cref(tenure)));
  }
  const auto note = [&](const auto& pairs, auto method) {
    for (int i = 1; i < pairs.size(); i += 2) {
      const auto stream = streams.find(pairs[i - 1]);
      if (stream != streams.end()) (album.*method)(stream->second, pairs[i]);
    }
  };
  for (const wire::LinkReply& reply : replies) {
    album.Add(reply.looks());
    for (int i = 1; i < reply.served_size(); i += 2)
      album.NoteServer(reply.served(i - 1), reply.served(i));
    // An absent host may be any peer, but not all the clients of a server that takes anyone's.
    note(awaits ? ClientsOfOpenServers(reply) : reply.clients_met(), &Album::NoteClient);
    if (!awaits) note(reply.servers_met(), &Album::NoteUntraced);
  }
}

// A stream that is not awaited is missing no more, though its host may go on calling. The roll sees
// to that, but only if it has heard of the stream.
std::string Unread::TakeLooks(WindowRange step) {
  WireWriter out;
  for (auto& [id, lacked] : lacked_) {
    const pb::Tenure* tenure = FindById(context_.view.state().roster(), id);
    if (tenure != nullptr) lacked.stream = tenure->stream();
    if (lacked.told ||
        (tenure != nullptr && context_.view.ProgressOf(*tenure).complete_before != kEndOfTime))
      continue;
    const Album::Page* page = context_.album.Find(lacked.stream);
    if (page == nullptr || !HasCalled(page->looks.portrait)) {
      if (tenure != nullptr) lacked.windows += AsInterval(step);
    } else if (page->MayCall()) {
      page->looks.Encode(out);
      lacked.told = true;
    }
  }
  return !std::exchange(stepped_, true) && carried_from_ != 0 ? context_.album.Callers()
                                                              : out.Take();
}

wire::Caution Unread::CautionFor(const Lacks& lacks, WindowRange step,
                                 std::vector<join::Gap>& gaps) {
  const auto& roster = context_.view.state().roster();
  const Window now = step.begin;
  for (const auto& [tenure, windows] : lacks) lacked_[tenure].windows += windows;
  wire::Caution caution;
  caution.set_carried_from(carried_from_);
  caution.set_looks(TakeLooks(step));
  for (auto& [id, lacked] : lacked_) lacked.windows -= AsInterval({0, EarliestCall(now)});
  std::erase_if(lacked_, [](const auto& one) { return one.second.windows.empty(); });
  // A collector that is on its way to the roster may be anywhere.
  const bool newcomers = step.end > context_.view.FirstAwaitedWindow();
  if (newcomers) newcomers_before_ = step.end;
  Window wary_before = newcomers_before_ > EarliestCall(now) ? newcomers_before_ : 0;
  std::set<uint64_t> boots;
  if (wary_before != 0) boots.insert(0);
  RosterGaps told(context_.view.state());
  bool all_told = wary_before == 0;
  bool all_known = !newcomers;  // By some address.
  for (const auto& [id, lacked] : lacked_) {
    const pb::Tenure* tenure = FindById(roster, id);
    if (tenure == nullptr) continue;
    wire::Caution::Unread& unread = *caution.add_unread();
    unread.set_stream(LotStreamOf(*tenure));
    join::Gap gap = told.Of(*tenure, {});
    unread.mutable_guises()->Assign(gap.addresses.begin(), gap.addresses.end());
    if (const Album::Page* page = context_.album.Find(tenure->stream())) {
      const std::vector<Guise>& guises = page->looks.portrait.guises;
      unread.mutable_servers()->Assign(page->servers.begin(), page->servers.end());
      unread.mutable_guises()->Add(guises.begin(), guises.end());
      for (const auto& [network, of_containers] : page->looks.portrait.networks) {
        if (of_containers || !gap.told) gap.networks.push_back(network);
      }
    }
    for (const Interval run : lacked.windows) {
      gap.windows = AsRange(run);
      *unread.add_windows() = ToWire(gap.windows);
      gaps.push_back(gap);
    }
    wary_before = std::max(wary_before, unread.windows().rbegin()->end());
    boots.insert(BootOf(*tenure));
    all_told &= gap.told;
    all_known &= !unread.guises().empty();
  }
  if (wary_before == 0 && carried_from_ == 0) return caution;
  AddPeers(context_.album, context_.view.state(), caution);
  if (wary_before == 0) return caution;
  caution.set_wary_before(wary_before + kSkewWindows);
  // A new cluster has met no client, so the gaps alone must decide. A host that told nothing may be
  // in a network that nobody else has shown.
  caution.set_by_addresses(all_told && context_.album.read() && caution.clients().empty() &&
                           caution.open().empty());
  const wire::Catalog& sealed = context_.catalogs.sealed;
  for (const pb::Tenure& tenure : roster) {
    // Nor can a host that has come since the seal stopped have met any.
    if (all_known && sealed.data_from() != 0 && tenure.first_window() >= EndOf(sealed))
      caution.add_open(LotStreamOf(tenure));
    if (!boots.contains(0) && BootOf(tenure) != 0 && !boots.contains(BootOf(tenure)))
      caution.add_apart(LotStreamOf(tenure));
  }
  return caution;
}

}  // namespace stitch::results
