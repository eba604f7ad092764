#include "analysis/graph/host_window.h"

#include <algorithm>

#include "analysis/graph/fields.h"
#include "analysis/graph/packed_hop.h"
#include "base/core/version.h"

namespace stitch {
namespace {

constexpr uint8_t kOldestVersion = 2;
constexpr uint8_t kVersion = 7;
constexpr size_t kMaxServers = 64;
constexpr size_t kMaxDialled = 16;
constexpr size_t kMostHeadBytes =
    256;  // As a rule. It saves growing a large buffer for a few bytes.

// As AsKnownTo, which hashes a local address anew each time. Valid until the next call.
const Endpoint& Known(std::string_view host, const Endpoint& endpoint) {
  struct Entry {
    std::string host;
    Endpoint endpoint, known;
  };
  thread_local std::array<Entry, 16> recent;
  Entry& entry = recent[(endpoint.port + endpoint.address.back()) % recent.size()];
  if (entry.endpoint != endpoint || entry.host != host) {
    entry.host = host;
    entry.endpoint = endpoint;
    entry.known = AsKnownTo(host, endpoint);
  }
  return entry.known;
}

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
  const uint8_t version = ReadVersion(in, kOldestVersion, kVersion, "a host window");
  HostWindow window;
  window.ledger = DecodeLedger(in);
  window.servers.resize(in.Count());
  for (Endpoint& server : window.servers) server = DecodeEndpoint(in);
  window.dialled.resize(in.Count());
  for (Dialled& dialled : window.dialled) dialled = {in.Fixed<uint64_t>(), DecodeEndpoint(in)};
  if (version > 4) {
    for (auto* section : {&window.attendance, &window.uses, &window.specimens})
      *section = in.String();
  }
  window.open_calls = in.String();
  window.bundle = in.String();
  if (!in.done()) window.trails = in.String();
  return window;
}

std::string HostWindow::WithHops(std::string_view bytes, const Ledger& ledger,
                                 std::string_view bundle) {
  const HostWindow was = Decode(bytes);
  WireReader in(bytes);
  WireWriter out;
  out.Fixed(in.Fixed<uint8_t>());
  DecodeLedger(in);
  EncodeLedger(ledger, out);
  out.Raw({in.rest().begin(), was.open_calls.end()});
  out.String(bundle);
  out.Raw({was.bundle.end(), bytes.end()});
  return out.Take();
}

void HostWindowWriter::AddHop(const Hop& hop, const PackedSegments& segments) {
  for (const Call& call : hop.calls) AddDialled(hop.host, call);
  Pack(hop, segments, false);
}

void HostWindowWriter::AddOpenCall(Link link, uint32_t size) {
  CallRange{link, size, false}.Encode(open_calls_);
}

void HostWindowWriter::AddOpenHop(const Hop& hop, const PackedSegments& segments) {
  Pack(hop, segments, true);
}

void HostWindowWriter::AddTrail(const Hop& trail, const PackedSegments& segments) {
  trails_.Varint(0);
  PackedHop::Encode(trail, segments, trail_labels_, trails_);
}

bool HostWindowWriter::empty() const {
  return hops_.size() + open_calls_.size() + trails_.size() + attendance_.size() + uses_.size() ==
             0 &&
         ledger_ == Ledger();
}

std::string HostWindowWriter::Finish() {
  WireWriter out;
  out.Open(kMostHeadBytes + attendance_.size() + uses_.size() + specimens_.size() +
           open_calls_.size() + hops_.size() + labels_.size() + trails_.size() +
           trail_labels_.size());
  Encode(out);
  ledger_ = {};
  servers_.clear();
  dialled_.clear();
  open_calls_.Clear();
  hops_.Clear();
  labels_.Clear();
  if (trails_.size() > 0) trail_labels_.Clear();
  trails_.Clear();
  for (WireWriter* section : {&attendance_, &uses_, &specimens_}) section->Clear();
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
  attendance_.Raw(window.attendance);
  uses_.Raw(window.uses);
  specimens_.Raw(window.specimens);
  open_calls_.Raw(window.open_calls);
  LoadBundle(window.bundle, hops_, labels_);
  if (!window.trails.empty()) LoadBundle(window.trails, trails_, trail_labels_);
}

void HostWindowWriter::Pack(const Hop& hop, const PackedSegments& segments, bool open) {
  AddServer(hop.host, hop.server);
  hops_.Varint(open ? 1 : 0);
  PackedHop::Encode(hop, segments, labels_, hops_);
}

void HostWindowWriter::AddServer(std::string_view host, const Endpoint& at) {
  if (IsNameless(at) || servers_.size() == kMaxServers) return;
  const Endpoint& server = Known(host, at);
  if (std::ranges::find(servers_, server) == servers_.end()) servers_.push_back(server);
}

void HostWindowWriter::AddDialled(std::string_view host, const Call& call) {
  const bool exchanged = call.answered && call.size > 0 && call.link.connection != 0;
  const bool unanswered = !call.answered && (call.size > 0 || call.reason == Reason::kNoAnswer);
  if (dialled_.size() == 2 * kMaxDialled || !(exchanged || unanswered) || IsNameless(call.server))
    return;
  const Endpoint& server = Known(host, call.server);
  size_t alike = 0;
  for (const Dialled& one : dialled_) {
    if ((one.connection == 0) != unanswered) continue;
    if (one.server == server || ++alike == kMaxDialled) return;
  }
  dialled_.push_back({unanswered ? 0 : call.link.connection, server});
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
  for (const WireWriter* section : {&attendance_, &uses_, &specimens_, &open_calls_}) {
    out.String(section->view());
  }
  PutBundle(hops_, labels_, out);
  if (trails_.size() > 0) PutBundle(trails_, trail_labels_, out);
}

}  // namespace stitch
