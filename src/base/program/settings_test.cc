#include "base/program/settings.h"

#include <gmock/gmock.h>

#include <fstream>

#include "base/core/testing.h"
#include "base/program/flags.h"

namespace stitch {
namespace {

using ::testing::ElementsAre;
using ::testing::HasSubstr;

class Settings : public ::testing::Test {
 protected:
  Settings() {
    CLI::App& ask = *program_.add_subcommand("ask");
    AddSettings(ask);
    ask.add_option("--input", input_)->excludes(AddClusterFlags(ask, cluster_));
    ask.add_option("--host-name", host_)->required();
    AddNamesFlag(ask, "--readers", readers_, "");
    AddSizeFlag(ask, "--memory", memory_, "");
    AddDurationFlag(ask, "--keep", keep_, "");
    ask.add_flag("--loud", loud_)->excludes(ask.add_flag("--quiet", quiet_));
    program_.add_subcommand("other")->add_option("--elsewhere");
  }
  ~Settings() override {
    for (const char* name : {"DEMO_HOST_NAME", "DEMO_LOUD"}) unsetenv(name);
  }

  // Returns the error, if any.
  std::string Parse(const std::string& file, const std::string& flags = "") {
    const auto path = scratch_.path() / "demo.toml";
    std::ofstream(path) << file;
    try {
      program_.parse("ask --config " + path.string() + " " + flags);
    } catch (const UsageError& error) {
      return error.what();
    }
    return "";
  }

  std::string HostFrom(const std::string& file, const std::string& flags = "") {
    EXPECT_EQ(Parse(file, flags), "");
    return host_;
  }

  ScratchFolder scratch_;
  CLI::App program_{"", "demo"};
  ClusterAccess cluster_;
  std::string input_;
  std::string host_;
  std::vector<std::string> readers_ = {"sudo"};
  uint64_t memory_ = 0;
  Nanos keep_ = 0;
  bool loud_ = false;
  bool quiet_ = false;
};

TEST_F(Settings, AFlagBeatsTheEnvironmentWhichBeatsASectionWhichBeatsTheTop) {
  const std::string file = "host-name = 'top'\n[ask]\nhost-name = 'section'\n";
  EXPECT_EQ(HostFrom("host-name = 'top'"), "top");
  EXPECT_EQ(HostFrom(file), "section");
  setenv("DEMO_HOST_NAME", "environment", 1);
  EXPECT_EQ(HostFrom(file), "environment");
  EXPECT_EQ(HostFrom(file, "--host-name flag"), "flag");
}

TEST_F(Settings, ASizeIsDecimalAndNeverNegative) {
  EXPECT_EQ(Parse("host-name = 'h'\nmemory = '010G'"), "");
  EXPECT_EQ(memory_, uint64_t{10} << 30);
  EXPECT_THAT(Parse("host-name = 'h'\nmemory = -1"), HasSubstr("is not a size"));
}

TEST_F(Settings, AFileSavedOnWindowsReadsRight) {
  ASSERT_EQ(Parse("\xef\xbb\xbfhost-name = \"h\" # note\r\ncluster = [\"a:1\", \"b:2, c:3\"]\r\n"
                  "insecure = true\r\nmemory = \"2 GiB\"\r\nkeep = \"15m\"\r\nelsewhere = 1.5\r\n"),
            "");
  EXPECT_EQ(host_, "h");
  EXPECT_THAT(cluster_.addresses, ElementsAre("a:1", "b:2", "c:3"));
  EXPECT_TRUE(cluster_.security.insecure);
  EXPECT_EQ(memory_, uint64_t{2} << 30);
  EXPECT_EQ(keep_, 900 * kSecond);
}

TEST_F(Settings, AListOfNoAddressesIsAnError) {
  EXPECT_THAT(Parse("host-name = 'h'\ncluster = []"), HasSubstr("line 2: cluster: it names no"));
  EXPECT_THAT(Parse("host-name = 'h'\ncluster = ','"), HasSubstr("names no address"));
}

TEST_F(Settings, AListOfNamesMayBeEmptyOrHaveSpaces) {
  for (const char* none : {"[]", "''", "','", "' '"}) {
    readers_ = {"sudo"};
    ASSERT_EQ(Parse(fmt::format("host-name = 'h'\nreaders = {}", none)), "");
    EXPECT_THAT(readers_, ::testing::Each("")) << none;
  }
  ASSERT_EQ(Parse("host-name = 'h'\nreaders = 'wheel, bob '"), "");
  EXPECT_THAT(readers_, ElementsAre("wheel", "bob"));
}

TEST_F(Settings, FalseMeansFalse) {
  ASSERT_EQ(Parse("host-name = 'h'\ninsecure = false"), "");
  EXPECT_FALSE(cluster_.security.insecure);
}

TEST_F(Settings, AFlagSetsAsideASettingThatItExcludes) {
  ASSERT_EQ(Parse("host-name = 'h'\ncluster = 'a:1'", "--input x"), "");
  EXPECT_TRUE(cluster_.addresses.empty());
}

TEST_F(Settings, ASectionSetsAsideWhatItExcludesAtTheTop) {
  ASSERT_EQ(Parse("host-name = 'h'\ninput = 'x'\n[ask]\ncluster = 'a:1'"), "");
  EXPECT_EQ(input_, "");
  EXPECT_EQ(cluster_.addresses.size(), 1);
}

TEST_F(Settings, ASwitchThatIsOffSetsNothingAside) {
  const auto is_quiet = [&](const std::string& file, const std::string& flags = "") {
    quiet_ = false;
    EXPECT_EQ(Parse("host-name = 'h'\n" + file, flags), "");
    return quiet_ && !loud_;
  };
  EXPECT_TRUE(is_quiet("quiet = true\nloud = false"));
  EXPECT_TRUE(is_quiet("quiet = true", "--loud=false"));
  setenv("DEMO_LOUD", "false", 1);
  EXPECT_TRUE(is_quiet("quiet = true"));
  EXPECT_TRUE(is_quiet("loud = true", "--quiet"));
  EXPECT_FALSE(is_quiet("loud = true") || loud_);
}

TEST_F(Settings, AMistakeIsNamedWithItsLine) {
  EXPECT_THAT(Parse("\nmemroy = 1"), HasSubstr("line 2: unknown key 'memroy'"));
  EXPECT_THAT(Parse("[other]\nmemory = 1"), HasSubstr("unknown key 'memory' in [other]"));
  EXPECT_THAT(Parse("[aks]"), HasSubstr("[aks] is not a command"));
  EXPECT_THAT(Parse("memory = 'lots'"), HasSubstr("line 1: memory"));
  EXPECT_THAT(Parse("keep = 15"), HasSubstr("line 1: keep"));
  EXPECT_THAT(Parse("\n\nmemory = 2G"), HasSubstr("line 3"));
}

TEST_F(Settings, AHeaderThatBeginsWithNoKeyIsNamedWithItsLine) {
  EXPECT_THAT(Parse("\n[#ask]"), HasSubstr("line 2"));
  EXPECT_THAT(Parse("\n[\u201cask\u201d]"), HasSubstr("line 2"));
  EXPECT_THAT(Parse("\n[\nask]"), HasSubstr("line 2"));
  EXPECT_THAT(Parse(std::string("[\0a\0s\0k\0]\0", 10)), HasSubstr("in UTF-8"));
}

}  // namespace
}  // namespace stitch
