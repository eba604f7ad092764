#include "base/system/revoked.h"

#include <gmock/gmock.h>

#include <fstream>

#include "base/core/error.h"
#include "base/core/testing.h"

namespace stitch {
namespace {

using ::testing::ElementsAre;
using ::testing::HasSubstr;
using ::testing::ThrowsMessage;

class Revoked : public ::testing::Test {
 protected:
  void Load(const std::string& text) {
    std::ofstream(scratch_.path() / kRevokedFile) << text;
    list_.Load(scratch_.path());
  }

  ScratchFolder scratch_;
  RevokedList list_;
};

TEST_F(Revoked, AListReadsTheSameHoweverItWasSaved) {
  for (const char* mark : {"", "\xEF\xBB\xBF"}) {
    for (const char* end : {"\n", "\r\n", "\r"}) {
      for (const char* serial : {"0A1B", "a1b", "serial=0A1B", "0x0a1b", " 0a:1b\t# ada"}) {
        for (const char* form : {"{0}{2}{1}77", "{0}# Lost{1}{1}{2}{1}77{1}"}) {
          const std::string text = fmt::format(fmt::runtime(form), mark, end, serial);
          list_ = {};
          Load(text);
          EXPECT_THAT(list_.serials(), ElementsAre("77", "A1B")) << text;
        }
      }
    }
  }
}

TEST_F(Revoked, ALineThatIsNoNumberIsNamed) {
  for (const std::string line : {"ada", "0A1B ada", "serial=", "0x", "12 34"}) {
    EXPECT_THAT([&] { Load("77\r\n\r\n" + line); },
                ThrowsMessage<Error>(HasSubstr("revoked.txt, line 3")));
  }
  EXPECT_THAT([&] { Load(std::string("\xFF\xFE#\0", 4)); },
              ThrowsMessage<Error>(HasSubstr("UTF-8")));
}

TEST_F(Revoked, ABadLineLaterTakesNothingBackAndStopsNoOtherLine) {
  Load("11\n22\n");
  Load("11 22\n33\n");
  EXPECT_THAT(list_.serials(), ElementsAre("11", "22", "33"));
  Load("33\n");
  EXPECT_THAT(list_.serials(), ElementsAre("33"));
}

}  // namespace
}  // namespace stitch
