// The metadata of a stitcher on its own: one small file, replaced whole by each change.
#include <deque>
#include <limits>

#include "base/core/error.h"
#include "base/core/hash.h"
#include "base/core/log.h"
#include "base/core/wire.h"
#include "base/runtime/meta_table.h"
#include "base/system/system.h"

namespace stitch {
namespace {

constexpr std::string_view kMagic = "STITCHM1";
constexpr const char* kFile = "meta";
constexpr const char* kNextFile = "meta.next";
constexpr Nanos kDeadline = 1900 * kMillisecond;

std::string Encode(const MetaTable& state) {
  WireWriter writer;
  writer.Raw(kMagic);
  writer.Signed(state.revision);
  writer.Varint(state.entries.size());
  for (const auto& [key, entry] : state.entries) {
    writer.String(key);
    writer.String(entry.value);
    writer.Signed(entry.revision);
  }
  writer.Fixed(HashBytes(writer.view()));
  return writer.Take();
}

MetaTable Decode(std::string_view bytes) {
  WireReader reader(bytes);
  if (reader.Raw(kMagic.size()) != kMagic) throw Error("it is of another program or version");
  MetaTable state{reader.Signed()};
  for (size_t count = reader.Count(); count > 0; --count) {
    const MetaStore::Entry entry{std::string(reader.String()), std::string(reader.String()),
                                 reader.Signed()};
    state.entries[entry.key] = entry;
  }
  const uint64_t checksum = HashBytes(bytes.substr(0, bytes.size() - reader.left()));
  if (reader.Fixed<uint64_t>() != checksum || !reader.done()) throw Error("it is damaged");
  return state;
}

class LocalMetaStore final : public MetaStore {
 public:
  LocalMetaStore(Loop& loop, const std::filesystem::path& folder)
      : loop_(loop), disk_(OpenDisk(folder)) {
    if (!std::filesystem::exists(folder / kFile)) return;
    try {
      state_ = Decode(disk_->Read(kFile, 0, std::numeric_limits<size_t>::max()).view());
    } catch (const Error& error) {
      throw Error("cannot use {}: {}", (folder / kFile).string(), error.what());
    }
  }

  void Run(Transaction transaction, Finished done) override {
    const auto job = std::make_shared<Job>(std::move(transaction), std::move(done));
    loop_.After(kDeadline, [job] { job->Finish(std::nullopt); });
    jobs_.push_back(job);
    if (jobs_.size() == 1) RunNext();
  }

 private:
  struct Job {
    void Finish(std::optional<Outcome> result) {
      if (done) std::exchange(done, nullptr)(std::move(result));
    }

    Transaction transaction;
    Finished done;
    std::optional<Outcome> outcome;
  };

  void RunNext() {
    const std::shared_ptr<Job> job = jobs_.front();
    loop_.Offload(
        Loop::Pool::kDisk,
        [this, job, expired = !job->done] {
          try {
            if (!expired) job->outcome = Apply(job->transaction);
          } catch (const Error& error) {
            Log("{}", error.what());
          }
        },
        [this, job] {
          jobs_.pop_front();
          if (!jobs_.empty()) RunNext();
          job->Finish(std::move(job->outcome));
        });
  }

  Outcome Apply(const Transaction& transaction) {
    MetaTable next = state_;
    Outcome outcome = next.Apply(transaction);
    if (next.revision != state_.revision) Commit(std::move(next));
    return outcome;
  }

  void Commit(MetaTable next) {
    disk_->Remove(kNextFile);
    disk_->Append(kNextFile, {Bytes(Encode(next))});
    disk_->Sync(kNextFile);
    disk_->Rename(kNextFile, kFile);
    disk_->SyncFolder();
    state_ = std::move(next);
  }

  Loop& loop_;
  const std::unique_ptr<Disk> disk_;
  std::deque<std::shared_ptr<Job>> jobs_;  // The first is running, and alone uses `state_`.
  MetaTable state_;
};

}  // namespace

std::unique_ptr<MetaStore> OpenLocalMetaStore(Loop& loop, const std::filesystem::path& folder) {
  return std::make_unique<LocalMetaStore>(loop, folder);
}

}  // namespace stitch
