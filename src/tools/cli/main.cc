#include "base/program/program.h"

int main(int argc, char** argv) {
  return stitch::RunProgram(
      "stitch",
      "Finds the tier, thread or lock that made requests slow.\nA collector traces each host, and "
      "stitchers rebuild the requests. docs/concepts.md defines the terms.",
      argc, argv);
}
