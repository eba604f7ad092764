// How far a follower has sent. Its cluster keeps that under its id: see places.h. A file has it
// too, for when etcd is away or has been lost, or a new cluster is at the same addresses.
#pragma once

#include <filesystem>
#include <optional>
#include <string>
#include <vector>

#include "query/answers/question.h"
#include "trace/event/window.h"

namespace stitch {

class ResumePoint {
 public:
  struct Place {
    Window next = 0;   // All before this window was sent.
    bool own = false;  // Otherwise it is the earliest of any follower with that errand.
  };

  // `errand` stands for what is sent where. There is a file in `folder`, unless that is empty, for
  // each of `file_names`.
  ResumePoint(Answerer& cluster, const std::string& errand, const std::string& id,
              const std::filesystem::path& folder, const std::vector<std::string>& file_names);

  // Throws Error if neither the cluster nor a file can tell.
  std::optional<Place> Read() const;
  // A failure stops no export, and is logged once.
  void Write(Window next);

 private:
  Answerer& cluster_;
  Question question_;
  std::vector<std::filesystem::path> files_;
  bool failing_ = false;
};

}  // namespace stitch
