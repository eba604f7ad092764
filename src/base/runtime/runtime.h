// Everything outside a process, behind interfaces, so that a seed can replay a failure. Cluster and
// shipping code runs on one loop thread and uses nothing else.
#pragma once

#include <cstdint>
#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "base/core/bytes.h"
#include "base/core/time.h"
#include "base/runtime/demand.h"

namespace stitch {

using Task = std::function<void()>;

class Loop {
 public:
  // What the process has done so far.
  struct Usage {
    void Add(const Demand& demand, Nanos cpu, Nanos waited);

    double quota = 1;  // The cores that it may use now, and those that it can get beside others.
    double cores = 1;
    Nanos cpu = 0;       // In all, and then for some jobs.
    Nanos yielding = 0;  // Of all ranks but the first.
    Nanos questions = 0;
    Nanos slicing = 0;
    Nanos joining = 0;
    uint64_t sliced_bytes = 0;
    int64_t fresh_jobs = 0;
    Nanos fresh_waits = 0;  // The time from Offload to `done` that they did not run.
  };

  virtual ~Loop() = default;

  virtual Nanos Wall() = 0;    // Unix time. It may step.
  virtual Nanos Steady() = 0;  // For timeouts.
  virtual Usage CpuUsage() = 0;
  virtual uint64_t Random() = 0;

  // Runs `task` on the loop. This is the one call that any thread may make.
  virtual void Post(Task task) = 0;
  virtual void After(Nanos delay, Task task) = 0;
  // Runs `task` when the wall clock next shows a multiple of `period`, so that routine work shares
  // its wake-ups: within a process, and at whoever it calls.
  void OnNext(Nanos period, Task task) {
    const Nanos wait = period - Wall() % period;
    After(wait < period / 4 ? wait + period : wait, std::move(task));
  }
  // Runs `work`, which must not throw, in its turn, and then `done` on the loop. Jobs run on other
  // threads, at the same time and in any order. A long one calls GiveWay.
  virtual void Offload(Demand demand, Task work, Task done) = 0;
};

// A flat folder of files. Calls block, so they belong in offloaded work, and throw Error. Contents
// survive a power loss only after Sync; creation, renaming and removal only after SyncFolder.
class Disk {
 public:
  struct Entry {
    std::string name;
    uint64_t size = 0;
  };

  static constexpr size_t kBlockBytes = 4096;
  static constexpr size_t kLeastUncachedBytes = 32 << 10;  // Less goes through the cache anyway.

  virtual ~Disk() = default;

  virtual std::vector<Entry> List() = 0;
  // Creates the file if need be.
  virtual void Append(const std::string& name, const std::vector<Bytes>& parts) = 0;
  // The same for bytes that will seldom be read: the whole blocks among them pass by the page
  // cache.
  virtual void AppendUncached(const std::string& name, const std::vector<Bytes>& parts) {
    Append(name, parts);
  }
  // Fewer bytes come back at the end of the file.
  virtual Bytes Read(const std::string& name, uint64_t offset, size_t size) = 0;
  virtual void Sync(const std::string& name) = 0;
  virtual void Rename(const std::string& from, const std::string& to) = 0;
  virtual void Remove(const std::string& name) = 0;
  virtual void SyncFolder() = 0;
  virtual uint64_t FreeBytes() = 0;
  // When the file was made, which no copy can keep. 0 if the file system does not tell.
  virtual Nanos BirthOf(const std::string& /*name*/) { return 0; }
  // The number that tells a file from earlier ones with its inode. 0 likewise.
  virtual uint32_t GenerationOf(const std::string& /*name*/) { return 0; }
  // When it was last written, which a copy may keep. 0 likewise.
  virtual Nanos LastWriteOf(const std::string& /*name*/) { return 0; }
  // Frees the memory that caches a synced file. Later reads show what is on the disk.
  virtual void Uncache(const std::string& name) = 0;
};

// What a host's own certificate says.
struct HostIdentity {
  std::string host;
  uint64_t enrolment = 0;  // A random number, which a renewal keeps.
  uint64_t era = 0;        // Of the cluster that signed it: see ControlState.
};

// Without TLS, it has only the last.
struct CallersCertificate {
  std::optional<HostIdentity> own;  // If it is one host's.
  bool shared = false;              // It is the one for all collectors.
  std::string authority;            // Stands for the root of its chain.
  std::string who;                  // For the log: its key and address, or its local user.
};

struct Message {
  std::string head;          // A protocol buffer.
  std::vector<Bytes> parts;  // Bulk data, which is not copied on the way to the socket.
  // Of a request from another process. It is never sent.
  std::shared_ptr<const CallersCertificate> caller;
  // Of a request from another process: turns true when that end closes the connection in order, as
  // its kernel does when it dies. A lost link or machine leaves it false.
  std::shared_ptr<const bool> hung_up;
};

// Calls between processes. A method's prefix says who may call it: "ingest." collectors, "query."
// readers, and "peer." stitchers, which may call all three.
class Network {
 public:
  // Lanes are separate connections, so that bulk data never delays a heartbeat, nor a copy the
  // join, nor work of a lower rank what is fresh.
  enum class Lane : uint8_t { kControl, kBulk, kCopies, kYielding };
  // For the bulk data of work of that rank.
  static Lane LaneFor(Rank rank, Lane if_fresh = Lane::kBulk) {
    return rank == Rank::kFresh ? if_fresh : Lane::kYielding;
  }
  // Called once, on the loop. No reply means that the outcome is unknown.
  using Done = std::function<void(std::optional<Message> reply)>;
  // Called at most once, on the loop, at any later time.
  using Respond = std::function<void(Message reply)>;
  using Handler = std::function<void(Message request, Respond respond)>;

  virtual ~Network() = default;

  // Calls to one address in one lane arrive in order while the connection lasts. After a timeout
  // or a broken connection, an old call may still arrive behind a newer one. `address` may be ours.
  virtual void Call(const std::string& address, Lane lane, std::string_view method, Message request,
                    Nanos timeout, Done done) = 0;
  // The same with no reply, and so no word of a loss. It is dropped if it cannot leave in time.
  virtual void Tell(const std::string& address, Lane lane, std::string_view method, Message message,
                    Nanos timeout) {
    Call(address, lane, method, std::move(message), timeout, [](const auto&) {});
  }
  virtual void Handle(std::string_view method, Handler handler) = 0;
};

// A small linearizable store: etcd, or a file for a stitcher on its own.
class MetaStore {
 public:
  struct Entry {
    std::string key;
    std::string value;
    int64_t revision = 0;  // Of its last change.
  };
  struct Transaction {
    struct Condition {
      std::string key;
      int64_t revision = 0;  // 0: the key does not exist.
    };
    struct Write {
      std::string key;
      std::optional<std::string> value;  // Nothing deletes the key.
    };
    std::vector<Condition> conditions;
    std::vector<Write> writes;       // Applied if all conditions hold. At most 100.
    std::vector<std::string> reads;  // Key prefixes, read afterwards either way.
  };
  struct Outcome {
    bool applied = false;
    int64_t revision = 0;  // Of the whole store.
    std::vector<Entry> entries;
  };

  using Finished = std::function<void(std::optional<Outcome> outcome)>;

  virtual ~MetaStore() = default;

  // `done` is called once, on the loop, within two seconds. Nothing means an unknown outcome.
  virtual void Run(Transaction transaction, Finished done) = 0;
  // Where the store's members last were, for another process's client, which may have missed a
  // move.
  virtual std::string Whereabouts() const { return ""; }
  virtual void NoteWhereabouts(const std::string& /*whereabouts*/) {}
};

}  // namespace stitch
