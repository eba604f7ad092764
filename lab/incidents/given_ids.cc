#include "lab/incidents/given_ids.h"

namespace stitch::stories {
namespace {

Json Open(Answerer& answerer, const std::string& id) {
  return Json::parse(answerer.Ask({"why", {{"incident", id}}}).lines);
}

}  // namespace

Breaches GivenIds::TakeAndCheck(Nanos now) {
  Breaches breaches;
  const auto take = [&](const std::string& id, const Answer& answer) {
    Given given{now, answer.verdict};
    for (const int fault : truth_.FaultsIn({0, now})) {
      if (!answer.Tells(fault)) continue;
      given.faults.push_back(fault);
      given.is_plain = given.is_plain || truth_.IsPlain(fault, {0, now});
    }
    given_.try_emplace(id, std::move(given));
  };
  std::map<std::string, Json> rows;
  const auto take_row = [&](std::string_view line) {
    const Json row = Json::parse(line);
    const std::string id = row["incident"];
    if (!rows.emplace(id, row).second)
      breaches.try_emplace({kAnIdOpensItsIncident, "two rows have one id"}, id);
    if (!given_.contains(id)) take(id, {truth_, Open(answerer_, id), now, row});
  };
  ForEachLine(answerer_, {"incidents"}, take_row, [](std::string_view) {});
  if (const Json bare = Json::parse(answerer_.Ask({"why"}).lines); bare.contains("incident"))
    take(bare["incident"], {truth_, bare, now});
  for (const auto& [id, given] : given_) Check(id, given, rows[id], now, breaches);
  return breaches;
}

// `row` is the one that has the id now, or null.
void GivenIds::Check(const std::string& id, const Given& given, const Json& row, Nanos now,
                     Breaches& breaches) {
  const auto breach = [&](const char* way, std::string_view found) {
    breaches.try_emplace({kAnIdOpensItsIncident, way},
                         fmt::format("{} was \"{}\" at {} s, and is \"{}\" at {} s", id,
                                     given.verdict, given.at / kSecond, found, now / kSecond));
  };
  try {
    const Answer answer(truth_, Open(answerer_, id), now);
    const auto tells = [&](int fault) { return answer.Tells(fault); };
    if (!row.is_null() && row["verdict"] != answer.verdict)
      breach("its row has other words", TextOf(row, "verdict") + "\" and \"" + answer.verdict);
    if (given.is_plain && std::ranges::none_of(given.faults, tells))
      breach("it opens another", answer.verdict);
  } catch (const NotFound& error) {
    if (given.is_plain) breach("it no longer opens", error.what());
  }
}

}  // namespace stitch::stories
