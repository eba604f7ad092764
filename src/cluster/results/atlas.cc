#include "cluster/results/atlas.h"

#include "base/core/hash.h"

namespace stitch::results {

const WindowSet& Atlas::Node::Held(const Series& series) const {
  static const WindowSet nothing;
  const auto found = holdings.find(series);
  return found == holdings.end() ? nothing : found->second;
}

Atlas::Source Atlas::Find(const Series& series, WindowRange windows, uint64_t turn) const {
  std::vector<const Node*> best;
  Window furthest = windows.begin + 1;
  for (const Node& node : nodes) {
    const Window reach = std::min(Reach(node.Held(series), windows.begin), windows.end);
    if (reach < furthest) continue;
    if (reach > std::exchange(furthest, reach)) best.clear();
    best.push_back(&node);
  }
  if (best.empty()) return {};
  return {best[(Mix(series.era, series.partition) + turn) % best.size()], furthest};
}

void TakeSurvey(Network& network, const std::vector<std::string>& addresses, WindowRange windows,
                Nanos timeout, std::function<void(Atlas)> done) {
  wire::SurveyRequest request;
  *request.mutable_windows() = ToWire(windows);
  CallAll(network, kSurvey, ToEach(addresses, request), timeout,
          [addresses, done = std::move(done)](const Replies<wire::Survey>& replies) {
            Atlas atlas{.silent = replies.error};
            for (size_t i = 0; i < addresses.size(); ++i) {
              const wire::Survey& survey = replies.each[i].head;
              if (!survey.error().empty()) continue;
              atlas.catalogs.Learn(survey.sealed(), survey.provisional());
              atlas.unverified |= survey.unverified();
              atlas.earliest_clock = std::min(atlas.earliest_clock, survey.now());
              Raise(atlas.wanted, survey.wanted());
              Atlas::Node& node = atlas.nodes.emplace_back(addresses[i]);
              node.unwilling = survey.unwilling();
              node.holdings = FromWire(survey.holdings());
            }
            done(std::move(atlas));
          });
}

}  // namespace stitch::results
