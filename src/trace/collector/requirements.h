// What the collector needs of the kernel and of its own rights. Features are probed, and version
// strings never read.
#pragma once

#include <string>
#include <vector>

namespace stitch {

// Both are about the calling thread. Threads that it starts later have what it has.
bool HasCapability(int capability);
void DropCapability(int capability);

struct Requirement {
  std::string name;
  bool met = false;
  bool optional = false;
  std::string advice;  // What to do about it, or what is lost without it.
};

std::vector<Requirement> CheckRequirements();

// Throws an Error that names each requirement that is neither met nor optional.
void RequireKernelAndRights();

// Where kernels differ in a way that chooses between programs.
struct KernelFeatures {
  bool casts = false;             // bpf_rdonly_cast
  bool transfers = false;         // The tracepoints sock_send_length and sock_recv_length.
  bool data_ready = false;        // The tracepoint sk_data_ready.
  bool throttled_queues = false;  // A cgroup's quota stops its queue, and not each task.
};

KernelFeatures ReadKernelFeatures();

}  // namespace stitch
