#include "base/program/program.h"

int main(int argc, char** argv) {
  return stitch::RunProgram("stitch-lab", "Workloads and simulators for testing stitch.", argc,
                            argv);
}
