#include "analysis/join/share.h"

#include <algorithm>

#include "analysis/graph/fields.h"
#include "analysis/join/keys.h"
#include "analysis/join/ranges.h"

namespace stitch::join {

Share Share::Decode(std::string_view bytes) {
  WireReader in(bytes);
  Share share{in.Fixed<StreamId>(), in.Fixed<uint8_t>() != 0, DecodeLedger(in)};
  share.servers.resize(in.Count());
  for (uint64_t& server : share.servers) server = in.Fixed<uint64_t>();
  for (auto* section : {&share.attendances, &share.uses, &share.specimens, &share.probes,
                        &share.calls, &share.open_calls}) {
    *section = in.String();
  }
  if (!in.done()) share.unanswered = in.String();
  if (!in.done()) share.disowned = in.String();
  return share;
}

std::string Share::Encode() const {
  WireWriter out;
  out.Fixed(stream);
  out.Fixed<uint8_t>(whole);
  EncodeLedger(ledger, out);
  out.Varint(servers.size());
  for (const uint64_t server : servers) out.Fixed(server);
  for (const auto section : {attendances, uses, specimens, probes, calls, open_calls})
    out.String(section);
  if (!unanswered.empty() || !disowned.empty()) out.String(unanswered);
  if (!disowned.empty()) out.String(disowned);
  return out.Take();
}

StreamId Share::Attendant() const {
  return attendances.empty() ? 0 : WireReader(attendances).Fixed<StreamId>();
}

Splitter::Splitter(const HostWindow& host, size_t linkers) : host_(host), sections_(linkers) {
  for (const Endpoint& server : host.servers) servers_.push_back(ServerKey(server));
  for (const auto& [connection, server] : host.dialled) {
    if (connection == 0) {
      unanswered_.Fixed(Unanswered{ServerKey(server), GuiseOf("", server, kAnyPort)});
    } else {
      To(connection).probes.Fixed(Probe{connection, ServerKey(server)});
    }
  }
  for (WireReader in(host.uses); !in.done();) {
    const ConnectionUse use = ConnectionUse::Decode(in);
    use.Encode(To(use.connection).uses);
  }
  for (WireReader in(host.specimens); !in.done();) {
    const auto specimen = in.Fixed<Specimen>();
    To(specimen.connection).specimens.Fixed(specimen);
  }
  ForEachRange(host.open_calls,
               [&](const CallRange& call) { call.Encode(To(call.link.connection).open_calls); });
}

Splitter::Sections& Splitter::To(uint64_t connection) {
  return sections_[LinkerOf(connection, sections_.size())];
}

void Splitter::SplitCalls(std::string_view ranges) {
  ForEachRange(ranges, [&](const CallRange& call) {
    if (WroteBytes(call)) call.Encode(To(call.link.connection).calls);
  });
}

std::string Splitter::Finish(StreamId stream, size_t linker) const {
  const Sections& own = sections_[linker];
  const Share share{.stream = stream,
                    .whole = sections_.size() == 1,
                    .ledger = linker == 0 ? host_.ledger : Ledger(),
                    .servers = servers_,
                    .attendances = host_.attendance,
                    .uses = own.uses.view(),
                    .specimens = own.specimens.view(),
                    .probes = own.probes.view(),
                    .calls = own.calls.view(),
                    .open_calls = own.open_calls.view(),
                    .unanswered = unanswered_.view()};
  return share.Encode();
}

}  // namespace stitch::join
