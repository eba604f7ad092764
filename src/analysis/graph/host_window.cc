#include "analysis/graph/host_window.h"

#include <algorithm>

#include "analysis/graph/fields.h"
#include "analysis/graph/packed_hop.h"
#include "base/core/version.h"

namespace stitch {
namespace {

constexpr uint8_t kOldestVersion = 2;
constexpr uint8_t kVersion = 3;
constexpr size_t kMaxServers = 64;
constexpr size_t kMaxDialled = 16;

void PutBundle(const WireWriter& hops, const LabelWriter& label_writer, WireWriter& out) {
  WireWriter labels;
  label_writer.Encode(labels);
  out.Varint(sizeof(uint32_t) + hops.size() + labels.size());
  out.Fixed<uint32_t>(hops.size());
  out.Raw(hops.view());
  out.Raw(labels.view());
}

void LoadBundle(std::string_view bytes, WireWriter& hops, LabelWriter& label_writer) {
  WireReader bundle(bytes);
  hops.Raw(bundle.Raw(bundle.Fixed<uint32_t>()));
  const Labels labels(bundle);
  for (const Label& label : labels.all()) label_writer.IndexOf(label.number, label.text);
}

}  // namespace

HostWindow HostWindow::Decode(std::string_view bytes) {
  WireReader in(bytes);
  ReadVersion(in, kOldestVersion, kVersion, "a host window");
  HostWindow window;
  window.ledger = DecodeLedger(in);
  window.servers.resize(in.Count());
  for (Endpoint& server : window.servers) server = DecodeEndpoint(in);
  window.dialled.resize(in.Count());
  for (Dialled& dialled : window.dialled) dialled = {in.Fixed<uint64_t>(), DecodeEndpoint(in)};
  window.open_calls = in.String();
  window.bundle = in.String();
  if (!in.done()) window.trails = in.String();
  return window;
}

void HostWindowWriter::AddHop(const Hop& hop) {
  for (const Call& call : hop.calls) AddDialled(call);
  Pack(hop, false);
}

void HostWindowWriter::AddOpenCall(Link link, uint32_t size) {
  CallRange{link, size, false}.Encode(open_calls_);
}

void HostWindowWriter::AddOpenHop(const Hop& hop) { Pack(hop, true); }

void HostWindowWriter::AddTrail(const Hop& trail) {
  trails_.Varint(0);
  PackedHop::Encode(trail, trail_labels_, trails_);
}

bool HostWindowWriter::empty() const {
  return hops_.size() + open_calls_.size() + trails_.size() == 0 && ledger_ == Ledger();
}

std::string HostWindowWriter::Finish() {
  WireWriter out;
  Encode(out);
  ledger_ = {};
  servers_.clear();
  dialled_.clear();
  open_calls_.Clear();
  hops_.Clear();
  labels_.Clear();
  if (trails_.size() > 0) trail_labels_.Clear();
  trails_.Clear();
  return out.Take();
}

void HostWindowWriter::Save(WireWriter& out) const {
  WireWriter encoded;
  Encode(encoded);
  out.String(encoded.view());
}

void HostWindowWriter::Load(WireReader& in) {
  HostWindow window = HostWindow::Decode(in.String());
  *this = {};
  ledger_ = window.ledger;
  servers_ = std::move(window.servers);
  dialled_ = std::move(window.dialled);
  open_calls_.Raw(window.open_calls);
  LoadBundle(window.bundle, hops_, labels_);
  if (!window.trails.empty()) LoadBundle(window.trails, trails_, trail_labels_);
}

void HostWindowWriter::Pack(const Hop& hop, bool open) {
  AddServer(hop.server);
  hops_.Varint(open ? 1 : 0);
  PackedHop::Encode(hop, labels_, hops_);
}

void HostWindowWriter::AddServer(const Endpoint& server) {
  // A Unix socket has no port, and no address that its callers know it by.
  if (server.port == 0 || servers_.size() == kMaxServers) return;
  if (std::ranges::find(servers_, server) == servers_.end()) servers_.push_back(server);
}

void HostWindowWriter::AddDialled(const Call& call) {
  const bool exchanged = call.answered && call.size > 0 && call.link.connection != 0;
  if (dialled_.size() == kMaxDialled || !exchanged || call.server.port == 0) return;
  if (std::ranges::find(dialled_, call.server, &Dialled::server) == dialled_.end()) {
    dialled_.push_back({call.link.connection, call.server});
  }
}

void HostWindowWriter::Encode(WireWriter& out) const {
  out.Fixed(kVersion);
  EncodeLedger(ledger_, out);
  out.Varint(servers_.size());
  for (const Endpoint& server : servers_) EncodeEndpoint(server, out);
  out.Varint(dialled_.size());
  for (const Dialled& dialled : dialled_) {
    out.Fixed(dialled.connection);
    EncodeEndpoint(dialled.server, out);
  }
  out.String(open_calls_.view());
  PutBundle(hops_, labels_, out);
  if (trails_.size() > 0) PutBundle(trails_, trail_labels_, out);
}

}  // namespace stitch
