#include "tools/cli/answer_process.h"

#include "base/core/keyed_hash.h"
#include "base/heap/cap.h"
#include "base/heap/heap.h"
#include "cluster/results/cluster_results.h"
#include "query/answers/local_answerer.h"
#include "query/isolated/answer_for_parent.h"
#include "query/isolated/protocol.h"

namespace stitch {
namespace {

// A list of requests holds a window's graphs and up to some tens of megabytes of text.
constexpr uint64_t kMemoryPerList = 512 << 20;
constexpr size_t kThreadCacheBytes = 4 << 20;
// Only the stitcher itself can ask this, since only it asks in the background.
constexpr const char* kThin = "thin";

class Answers : public Answerer {
 public:
  Answers(const Parent& parent, const AnswerSettings& settings)
      : results_(parent.loop, parent.network, settings.home),
        of_users_(
            results_, {}, std::max<int>(settings.memory / kMemoryPerList, 1), parent.now,
            [secret = parent.secret](std::string_view name) { return KeyedHash(secret(), name); },
            settings.memory / 8) {
    of_users_.SetFront(settings.front);
  }

  Answerers both() { return {of_users_, *this}; }

  Page Ask(const Question& question) override {
    if (question.name != kThin) return of_users_.Ask(question);
    return {results_.ThinSome() ? "true" : "false"};
  }

 private:
  ClusterResults results_;
  LocalAnswerer of_users_;
};

}  // namespace

IsolatedAnswerer::Options AnswerProcessOptions(const AnswerSettings& settings) {
  IsolatedAnswerer::Options options{.arguments = {kAnswerProcess, settings.home, settings.data,
                                                  std::to_string(settings.memory), settings.front}};
  if (CapDescriptor() >= 0) options.extra_descriptors = {CapDescriptor()};
  return options;
}

bool ThinSome(IsolatedAnswerer& process) {
  return process.AskInBackground({kThin}).lines == "true";
}

int RunAnswerProcess(int argc, char** argv) try {
  if (argc != 5) throw Error("only `stitch serve` starts this");
  const AnswerSettings settings{argv[1], argv[2], std::stoull(argv[3]), argv[4]};
  BecomeSubprocess(kAnswerProcess);
  LimitThreadCaches(kThreadCacheBytes);
  ShareMemoryCap(isolated::kFirstExtraDescriptor, settings.data);
  std::optional<Answers> answers;
  AnswerForParent([&](const Parent& parent) { return answers.emplace(parent, settings).both(); },
                  [] { return OverflowBytes() > 0; });
} catch (const std::exception& error) {
  Log("{}: {}", kAnswerProcess, error.what());
  return 1;
}

}  // namespace stitch
