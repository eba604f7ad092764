// The metadata of a stitcher on its own: two copies of one small file. A change overwrites one and
// then the other, so one is always whole. It needs no free space, since only a change can free any.
#include <fcntl.h>

#include <deque>
#include <limits>

#include "base/core/descriptor.h"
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
// The room that each copy keeps to grow into.
constexpr size_t kSpareBytes = 32 << 10;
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
  if (reader.Fixed<uint64_t>() != checksum) throw Error("it is damaged");
  return state;
}

void Overwrite(const std::filesystem::path& path, std::string_view bytes) {
  const std::string action = "write " + path.string();
  const Descriptor file(open(path.c_str(), O_WRONLY | O_CREAT | O_CLOEXEC, 0600), action);
  // On a full file system this fails, and the room that was set aside before must do.
  posix_fallocate(file.get(), 0, static_cast<off_t>(bytes.size() + kSpareBytes));
  while (!bytes.empty())
    bytes.remove_prefix(Must(write(file.get(), bytes.data(), bytes.size()), action));
  Must(fdatasync(file.get()), action);
}

class LocalMetaStore final : public MetaStore {
 public:
  LocalMetaStore(Loop& loop, const std::filesystem::path& folder)
      : loop_(loop), folder_(folder), disk_(OpenDisk(folder)) {
    const auto read = [&](const char* name) {
      return Decode(disk_->Read(name, 0, std::numeric_limits<size_t>::max()).view());
    };
    std::string error;
    for (const char* name : {kNextFile, kFile}) {
      try {
        if (MetaTable copy = read(name); copy.revision >= state_.revision) {
          state_ = std::move(copy);
          whole_ = name;
        }
      } catch (const Error& thrown) {
        error = thrown.what();
      }
    }
    // The first change writes the other copy first.
    if (whole_ == nullptr && std::filesystem::exists(folder / kFile))
      throw Error("cannot use {}: {}", (folder / kFile).string(), error);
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
        kDiskJob,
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
    const std::string bytes = Encode(next);
    for (int copy = 0; copy < 2; ++copy) {
      const char* other = whole_ == kNextFile ? kFile : kNextFile;
      Overwrite(folder_ / other, bytes);
      if (!named_) disk_->SyncFolder();
      whole_ = other;
    }
    named_ = true;
    state_ = std::move(next);
  }

  Loop& loop_;
  const std::filesystem::path folder_;
  const std::unique_ptr<Disk> disk_;
  const char* whole_ = nullptr;  // The copy that must stay as it is until the other is written.
  bool named_ = false;           // The folder has been synced with both.
  std::deque<std::shared_ptr<Job>> jobs_;  // The first is running, and alone uses `state_`.
  MetaTable state_;
};

}  // namespace

std::unique_ptr<MetaStore> OpenLocalMetaStore(Loop& loop, const std::filesystem::path& folder) {
  return std::make_unique<LocalMetaStore>(loop, folder);
}

}  // namespace stitch
