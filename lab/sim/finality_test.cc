// When results become final, and that nothing changes them afterwards.
#include <gtest/gtest.h>

#include "base/core/known_bug.h"
#include "lab/sim/play_test.h"
#include "query/answers/local_answerer.h"

namespace stitch::trials {
namespace {

// Every question about six seconds.
std::map<std::string, std::string> AskAll(Rig& rig, Nanos from) {
  const Rig::Server& home = *rig.AnyReady();
  ClusterResults results = rig.Reader(home);
  LocalAnswerer answerer(results, {}, 1, [&] { return home.node().Now(); });
  const auto seconds = [first = from / kSecond](int begin, int end) {
    return fmt::format("{}..{}", first + begin, first + end);
  };
  std::map<std::string, std::string> answers;
  const auto ask = [&](const std::string& label, const Question& question) {
    const Page page = answerer.Ask(question);
    answers[label] = page.lines + page.note;
  };
  for (const char* name : {"windows", "requests", "why", "blame", "incidents"}) {
    ask(name, {name, {{"range", seconds(3, 6)}}});
  }
  ask("baseline", {"why", {{"range", seconds(3, 6)}, {"baseline", seconds(0, 3)}}});
  ask("at", {"why", {{"at", std::to_string(from / kSecond + 6)}}});
  ask("heatmap", {"heatmap", {{"range", seconds(0, 6)}}});
  answers["heatmap"].erase(0, answers["heatmap"].find("sealed_without"));  // The rest is of now.
  return answers;
}

TEST(FinalAnswers, StayTheSameThroughDeathsAnUpgradeAndTheEndOfAllStreams) {
  Play({.duration = 30 * kSecond, .node = {.silence_limit = 8 * kSecond}}, [](Rig& rig, Checker&) {
    const Nanos from = rig.now() + 3 * kSecond;
    rig.world.RunFor(14 * kSecond);
    const auto sealed = AskAll(rig, from);
    const auto compare = [&](const char* after) {
      for (const auto& [label, answer] : AskAll(rig, from)) {
        ASSERT_EQ(answer.find("\"final\":false"), std::string::npos) << label;
        EXPECT_TRUE(answer == sealed.at(label))
            << label << " has changed after " << after << ": " << answer.substr(0, 3000) << " was "
            << sealed.at(label).substr(0, 3000);
      }
    };
    rig.hosts[0].lag = 3600 * kSecond;
    for (int i = 0; i < 300; ++i) rig.OpenAndDie(fmt::format("pod-{}", i));
    rig.world.RunFor(5 * kSecond);
    compare("hosts fell silent");
    rig.world.RunFor(25 * kSecond);
    compare("all streams ended");
    for (Rig::Server& server : rig.servers) {
      NodeOptions options = rig.options().node;
      options.address = server.machine.address();
      ++options.format;
      server.machine.Kill();
      server.machine.Start([options](sim::Process& process) {
        return std::make_shared<Stitcher>(process, process.disk(), process, process, options);
      });
    }
    rig.world.RunFor(10 * kSecond);
    compare("an upgrade");
  });
}

TEST(FinalAnswers, StayTheSameFromTheMomentThatTheySaySo) {
  Play({.duration = 24 * kSecond}, [](Rig& rig, Checker& checker) {
    std::map<Nanos, std::map<std::string, std::string>> first;
    rig.world.RunFor(10 * kSecond);
    for (int second = 0; second < 20; ++second) {
      rig.hosts[1].lag = second / 4 % 2 * 3 * kSecond;
      rig.world.RunFor(kSecond);
      const Nanos from = rig.servers[0].node().Status().final_before() - 6 * kSecond;
      first.try_emplace(from, AskAll(rig, from));
    }
    checker.Conclude();
    rig.OpenAndDie("later");
    rig.world.RunFor(3 * kSecond);
    for (const auto& [from, answers] : first) {
      for (const auto& [label, now] : AskAll(rig, from)) {
        const std::string& then = answers.at(label);
        EXPECT_TRUE(now == then || then.find("\"final\":false") != std::string::npos)
            << label << " is " << now.substr(0, 3000) << " and was " << then.substr(0, 3000);
      }
    }
  });
}

TEST(FinalAnswers, WaitOnlyOnceForNewcomersWhileHostsKeepReturning) {
  constexpr Nanos kStall = 3400 * kMillisecond;
  Play({.duration = 45 * kSecond}, [](Rig& rig, Checker& checker) {
    rig.world.RunFor(6 * kSecond);
    Nanos oldest = 0;
    const auto watch = [&](Nanos duration) {
      for (; duration > 0; duration -= kSecond / 10) {
        rig.world.RunFor(kSecond / 10);
        oldest = std::max(oldest, rig.now() - rig.servers[0].node().Status().final_before());
      }
    };
    for (int turn = 0; turn < 10; ++turn) {
      rig.hosts[turn % 2].lag = 3600 * kSecond;
      watch(kStall);
      rig.hosts[turn % 2].lag = 0;
      watch(400 * kMillisecond);
    }
    EXPECT_LT(oldest, 2 * kStall + 2 * kSecond);
    checker.Conclude();
  });
}

TEST(FinalAnswers, AreNotTakenBackByStitchersThatHaveJustLostEtcd) {
  int taken_back = 0;
  for (int alone = 0; alone < 3; ++alone) {
    Play({.duration = 20 * kSecond}, [&](Rig& rig, Checker&) {
      rig.world.RunFor(10 * kSecond);
      const Rig::Server& first = rig.servers[alone];
      rig.world.on_transaction = [&](const MetaStore::Transaction& transaction) {
        for (const Rig::Server& server : rig.servers) {
          if (&server == &first || transaction.writes.empty()) continue;
          const std::string& address = server.machine.address();
          for (const std::string& away : {first.machine.address(), std::string(sim::kEtcd)})
            rig.world.blocked.insert({{address, away}, {away, address}});
        }
      };
      ASSERT_TRUE(rig.world.RunUntil([&] { return !rig.world.blocked.empty(); }, kSecond));
      rig.world.on_transaction = nullptr;
      rig.world.RunFor(100 * kMillisecond);
      const Nanos shown = first.node().Status().final_before();
      rig.world.blocked.emplace("client", first.machine.address());  // It reads for the other.
      const Extent again = rig.Reader(rig.servers[(alone + 1) % 3]).GetExtent();
      taken_back += StartOf(again.final_before) < shown;
    });
  }
  EXPECT_EQ(taken_back, 0);
}

TEST(FinalAnswers, OutliveAnEtcdThatIsRolledBackOrWiped) {
  for (const bool wiped : {false, true}) {
    for (const bool power_cut : {false, true}) {
      Play({.duration = 20 * kSecond}, [&](Rig& rig, Checker& checker) {
        checker.Watch(6 * kSecond);
        const MetaTable old = wiped ? MetaTable() : rig.world.etcd;
        checker.Watch(6 * kSecond);
        rig.world.etcd = old;
        for (Rig::Server& server : rig.servers) {
          if (!power_cut) continue;
          server.machine.CutPower();
          server.machine.Restart();
        }
        checker.Conclude();
      });
    }
  }
}

}  // namespace
}  // namespace stitch::trials
