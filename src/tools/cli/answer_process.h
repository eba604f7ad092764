// The process in which `serve` has questions answered and old results thinned.
#pragma once

#include <filesystem>
#include <string>

#include "query/isolated/isolated_answerer.h"

namespace stitch {

// The program becomes that process if it is started under this name.
inline constexpr const char* kAnswerProcess = "stitch-answers";

struct AnswerSettings {
  std::string home;  // The stitcher's address.
  std::filesystem::path data;
  uint64_t memory = 0;
  std::string front;
};

// With the arguments and descriptors that the process needs.
IsolatedAnswerer::Options AnswerProcessOptions(const AnswerSettings& settings);

// As ClusterResults::ThinSome.
bool ThinSome(IsolatedAnswerer& process);

int RunAnswerProcess(int argc, char** argv);

}  // namespace stitch
