#include "trace/collector/gate.h"

#include <gmock/gmock.h>

#include "trace/collector/catalog.h"

namespace stitch {
namespace {

// All the text that a collector sends of a thread and of an object of each kind, if every source
// gives it `name`.
std::vector<std::string> Sent(Gate gate, const std::string& name) {
  Catalog catalog(TierRules({}, ""), 0, {}, gate);
  Batch batch;
  catalog.Define(ThreadInfo{.id = 1, .name = name, .tier = name, .unit = name});
  for (uint8_t kind = 0; kind <= static_cast<uint8_t>(kLastObjectKind); ++kind) {
    Event event{.thread = 1, .object = kind + 2U};
    if (ObjectKind{kind} == ObjectKind::kTrace && gate.names_routes()) continue;  // It is no text.
    catalog.Define(ObjectInfo{.id = event.object, .kind = ObjectKind{kind}, .label = name});
    catalog.Introduce(event, batch);
  }
  std::vector texts = {batch.threads.at(0).name, batch.threads[0].tier, batch.threads[0].unit};
  for (const ObjectInfo& object : batch.objects) {
    if (object.kind != ObjectKind::kTrace || !object.label.empty()) texts.push_back(object.label);
  }
  return texts;
}

const std::array kStrictestFirst = {Gate(true, false), Gate(true, true), Gate(false, false),
                                    Gate(false, true)};

TEST(Gate, NoSourceGetsAUsersDataPastItInAnyMode) {
  for (const Gate gate : kStrictestFirst) {
    for (const std::string value : {"4929173065528841", "4929-1730-6552-8841", "ann4929@x.org"}) {
      for (const std::string& name : {"job-" + value, value + "_rule", "in run_" + value + "\n"})
        EXPECT_THAT(Sent(gate, name), Each(Not(::testing::HasSubstr("4929"))));
    }
  }
}

TEST(Gate, AStricterModeSendsNoMore) {
  std::vector<std::string> stricter = Sent(kStrictestFirst[0], "ledger");
  EXPECT_EQ(stricter[2], "");
  for (const Gate gate : kStrictestFirst) {
    const std::vector<std::string> sent = Sent(gate, "ledger");
    ASSERT_EQ(sent.size(), stricter.size());
    for (size_t at = 0; at < sent.size(); ++at)
      EXPECT_THAT(stricter[at], ::testing::AnyOf("", sent[at]));
    stricter = sent;
  }
  EXPECT_EQ(stricter[2], "ledger");
}

}  // namespace
}  // namespace stitch
