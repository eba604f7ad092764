// The real loop, disk, network and metadata store.
#pragma once

#include <filesystem>
#include <memory>
#include <string>
#include <vector>

#include "runtime/runtime.h"
#include "system/security.h"

namespace stitch {

// Runs on a thread of its own from construction. Call Stop before destroying what its tasks use.
class SystemLoop : public Loop {
 public:
  // Runs `task` on the loop and waits for it. Its exception is thrown here. Not for the loop
  // itself.
  virtual void Await(const Task& task) = 0;
  // Waits for the tasks and jobs that are running, and drops all others, now and later.
  virtual void Stop() = 0;
};

std::unique_ptr<SystemLoop> StartLoop();

// Creates the folder if need be. Throws Error if another process has it open.
std::unique_ptr<Disk> OpenDisk(const std::filesystem::path& folder);

// The largest message, head and parts together. A larger one fails like a lost one, and is logged.
inline constexpr size_t kMaxMessageBytes = size_t{256} << 20;

class SystemNetwork : public Network {
 public:
  // Starts to serve, and returns the address, with port 0 replaced. Throws Error.
  virtual std::string Listen(const std::string& address) = 0;
  // Why the last call to `address` got no reply, in words for a user. Call it on the loop.
  virtual std::string Trouble(const std::string& address) = 0;
};

// Destroy these after the loop has stopped, and before the loop itself.
std::unique_ptr<SystemNetwork> OpenNetwork(Loop& loop, const Security& security);
std::unique_ptr<MetaStore> OpenEtcd(Loop& loop, const ClusterAccess& members);
std::unique_ptr<MetaStore> OpenLocalMetaStore(Loop& loop, const std::filesystem::path& folder);

}  // namespace stitch
