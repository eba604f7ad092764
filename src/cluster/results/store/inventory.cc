#include "cluster/results/store/inventory.h"

#include "base/core/hash.h"

namespace stitch::results {

const WindowSet& Inventory::Node::Held(const Series& series) const {
  static const WindowSet nothing;
  const auto found = holdings.find(series);
  return found == holdings.end() ? nothing : found->second;
}

void Inventory::Index() {
  holders.clear();
  for (uint32_t index = 0; index < nodes.size(); ++index) {
    for (const auto& [series, held] : nodes[index].holdings) holders[series].push_back(index);
  }
}

std::span<const uint32_t> Inventory::Holders(const Series& series) const {
  const auto found = holders.find(series);
  return found == holders.end() ? std::span<const uint32_t>() : found->second;
}

Inventory::Source Inventory::Find(const Series& series, WindowRange windows, uint64_t turn) const {
  std::vector<const Node*> best;
  std::pair best_rank(false, windows.begin);
  for (const uint32_t holder : Holders(series)) {
    const Node& node = nodes[holder];
    const Window reach = std::min(Reach(node.Held(series), windows.begin), windows.end);
    const std::pair rank(!node.hung, reach);
    if (reach <= windows.begin || rank < best_rank) continue;
    if (rank > std::exchange(best_rank, rank)) best.clear();
    best.push_back(&node);
  }
  if (best.empty()) return {};
  return {best[(Mix(series.era, series.partition) + turn) % best.size()], best_rank.second};
}

Window Inventory::NextHeld(const Series& series, WindowRange windows) const {
  Window next = windows.end;
  for (const Node& node : nodes) {
    const WindowSet later = node.Held(series) & AsInterval(windows);
    if (!later.empty()) next = std::min(next, later.begin()->lower());
  }
  return next;
}

void TakeSurvey(Network& network, const std::vector<std::string>& addresses, WindowRange windows,
                const wire::Catalog& known, Nanos timeout, std::function<void(Inventory)> done,
                bool with_stand_ins) {
  wire::SurveyRequest request;
  *request.mutable_windows() = ToWire(windows);
  request.set_known_seal(known.version());
  request.set_with_stand_ins(with_stand_ins);
  CallAll(network, kSurvey, ToEach(addresses, request), timeout,
          [addresses, known, done = std::move(done)](const Replies<wire::Survey>& replies) {
            Inventory inventory{.silent = replies.error, .catalogs = {known}};
            for (size_t i = 0; i < addresses.size(); ++i) {
              const wire::Survey& survey = replies.each[i].head;
              if (!survey.error().empty()) continue;
              if (survey.seal() > inventory.catalogs.sealed.version()) {
                inventory.catalogs.Learn(ParseCatalog(survey.sealed()), {});
              }
              Inventory::Node& node = inventory.nodes.emplace_back(addresses[i]);
              node.unwilling = survey.unwilling();
              node.unverified = survey.unverified();
              node.hung = survey.hung();
              node.links = survey.links();
              node.fullness = survey.fullness();
              node.holdings = FromWire(survey.holdings());
              node.stand_ins = FromWire(survey.stand_ins());
            }
            inventory.Index();
            done(std::move(inventory));
          });
}

}  // namespace stitch::results
