#include "base/program/program.h"

int main(int argc, char** argv) {
  return stitch::RunProgram("stitch", "Finds the tier, thread or lock that made requests slow.",
                            argc, argv);
}
