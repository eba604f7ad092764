// Makes a live collector known to the others on its kernel, whatever containers they are in.
//
// Each holds a lock on one byte of the first user namespace's file, which all of them share, since
// tracing needs rights in that namespace. The kernel lets go of it when the process ends. So a lock
// that is missing proves that its collector is gone, and no other process can fake that.
#pragma once

#include <filesystem>
#include <vector>

#include "base/core/descriptor.h"
#include "trace/protocol/ingest.pb.h"
#include "trace/ship/addresses.h"

namespace stitch {

// Stands for this boot of this kernel.
uint64_t BootId();

class Presence {
 public:
  // What the collector traces: a cgroup, or else a process and its descendants, or else its own PID
  // namespace.
  struct Traced {
    std::filesystem::path cgroup;
    int pid = 0;
    std::vector<uint64_t> namespaces;  // The inodes of its own PID namespace and of those above.
    std::string pool;                  // Of machines, which this one is in. It may be empty.
  };

  // Make it after any fork whose child may outlive this process without an exec. Throws Error.
  explicit Presence(const Traced& traced);

  // Sets the call's origin and addresses, and takes a census.
  void Introduce(pb::OpenRequest& request) const;
  // Equal for processes whose monotonic clocks are the same.
  uint64_t clock() const;

 private:
  Descriptor shared_file_;
  pb::Origin origin_;
  Addresses addresses_;
};

}  // namespace stitch
