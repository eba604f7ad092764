#include "analysis/join/residue.h"

#include "analysis/graph/fields.h"
#include "base/core/version.h"

namespace stitch::join {
namespace {

constexpr uint8_t kOldestVersion = 2;
constexpr uint8_t kVersion = 8;

// Added to the state of a mark.
constexpr uint8_t kHasStream = 4;

// Each item's window is written before it, by PutAll.
void Put(const WindowBytes& some, WireWriter& out) { out.String(some.bytes); }
void Get(WireReader& in, WindowBytes& some) { some.bytes = in.String(); }

void Put(const Mark& mark, WireWriter& out) {
  const bool has_stream = mark.link.stream != Mark::kAnyStream;
  out.Fixed<uint8_t>(mark.fate.state + (has_stream ? kHasStream : 0));
  if (mark.fate.state == Fate::kChild) {
    out.Fixed(mark.fate.parent);
    out.Signed(mark.fate.parent_window - mark.window);
  }
  out.Fixed(mark.link.connection);
  out.Fixed(mark.link.position);
  if (has_stream) out.Varint(mark.link.stream);
}
void Get(WireReader& in, Mark& mark) {
  const auto head = in.Fixed<uint8_t>();
  if (head >= 2 * kHasStream) throw Error("the join's residue is damaged");
  mark.fate.state = static_cast<Fate::State>(head % kHasStream);
  if (mark.fate.state == Fate::kChild) {
    mark.fate.parent = in.Fixed<CallId>();
    mark.fate.parent_window = mark.window + static_cast<int32_t>(in.Signed());
  }
  mark.link = {in.Fixed<uint64_t>(), in.Fixed<uint32_t>()};
  mark.link.stream = head >= kHasStream ? in.Varint() : Mark::kAnyStream;
}

void Put(const Cover& cover, WireWriter& out) {
  out.Fixed(cover.connection);
  out.Fixed(cover.first);
  out.Varint(cover.last - cover.first);
  out.Fixed(cover.call);
  out.Varint(uint64_t{cover.stream} << 2 | cover.only_streamless << 1 | cover.lingers);
}
void Get(WireReader& in, Cover& cover) {
  cover.connection = in.Fixed<uint64_t>();
  cover.first = in.Fixed<uint32_t>();
  cover.last = cover.first + in.Varint();
  cover.call = in.Fixed<CallId>();
  const uint64_t bits = in.Varint();
  cover.lingers = bits & 1;
  cover.only_streamless = bits & 2;
  cover.stream = bits >> 2;
}

void Put(const SpentCall& spent, WireWriter& out) {
  out.Fixed(spent.connection);
  out.Fixed(spent.call);
}
void Get(WireReader& in, SpentCall& spent) {
  spent.connection = in.Fixed<uint64_t>();
  spent.call = in.Fixed<CallId>();
}

void Put(const SeenServer& server, WireWriter& out) { out.Fixed(server.key); }
void Get(WireReader& in, SeenServer& server) { server.key = in.Fixed<uint64_t>(); }

void Put(const KnownClient& client, WireWriter& out) {
  out.Fixed(client.connection);
  out.Varint(client.process);
}
void Get(WireReader& in, KnownClient& client) {
  client.connection = in.Fixed<uint64_t>();
  client.process = in.Varint();
}

void Put(const Sighting& sighting, WireWriter& out) {
  out.Fixed(sighting.stream);
  out.Fixed(sighting.guise);
  out.Varint(sighting.met);
}
void Get(WireReader& in, Sighting& sighting) {
  sighting.stream = in.Fixed<StreamId>();
  sighting.guise = in.Fixed<Guise>();
  sighting.met = in.Varint();
}

void Put(const UnservedCall& call, WireWriter& out) {
  out.Fixed(call.connection);
  out.Fixed<uint8_t>(call.specimen << 1 | call.answered);
  out.Varint(call.first);
  out.Varint(call.last - call.first);
}
void Get(WireReader& in, UnservedCall& call) {
  call.connection = in.Fixed<uint64_t>();
  const auto bits = in.Fixed<uint8_t>();
  call.answered = bits & 1;
  call.specimen = bits & 2;
  call.first = in.Varint();
  call.last = call.first + in.Varint();
}

void Put(const ServedConnection& served, WireWriter& out) { out.Fixed(served.connection); }
void Get(WireReader& in, ServedConnection& served) { served.connection = in.Fixed<uint64_t>(); }

template <typename Item>
void PutAll(const std::vector<Item>& items, WireWriter& out) {
  out.Varint(items.size());
  for (Window previous = 0; const Item& item : items) {
    out.Signed(item.window - std::exchange(previous, item.window));
    Put(item, out);
  }
}

template <typename Item>
void GetAll(WireReader& in, std::vector<Item>& items) {
  uint64_t window = 0;
  for (size_t left = in.Count(); left > 0; --left) {
    Item& item = items.emplace_back();
    item.window = static_cast<Window>(window += in.Signed());
    Get(in, item);
  }
}

template <typename Self, typename Visit>
void ForEachList(Self& residue, Visit visit) {
  visit(residue.waiting);
  visit(residue.shares);
  visit(residue.marks);
  visit(residue.recent_covers);
  visit(residue.lingering_covers);
  visit(residue.spent);
  visit(residue.servers);
}

}  // namespace

std::string Residue::Encode() const {
  size_t items = trails.size() + clients.size() + sightings.size() + roll.size() + unserved.size() +
                 served.size() + gaps.size() + regulars.size();
  ForEachList(*this, [&](const auto& list) { items += list.size(); });
  if (items == 0) return {};
  WireWriter out;
  out.Fixed(kVersion);
  ForEachList(*this, [&](const auto& list) { PutAll(list, out); });
  PutAll(trails, out);
  PutAll(clients, out);
  PutAll(sightings, out);
  out.String(roll);
  for (const SeenServer& server : servers) out.Fixed(server.stream);
  PutAll(unserved, out);
  PutAll(served, out);
  out.String(gaps);
  out.String(regulars);
  return out.Take();
}

Residue Residue::Decode(std::string_view bytes) {
  Residue residue;
  if (bytes.empty()) return residue;
  WireReader in(bytes);
  const uint8_t version = ReadVersion(in, kOldestVersion, kVersion, "the join's residue");
  ForEachList(residue, [&](auto& list) { GetAll(in, list); });
  if (!in.done()) GetAll(in, residue.trails);
  if (version < 5) return residue;
  GetAll(in, residue.clients);
  GetAll(in, residue.sightings);
  residue.roll = in.String();
  if (version < 6) return residue;
  for (SeenServer& server : residue.servers) server.stream = in.Fixed<StreamId>();
  if (version < 8) return residue;
  GetAll(in, residue.unserved);
  GetAll(in, residue.served);
  residue.gaps = in.String();
  residue.regulars = in.String();
  return residue;
}

}  // namespace stitch::join
