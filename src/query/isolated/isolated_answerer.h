// Has questions answered by a process of their own, so that none can crash or stall the process
// that stores events. See docs/design/containment.md.
//
// That process is started for the first question, and again after each death. It opens no
// connection: its calls to stitchers are made here.
#pragma once

#include <memory>

#include "base/system/system.h"
#include "query/answers/question.h"

namespace stitch {

// Any thread but the loop's may ask. Destroy it while the loop still runs, and not on it.
class IsolatedAnswerer : public Answerer {
 public:
  // What the process must know and cannot call for.
  struct Facts {
    Nanos clock_lead = 0;  // The cluster's clock less the machine's steady one.
    std::string secret;
  };
  // A question that passes either is fatal.
  struct Limits {
    Nanos cpu = 0;
    int ticks = 0;  // For one that is stuck and uses no CPU.
  };
  struct Options {
    std::vector<std::string> arguments;  // As for Subprocess. It must call AnswerForParent.
    std::vector<int> extra_descriptors;
    // These two are called on the loop.
    std::function<Facts()> facts = [] { return Facts(); };
    std::function<void(const std::string& how)> on_death = [](const std::string&) {};
    // Waits are counted in ticks of the loop, so that a pause of the whole machine does not count.
    Nanos tick = kSecond;
    int most_silent_ticks = 10;
    // Less than a command waits, so that it hears of the failure and tries no other stitcher.
    Limits of_users{25 * kSecond, 300};
    Limits in_background{120 * kSecond, 1200};
  };

  IsolatedAnswerer(SystemLoop& loop, Network& network, Options options);
  ~IsolatedAnswerer() override;

  // Questions that were only under way beside a fatal one are asked again.
  Page Ask(const Question& question) override;
  // The same for the stitcher's own work, which nobody waits for.
  Page AskInBackground(const Question& question);

  // Ends the process, and waits for that. All questions then fail.
  void Stop();

 private:
  class Supervisor;

  Page Ask(const Question& question, bool background);

  SystemLoop& loop_;
  const std::shared_ptr<Supervisor> supervisor_;
};

}  // namespace stitch
