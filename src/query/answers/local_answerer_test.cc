#include "query/answers/local_answerer.h"

#include <gmock/gmock.h>

#include "query/answers/fake_results_test.h"
#include "query/answers/typed_range.h"

namespace stitch::testing {
namespace {

using ::testing::HasSubstr;

// As a cluster's, whose seal moves on after a question has read its extent.
class MovingResults : public FakeResults {
 public:
  MovingResults() {
    Add(Workload{}, 0, 20);
    range = UnixRange(StartOf(extent.windows.begin), StartOf(extent.windows.end));
  }
  std::optional<Extent> KnownExtent() override { return extent; }
  Summary Summarize(WindowRange asked) override {
    if (std::exchange(expiries, expiries - 1) > 0) {
      extent.windows.begin += 4;
      extent.expired = true;
    }
    return FakeResults::Summarize({std::max(asked.begin, extent.windows.begin), asked.end});
  }
  std::vector<WindowInfo> Windows(WindowRange asked,
                                  const EntryLatencies::Wanted& wanted) override {
    if (seals_without_a_host) {
      extent.absences = [](WindowRange some) { return std::vector<Absence>{{"late", some}}; };
    }
    return FakeResults::Windows(asked, wanted);
  }
  Page Ask(const std::string& name) {
    return LocalAnswerer(*this, {}, 1, [this] { return StartOf(extent.windows.end); })
        .Ask({name, {{"range", range}}});
  }

  std::string range;
  int expiries = 0;
  bool seals_without_a_host = false;
};

TEST(MovingExtent, AnAnswerThatLacksWhatExpiredMeanwhileSaysSo) {
  for (const char* name : {"blame", "profile"}) {
    for (const int expiries : {0, 1, 2}) {
      MovingResults results;
      results.expiries = expiries;
      const std::string note = results.Ask(name).note;
      EXPECT_EQ(note.find("expired") != std::string::npos, expiries > 0) << name << ": " << note;
    }
  }
}

TEST(MovingExtent, AListNamesAHostThatWasSealedOutMeanwhile) {
  MovingResults results;
  results.seals_without_a_host = true;
  EXPECT_THAT(results.Ask("requests").note, HasSubstr("stored without host late"));
}

TEST(Absences, ThatAreLearnedLaterCountInAVerdictButChangeNoSeal) {
  MovingResults results;
  results.extent.absences = [](WindowRange some) {
    return std::vector<Absence>{{"late", some, true}};
  };
  const std::string verdict = results.Ask("why").lines;
  EXPECT_THAT(verdict, HasSubstr(R"("absent_hosts":1)"));
  EXPECT_THAT(verdict, HasSubstr(R"("sealed_without":[])"));
}

}  // namespace
}  // namespace stitch::testing
