// The real loop, disk, network and metadata store.
#pragma once

#include <filesystem>
#include <memory>
#include <string>
#include <vector>

#include "base/runtime/runtime.h"
#include "base/system/security.h"

namespace stitch {

// Runs on a thread of its own from construction. Call Stop before destroying what its tasks use.
class SystemLoop : public Loop {
 public:
  // Runs `task` on the loop and waits for it. Its exception is thrown here. Not for the loop
  // itself.
  virtual void Await(const Task& task) = 0;
  template <typename Function>
  auto Get(Function function) {
    decltype(function()) result{};
    Await([&] { result = function(); });
    return result;
  }
  // Waits for the tasks and jobs that are running, and drops all others, now and later.
  virtual void Stop() = 0;
};

std::unique_ptr<SystemLoop> StartLoop(int compute_threads = 1);

// Declared after what the loop's tasks use, this stops the loop before that is destroyed.
class StopsLoop {
 public:
  explicit StopsLoop(SystemLoop& loop) : loop_(loop) {}
  StopsLoop(const StopsLoop&) = delete;
  ~StopsLoop() { loop_.Stop(); }

 private:
  SystemLoop& loop_;
};

// How many cores this process may keep busy, given its affinity and its cgroup's quota.
int UsableCores();

// Creates the folder if need be. Throws Error if another process has it open. An Append that fails
// leaves the file as it was. After a failed Sync, every Append and Sync of that file fails.
std::unique_ptr<Disk> OpenDisk(const std::filesystem::path& folder);

// The largest message, head and parts together. A larger one fails like a lost one, and is logged.
// A linker's residue is one, with all the hops that wait there.
inline constexpr size_t kMaxMessageBytes = size_t{4000} << 20;

// Every listener answers this with a table of what its process has sent and received.
inline constexpr std::string_view kTrafficMethod = "query.traffic";

class SystemNetwork : public Network {
 public:
  // Starts to serve, and returns the address that others should call: `advertised` if given, or
  // else `address` with port 0 and a wildcard host filled in. Once per loop. Throws Error.
  virtual std::string Listen(const std::string& address, const std::string& advertised) = 0;
  // Why the last call to `address` got no reply, in words for a user.
  virtual std::string Trouble(const std::string& address) = 0;
};

// Call their methods on the loop. Destroy them after it has stopped, and before it is destroyed.
std::unique_ptr<SystemNetwork> OpenNetwork(SystemLoop& loop, const Security& security);
// For a client. Throws UsageError at once for an address that it could never call.
std::unique_ptr<SystemNetwork> OpenClientNetwork(SystemLoop& loop, const ClusterAccess& cluster);
std::unique_ptr<MetaStore> OpenEtcd(SystemLoop& loop, const ClusterAccess& members);
std::unique_ptr<MetaStore> OpenLocalMetaStore(Loop& loop, const std::filesystem::path& folder);

}  // namespace stitch
