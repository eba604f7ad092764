#include <gtest/gtest.h>

#include "trace/collector/stacks/frame_names.h"
#include "trace/collector/stacks/stack_label.h"

namespace stitch {
namespace {

TEST(FrameNames, SymbolsReadAsTheirAuthorsWroteThem) {
  EXPECT_EQ(Readable("validate_iban.constprop.0"), "validate_iban");
  EXPECT_EQ(Readable("_ZNK4shop6Ledger6CommitEi"), "shop::Ledger::Commit");
  EXPECT_EQ(Readable("_ZN4shop12_GLOBAL__N_13SumIiEET_RKSt6vectorIS2_SaIS2_EE.cold"), "shop::Sum");
  EXPECT_EQ(Readable("_ZN4shop4cart5total17h0123456789abcdefE"), "shop::cart::total");
  EXPECT_TRUE(IsStandard(Readable("_ZNSt6vectorIiSaIiEE9push_backERKi")));
  EXPECT_TRUE(
      IsStandard(Readable("_ZN60_$LT$alloc..string..String$u20$as$u20$core..clone..Clone$GT$"
                          "5clone17h0123456789abcdefE")));
  EXPECT_FALSE(IsStandard("shop::Sum"));
}

TEST(FrameNames, ConcurrentCollectorsAreKnownByWhatTheirOwnThreadsRun) {
  for (const char* name : {"ZMark::drain", "ZLiveMap::iterate", "ShenandoahMark::mark_loop"})
    EXPECT_EQ(ReasonOfRuntime(name), Reason::kGarbageCollection) << name;
  for (const char* name : {"ZRelocate::relocate_object", "ZMarket::Quote"})
    EXPECT_EQ(ReasonOfRuntime(name), Reason::kNone) << name;
}

TEST(FrameNames, ASymbolThatDoublesWithEachTypeIsLeftAsItIs) {
  // Each parameter is a pair of the one before.
  std::string symbol = "_Z5price1A1BIS_S_E";
  for (const char last : std::string_view("123456789ABCDEFGHIJKLMNOPQRSTUVWXYZ"))
    symbol += std::string("S0_IS") + last + "_S" + last + "_E";
  EXPECT_EQ(Readable(symbol), symbol);
  symbol.insert(symbol.find("1A"), "Dp1CI");
  EXPECT_EQ(Readable(symbol + "E"), symbol + "E");
  EXPECT_EQ(Readable("_ZNK4shop4Cart4TextB5cxx11Ev"), "shop::Cart::Text");
}

TEST(FrameNames, PublishedMapsTellTheApplicationFromItsLibraries) {
  const auto read = [](std::string_view entry) {
    const auto [name, source, java_class, file] = NameOfCompiled(entry);
    const StackFrame frame = FrameOf(name, source);
    return (frame.own ? "" : "~") + frame.name;
  };
  EXPECT_EQ(read("py::score:/srv/risk.py"), "score");
  EXPECT_EQ(read("py::loads:/usr/lib/python3.12/json/__init__.py"), "~loads");
  EXPECT_EQ(read("int com.shop.Cart.total(java.util.List)"), "com.shop.Cart.total");
  EXPECT_EQ(read("int java.lang.String.hashCode()"), "~java.lang.String.hashCode");
  EXPECT_EQ(read("JS:*render /srv/app.js:3:1"), "render");
  EXPECT_EQ(read("JS:~emit node:events:467:44"), "~emit");
  EXPECT_EQ(read("JS:* /srv/app.js:3:1"), "app.js:3:1");
  EXPECT_EQ(read("JS:* file:///srv/rule.mjs?key=a/4111:3:1"), "rule.mjs");
  EXPECT_EQ(read("JS:* data:text/javascript,pay(4111):1:1"), "~*");
  EXPECT_EQ(read("JS:* templates/marguerite:1:11"), "~*");
  EXPECT_EQ(read("JS:*renderMarguerite evalmachine.<anonymous>:1:11"), "~*");
  EXPECT_EQ(read("JS:*rule_4111111111111111 /srv/rules.js:1:11"), "rule_*");
  EXPECT_EQ(read("JS:*get total /srv/app.js:3:1"), "get");
  EXPECT_EQ(read("py::render_marguerite:<template>"), "~render_*");
  EXPECT_EQ(read("RegExp:4111111111111111"), "~RegExp");
  EXPECT_EQ(read("RegExp.> src: '4111111111111111' flags: ''"), "~RegExp.>");
}

StackFrame Library(std::string name) { return {std::move(name), false, true, Reason::kNone, 1}; }
StackFrame Own(std::string name) { return {std::move(name), true, true, Reason::kNone, 2}; }

TEST(StackLabel, KeepsTheEndsOfALibrarysFramesAndAllOfTheApplications) {
  const std::vector frames = {Library("memcpy"),  Library("deflate_fast"),
                              Library("deflate"), Own("pack"),
                              Own("pack"),        Own("hand\nle")};
  EXPECT_EQ(StackLabel(frames), "~memcpy\n~deflate\npack\nhand le\n");
}

TEST(StackLabel, KeepsWhereEachLibraryWasEntered) {
  std::vector frames = {Library("nanosleep"), Library("sqlite3VdbeExec"), Library("sqlite3_step"),
                        Library("execute"),   Library("PyObject_Call"),   Own("save")};
  frames[0].code = 0x1000;
  frames[1].code = frames[2].code = 0x2000;
  frames[3].code = frames[4].code = 0x3000;
  EXPECT_EQ(StackLabel(frames), "~nanosleep\n~sqlite3_step\n~PyObject_Call\nsave\n");
}

TEST(StackLabel, ACallerNeverStandsInForAFunctionWithNoName) {
  const std::vector<StackFrame> frames = {{"[server]", true, false}, Own("main")};
  EXPECT_EQ(StackLabel(frames), "~[server]\n~main\n");
}

TEST(StackLabel, ReclaimOutranksTheLockThatItTakes) {
  std::vector<StackFrame> frames;
  for (const char* name : {"__mutex_lock", "try_to_free_mem_cgroup_pages", "handle_mm_fault"}) {
    frames.push_back({.name = name, .reason = ReasonOfKernel(name)});
  }
  EXPECT_EQ(ReasonOf(frames), Reason::kMemoryReclaim);
  EXPECT_EQ(ReasonOf(std::span(frames).last(1)), Reason::kPageFault);
}

TEST(FrameNames, AGoProgramsModuleIsFoundBehindTheDataOfItsCCode) {
  const std::string notes =
      "\xff Go buildinf:..path\texample.com/shop\nmod\texample.com/shop\t(devel)";
  EXPECT_EQ(MainModuleIn(notes), "example.com/shop");
  EXPECT_EQ(MainModuleIn("\nmod\tof C\t" + std::string(1 << 20, 'x') + notes), "example.com/shop");
  EXPECT_EQ(MainModuleIn("\nmod\tof C\t"), "");
}

}  // namespace
}  // namespace stitch
