// Prints the slicer's hops with the rule that linked each call, for lab/grade/rules.py.
#include <map>
#include <nlohmann/json.hpp>

#include "analysis/graph/host_window.h"
#include "analysis/graph/packed_hop.h"
#include "analysis/slice/link/observer.h"
#include "analysis/slice/slicer.h"
#include "base/program/program.h"
#include "query/offline/inputs.h"
#include "trace/event/endpoint.h"
#include "trace/event/recording.h"

namespace stitch {
namespace {

struct Notes : slice::LinkObserver {
  using Key = std::tuple<uint64_t, uint32_t>;

  void Linked(const Call& call, std::string_view rule) override {
    rules[{call.link.connection, call.link.position}] = rule;
  }
  void Judged(Link hop, slice::Objections raised) override {
    objections[{hop.connection, hop.position}] = raised;
  }

  std::map<Key, std::string_view> rules;
  std::map<Key, slice::Objections> objections;
} notes;

std::vector<std::string_view> ObjectionsTo(const Hop& hop) {
  const uint32_t bits = notes.objections[{hop.link.connection, hop.link.position}].bits;
  std::vector<std::string_view> names;
  for (size_t i = 0; i < slice::kObjectionNames.size(); ++i) {
    if (bits >> i & 1) names.push_back(slice::kObjectionNames[i]);
  }
  return names;
}

void Print(const Hop& hop) {
  nlohmann::json calls = nlohmann::json::array();
  for (const Call& call : hop.calls) {
    const Link& link = call.link;
    calls.push_back({link.connection, link.position, link.stream, call.size,
                     notes.rules[{link.connection, link.position}],
                     call.evidence == Evidence::kProven});
  }
  std::vector<uint32_t> tids;
  for (const Actor& actor : std::span(hop.actors).first(hop.workers)) tids.push_back(actor.tid);
  const nlohmann::json line = {{"host", hop.host},
                               {"client", EndpointText(hop.client)},
                               {"stream", hop.stream},
                               {"tids", tids},
                               {"start_mono_ns", hop.start},
                               {"end_mono_ns", hop.end},
                               {"link", {hop.link.connection, hop.link.position, hop.link.stream}},
                               {"doubted", !hop.doubts.empty() || (hop.flags & kHopUnsplit)},
                               {"unproven", hop.unproven},
                               {"doubts", hop.doubts.bits},
                               {"objections", ObjectionsTo(hop)},
                               {"calls", calls}};
  fmt::print("{}\n", line.dump());
}

void PrintHops(const std::string& path) {
  std::unique_ptr<Slicer> slicer;
  std::vector<SlicedWindow> windows;
  for (RecordingReader reader(path); std::optional<Bytes> batch = reader.Next();) {
    const BatchHeader& header = reader.header();
    if (!slicer) slicer = std::make_unique<Slicer>(WindowOf(header.begin + header.clock_offset));
    slicer->Push(batch->view(), windows);
  }
  Hop hop;
  for (const SlicedWindow& window : windows) {
    HostWindow::Decode(window.records.view()).ForEachHop([&](PackedHop packed, bool open) {
      if (open) return;
      packed.Decode(hop);
      Print(hop);
    });
  }
}

Command::Run Declare(CLI::App& command) {
  const auto paths = std::make_shared<std::vector<std::string>>();
  command.add_option("PATH", *paths, "Recordings, or folders of them")->required();
  return [paths] {
    slice::ObserveLinks(&notes);
    for (const auto& path : DistinctRecordings(*paths)) PrintHops(path);
    return 0;
  };
}

const Command kLinks(39, "links", "Print hops with the rule that linked each call", Declare);

}  // namespace
}  // namespace stitch
