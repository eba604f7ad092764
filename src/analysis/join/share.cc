#include "analysis/join/share.h"

#include <algorithm>
#include <bit>

#include "analysis/graph/fields.h"
#include "analysis/join/concatenation.h"
#include "analysis/join/keys.h"
#include "analysis/join/trails.h"
#include "base/core/version.h"

namespace stitch {
namespace join {
namespace {

constexpr uint8_t kVersion = 5;

}  // namespace

Share Share::Decode(std::string_view bytes) {
  WireReader in(bytes);
  ExpectVersion(in, kVersion, "a share of records");
  Share share{{static_cast<uint32_t>(in.Varint()), in.Varint()}};
  share.servers.resize(in.Count());
  for (uint64_t& server : share.servers) server = in.Fixed<uint64_t>();
  for (auto* section : {&share.attendances, &share.sightings, &share.uses, &share.specimens,
                        &share.probes, &share.calls, &share.open_calls, &share.keys, &share.guards,
                        &share.untraced, &share.trails}) {
    *section = in.String();
  }
  share.cargo = in.rest();
  return share;
}

Splitter::Splitter(Window window, LotName origin, size_t partitions)
    : window_(window), origin_(origin), sections_(partitions) {
  STITCH_CHECK(origin.home < partitions);
}

Splitter::Sections& Splitter::To(uint64_t connection) {
  return sections_[PartitionOf(connection, sections_.size())];
}

void Splitter::Add(const HostWindow& host) {
  ledger_ += host.ledger;
  for (const Endpoint& server : host.servers) servers_.push_back(ServerKey(server));
  for (const Dialled& dialled : host.dialled) {
    To(dialled.connection).probes.Fixed(Probe{dialled.connection, ServerKey(dialled.server)});
  }
  AddContacts(host.attendance, host.uses, host.specimens);
  AddOpenCalls(host.open_calls);
  AddBundles(host.bundle, true);
  AddTrails(host.trails);
}

void Splitter::Add(const Remainder& remainder) {
  ledger_ += remainder.ledger;
  for (WireReader in(remainder.servers); !in.done();) servers_.push_back(in.Fixed<uint64_t>());
  AddContacts(remainder.attendances, remainder.uses, remainder.specimens);
  sightings_.Raw(remainder.sightings);
  sections_[origin_.home].untraced.Raw(remainder.untraced);
  for (WireReader in(remainder.probes); !in.done();) {
    const auto probe = in.Fixed<Probe>();
    To(probe.connection).probes.Fixed(probe);
  }
  for (WireReader in(remainder.guards); !in.done();) {
    const std::string_view from = in.rest();
    HopKey guard;
    guard.ReadGuard(in);
    To(guard.link.connection).guards.Raw(from.substr(0, from.size() - in.left()));
    AddCalls(guard.calls, true);
  }
  AddOpenCalls(remainder.open_calls);
  AddBundles(remainder.bundles, true);
  AddTrails(remainder.trails);
}

void Splitter::AddTrails(std::string_view bundles) {
  if (bundles.empty()) return;
  std::vector<WireWriter*> partitions;
  partitions.reserve(sections_.size());
  for (Sections& to : sections_) partitions.push_back(&to.trails);
  SplitTrails(bundles, partitions);
}

void Splitter::AddContacts(std::string_view attendances, std::string_view uses,
                           std::string_view specimens) {
  attendances_.Raw(attendances);
  for (WireReader in(uses); !in.done();) {
    const ConnectionUse use = ConnectionUse::Decode(in);
    use.Encode(To(use.connection).uses);
  }
  for (WireReader in(specimens); !in.done();) {
    const auto specimen = in.Fixed<Specimen>();
    To(specimen.connection).specimens.Fixed(specimen);
  }
}

void Splitter::AddOpenCalls(std::string_view calls) {
  for (WireReader in(calls); !in.done();) {
    const CallRange call = CallRange::Decode(in);
    call.Encode(To(call.link.connection).open_calls);
  }
}

void Splitter::AddBundles(std::string_view bundles, bool with_calls) {
  bundles_.push_back(bundles);
  BundleReader().Read(bundles, [&](PackedHop hop, uint64_t tag) {
    tag_.ReadNext(tag);
    if (tag_.open) return AddOpenHop(hop);
    const PackedHop::Outline outline = hop.outline();
    const uint8_t bits =
        HopKey::WeightBits(hop.body().size(), AddCalls(outline.calls, with_calls)) |
        (outline.flags & kHopSetUp ? HopKey::kSetUp : 0);
    AddKey(outline.link, outline.guises()[0], bits, outline.calls);
  });
}

// Returns how many there are.
size_t Splitter::AddCalls(std::string_view calls, bool send) {
  size_t count = 0;
  for (WireReader in(calls); !in.done(); ++count) {
    const CallRange call = CallRange::Decode(in);
    if (send && WroteBytes(call)) call.Encode(To(call.link.connection).calls);
  }
  return count;
}

// Only the call that an open hop now waits for is followed, so a cycle cannot multiply the pulls.
void Splitter::AddOpenHop(PackedHop hop) {
  hop.Decode(open_hop_);
  awaited_.Clear();
  if (const uint32_t index = open_hop_.segments.back().call; index != kNone) {
    const Call& call = open_hop_.calls[index];
    CallRange{call.link, call.size, call.answered}.Encode(awaited_);
  }
  AddKey(open_hop_.link, 0, HopKey::kOpen, awaited_.view());
}

void Splitter::AddKey(Link link, Guise guise, uint8_t bits, std::string_view calls) {
  Sections& to = To(link.connection);
  to.keys.Varint(tag_.id - std::exchange(to.last_id, tag_.id));
  to.keys.Fixed(link.connection);
  to.keys.Fixed(link.position);
  to.keys.Fixed(guise);
  const bool more = !calls.empty() || link.stream != 0;
  to.keys.Fixed<uint8_t>(bits | (more ? HopKey::kHasCalls : 0));
  PutStream(link, to.keys);
  if (more) to.keys.String(calls);
}

std::vector<Bytes> Splitter::Finish() {
  std::ranges::sort(servers_);
  servers_.erase(std::ranges::unique(servers_).begin(), servers_.end());
  WireWriter head;
  head.Fixed(kVersion);
  head.Varint(origin_.home);
  head.Varint(origin_.lot);
  head.Varint(servers_.size());
  for (const uint64_t server : servers_) head.Fixed(server);
  head.String(attendances_.view());
  head.String(sightings_.view());
  WireWriter ledger;
  EncodeLedger(ledger_, ledger);

  std::vector<Bytes> shares;
  for (const auto& [uses, specimens, probes, calls, open_calls, keys, guards, untraced, trails,
                    last_id] : sections_) {
    Concatenation share;
    share.Raw(head.view());
    size_t records = servers_.size() + attendances_.size() + sightings_.size();
    for (const WireWriter* section :
         {&uses, &specimens, &probes, &calls, &open_calls, &keys, &guards, &untraced, &trails}) {
      records += section->size();
      share.String(section->view());
    }
    const bool home = shares.size() == origin_.home;
    if (home) {
      share.Raw(ledger.view());
      for (const std::string_view bundles : bundles_) share.Raw(bundles);
    }
    shares.push_back(home || records > 0 ? share.Finish() : Bytes());
  }
  return shares;
}

}  // namespace join

std::vector<Bytes> SplitRecords(Window window, std::span<const Bytes> host_windows, LotName origin,
                                size_t partitions, std::span<const Bytes> remainders) {
  join::Splitter splitter(window, origin, partitions);
  for (const Bytes& bytes : host_windows) splitter.Add(HostWindow::Decode(bytes.view()));
  for (const Bytes& bytes : remainders) splitter.Add(join::Remainder::Decode(bytes.view()));
  return splitter.Finish();
}

}  // namespace stitch
