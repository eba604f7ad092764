// The flags of the commands that ask a question.
#pragma once

#include <CLI/CLI.hpp>
#include <memory>
#include <string>
#include <vector>

#include "base/system/security.h"
#include "query/answers/question.h"
#include "query/answers/results.h"

namespace stitch {

class Source {
 public:
  enum class From : uint8_t { kEither, kCluster };

  // Adds --cluster and --input. The question has the command's name.
  explicit Source(CLI::App& command, From from = From::kEither);

  // Adds --NAME, or with `positional` NAME, as a parameter of the question.
  CLI::Option* AddParameter(const std::string& name, const std::string& type,
                            const std::string& help, bool positional = false);
  void AddId();
  void AddRange();
  void AddEntry();
  void AddFront();
  void AddOrigin();
  void AddSlowerThan();

  // Connects, or stitches the recordings, at the first call.
  Answerer& Open();
  bool insecure() const { return cluster_.security.insecure; }
  const std::vector<std::string>& addresses() const { return cluster_.addresses; }
  // May call Open, to learn which day a time of day is of.
  Question& question();

 private:
  CLI::App& command_;
  Question question_;
  std::vector<std::string> typed_ranges_;  // Parameters that are still in local time.
  ClusterAccess cluster_;
  std::vector<std::string> inputs_;
  std::unique_ptr<Results> results_;
  std::unique_ptr<Answerer> answerer_;
};

}  // namespace stitch
