#include "cluster/control/identity.h"

#include <algorithm>

#include "base/core/error.h"
#include "base/core/log.h"
#include "cluster/store/file_names.h"
#include "cluster/store/record_format.h"

namespace stitch {
namespace {

constexpr const char* kFile = "identity";
constexpr const char* kDraft = "identity.new";
constexpr std::string_view kMark = "born-";
constexpr size_t kMaxFileBytes = 4096;
constexpr uint64_t kRoomToUpgrade = 128 << 10;

bool Exists(Disk& disk, std::string_view name) {
  return std::ranges::any_of(disk.List(), [&](const auto& entry) { return entry.name == name; });
}

std::string MarkOf(Disk& disk, const std::string& file) {
  if (const Nanos birth = disk.BirthOf(file)) return fmt::format("{}{}", kMark, birth);
  return fmt::format("{}0-{:08x}", kMark, disk.GenerationOf(file));
}

// Empty if there is none.
std::string FindMark(Disk& disk) {
  for (const Disk::Entry& file : disk.List()) {
    if (IsBirthMark(file.name)) return file.name;
  }
  return "";
}

// Earlier releases set no room aside, and results expire only once the node runs. So on a full file
// system those files go that can be made again or are not needed, the cheapest first.
void MakeRoomToUpgrade(Disk& disk) {
  std::vector<Disk::Entry> files = disk.List();
  std::erase_if(files, [](const Disk::Entry& file) {
    return file.name != kDraft && !IsLogFile(file.name) && !IsResultFile(file.name);
  });
  for (const char* mark : {".new", ".old", "result-provisional-", "result-rollup-"}) {
    for (const Disk::Entry& file : files) {
      if (disk.FreeBytes() >= kRoomToUpgrade) return;
      if (file.name.starts_with(mark) || file.name.ends_with(mark)) disk.Remove(file.name);
    }
  }
}

}  // namespace

std::optional<pb::Identity> LoadIdentity(Disk& disk) {
  if (!Exists(disk, kFile)) return std::nullopt;
  std::optional<pb::Identity> identity;
  ScanRecords(disk.Read(kFile, 0, kMaxFileBytes).view(), 0, [&](const Record& record) {
    identity.emplace().ParseFromString(std::string(record.payload));
  });
  if (!identity || identity->format() == kFolderFormat) return identity;
  if (identity->format() > kFolderFormat) {
    throw Error("the data folder has format {}, and this program reads formats up to {}",
                identity->format(), kFolderFormat);
  }
  if (identity->format() < 4) disk.Remove("topology");  // No later release has it.
  MakeRoomToUpgrade(disk);
  // Releases before 0.4.0 left no mark, but wrote this file for as long as they ran.
  const Nanos written = disk.LastWriteOf(kFile);
  if (FindMark(disk).empty() && written != 0 && written < disk.BirthOf(kFile))
    disk.Append(fmt::format("{}{}", kMark, written), {});
  identity->set_format(kFolderFormat);
  SaveIdentity(disk, *identity);
  return identity;
}

void SaveIdentity(Disk& disk, const pb::Identity& identity) {
  const std::string payload = identity.SerializeAsString();
  std::string contents;
  // Twice, since one flipped bit here would otherwise disown the whole folder.
  for (int copy = 0; copy < 2; ++copy)
    contents += RecordHeader({}, payload, 0, contents.size()) + payload;
  disk.Remove(kDraft);
  disk.Append(kDraft, {Bytes(std::move(contents))});
  disk.Sync(kDraft);
  disk.Rename(kDraft, kFile);
  disk.SyncFolder();
}

void RemoveIdentity(Disk& disk) {
  disk.Remove(kFile);
  disk.SyncFolder();
}

void MarkFolder(Disk& disk) try {
  std::string file = FindMark(disk);
  if (file.empty()) disk.Append(file = "born.new", {});
  if (const std::string mark = MarkOf(disk, file); mark != file) disk.Rename(file, mark);
} catch (const Error& error) {
  Log("cannot mark the data folder: {}", error.what());
}

bool IsCopiedFolder(Disk& disk) {
  const std::string file = FindMark(disk);
  // The marks of 0.4.0 lack the generation.
  return !file.empty() && !MarkOf(disk, file).starts_with(file);
}

}  // namespace stitch
