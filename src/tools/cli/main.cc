#include "base/program/program.h"
#include "tools/cli/answer_process.h"

int main(int argc, char** argv) {
  if (argc > 0 && argv[0] == std::string_view(stitch::kAnswerProcess))
    return stitch::RunAnswerProcess(argc, argv);
  return stitch::RunProgram(
      "stitch",
      "Finds the tier, thread or lock that made requests slow.\nA collector traces each host, and "
      "stitchers rebuild the requests. docs/concepts.md defines the terms.",
      argc, argv);
}
