#include <fcntl.h>
#include <linux/fs.h>
#include <sys/file.h>
#include <sys/ioctl.h>
#include <sys/stat.h>
#include <sys/uio.h>
#include <unistd.h>

#include <algorithm>
#include <atomic>
#include <climits>
#include <map>
#include <mutex>
#include <span>
#include <system_error>

#include "base/core/checkups.h"
#include "base/core/error.h"
#include "base/core/log.h"
#include "base/runtime/unreadable.h"
#include "base/system/system.h"

namespace stitch {
namespace {

namespace fs = std::filesystem;

// Beyond this many, files that hold nothing unsynced are closed.
constexpr size_t kOpenFiles = 256;
// Beyond this many, the one that was written longest ago is synced, so that it can be closed.
constexpr size_t kMostOpenFiles = 2 * kOpenFiles;
constexpr size_t kDirectBufferBytes = 1 << 20;

[[noreturn]] void Fail(std::string_view action, const fs::path& path, int error = errno) {
  throw DiskError("cannot {} {}: {}", action, path.string(),
                  std::generic_category().message(error));
}

struct OpenFile {
  OpenFile(fs::path name, int flags)
      : path(std::move(name)), fd(open(path.c_str(), flags | O_CLOEXEC, 0600)) {
    if (fd < 0) Fail("open", path);
  }
  OpenFile(const OpenFile&) = delete;
  ~OpenFile() {
    close(fd);
    if (direct_fd.value_or(-1) >= 0) close(*direct_fd);
  }

  uint64_t Size() const {
    struct stat status{};
    if (fstat(fd, &status) != 0) Fail("examine", path);
    return status.st_size;
  }

  void Sync() {
    // The kernel reports a failed write-back to one caller only, and then calls the pages clean.
    const std::lock_guard lock(syncing);
    if (failure != 0) Fail("sync", path, failure);
    dirty = false;
    if (fdatasync(fd) != 0) Fail("sync", path, failure = errno);
  }

  const fs::path path;
  const int fd;
  std::mutex appending;
  std::optional<int> direct_fd;  // Under that lock. Negative if the file system has no O_DIRECT.
  std::mutex syncing;
  std::atomic<bool> dirty = false;
  std::atomic<uint64_t> last_write = 0;  // Its number among all of the folder.
  std::atomic<int> failure = 0;
};

// Returns false with errno set.
bool WriteAll(int fd, std::span<iovec> rest) {
  while (!rest.empty()) {
    CallAllowance allowance;
    const size_t first = allowance.Take(rest[0].iov_len);
    size_t count = 1;
    while (count < std::min<size_t>(rest.size(), IOV_MAX) &&
           allowance.Take(rest[count].iov_len) == rest[count].iov_len && first == rest[0].iov_len) {
      ++count;
    }
    ssize_t written = count > 1 ? writev(fd, rest.data(), static_cast<int>(count))
                                : write(fd, rest[0].iov_base, first);
    if (written < 0 && errno == EINTR) continue;
    if (written < 0) return false;
    for (; !rest.empty() && std::cmp_greater_equal(written, rest[0].iov_len);
         rest = rest.subspan(1)) {
      written -= static_cast<ssize_t>(rest[0].iov_len);
    }
    if (written > 0) {
      rest[0] = {static_cast<char*>(rest[0].iov_base) + written, rest[0].iov_len - written};
    }
  }
  return true;
}

bool WriteParts(int fd, const std::vector<Bytes>& parts) {
  std::vector<iovec> vectors;
  vectors.reserve(parts.size());
  for (const Bytes& part : parts) {
    vectors.push_back({const_cast<char*>(part.view().data()), part.size()});
  }
  return WriteAll(fd, vectors);
}

// Spares the kernel a fresh page for each whole block. The file ends at `offset` so far.
bool WriteDirectly(const OpenFile& file, uint64_t offset, const std::vector<Bytes>& parts,
                   size_t size) {
  constexpr size_t kBlock = Disk::kBlockBytes;
  // The pieces go through one buffer, where each byte lies within a block as it will in the file.
  const size_t room = std::min(size + kBlock, kDirectBufferBytes);
  const auto memory = std::make_unique_for_overwrite<char[]>(room + kBlock);
  char* const buffer = memory.get() + -reinterpret_cast<uintptr_t>(memory.get()) % kBlock;
  size_t begin = offset % kBlock;
  size_t end = begin;
  const auto write = [&](int fd, size_t until) {
    iovec piece{buffer + begin, until - begin};
    begin = until;
    return piece.iov_len == 0 || WriteAll(fd, {&piece, 1});
  };
  const auto flush = [&] {
    return write(file.fd, std::min(begin + -begin % kBlock, end)) &&
           write(*file.direct_fd, std::max(begin, end - end % kBlock)) && write(file.fd, end);
  };
  for (const Bytes& part : parts) {
    for (std::string_view rest = part.view(); !rest.empty();) {
      if (end == room) {
        if (!flush()) return false;
        begin = end = 0;
      }
      const size_t copied = rest.copy(buffer + end, room - end);
      end += copied;
      rest.remove_prefix(copied);
    }
  }
  return flush();
}

void CreateDurably(const fs::path& folder) {
  std::error_code error;
  if (fs::is_directory(folder, error)) return;
  CreateDurably(folder.parent_path());
  if (mkdir(folder.c_str(), 0700) != 0 && errno != EEXIST) Fail("create", folder);
  OpenFile(folder.parent_path(), O_RDONLY | O_DIRECTORY).Sync();
}

class FolderDisk final : public Disk {
 public:
  explicit FolderDisk(const fs::path& folder) : folder_(folder, O_RDONLY | O_DIRECTORY) {
    if (flock(folder_.fd, LOCK_EX | LOCK_NB) == 0) return;
    if (errno != EWOULDBLOCK) Fail("lock", folder);
    throw Error("{} is in use by another process", folder.string());
  }

  std::vector<Entry> List() override {
    std::vector<Entry> entries;
    std::error_code error;
    for (fs::directory_iterator at(folder_.path, error), end; at != end; at.increment(error)) {
      std::error_code not_a_file;
      const uint64_t size = at->file_size(not_a_file);
      if (!not_a_file) entries.push_back({at->path().filename(), size});
    }
    if (error) Fail("list", folder_.path, error.value());
    std::ranges::sort(entries, {}, &Entry::name);
    return entries;
  }

  void Append(const std::string& name, const std::vector<Bytes>& parts) override {
    Extend(name, [&](OpenFile& file, uint64_t) { return WriteParts(file.fd, parts); });
  }

  void AppendUncached(const std::string& name, const std::vector<Bytes>& parts) override {
    size_t size = 0;
    for (const Bytes& part : parts) size += part.size();
    if (size < kLeastUncachedBytes) return Append(name, parts);
    Extend(name, [&](OpenFile& file, uint64_t offset) {
      if (!file.direct_fd) {
        file.direct_fd =
            openat(folder_.fd, name.c_str(), O_WRONLY | O_APPEND | O_DIRECT | O_CLOEXEC);
      }
      return *file.direct_fd < 0 ? WriteParts(file.fd, parts)
                                 : WriteDirectly(file, offset, parts, size);
    });
  }

  Bytes Read(const std::string& name, uint64_t offset, size_t size) override {
    const auto file = OpenToRead(name);
    const uint64_t end = file->Size();
    size = std::min(size, end - std::min(offset, end));
    const auto buffer = std::make_shared_for_overwrite<char[]>(size);
    size_t filled = 0;
    while (filled < size) {
      const ssize_t count =
          pread(file->fd, buffer.get() + filled, CallAllowance().Take(size - filled),
                static_cast<off_t>(offset + filled));
      if (count == 0) break;
      if (count < 0 && errno == EIO) {
        throw Unreadable("cannot read {}: Input/output error", file->path.string());
      }
      if (count < 0 && errno != EINTR) Fail("read", file->path);
      filled += std::max<ssize_t>(count, 0);
    }
    return {buffer, {buffer.get(), filled}};
  }

  void Sync(const std::string& name) override { Open(name, 0)->Sync(); }

  void Rename(const std::string& from, const std::string& to) override {
    const std::lock_guard lock(mutex_);
    if (renameat(folder_.fd, from.c_str(), folder_.fd, to.c_str()) != 0) {
      Fail("rename", folder_.path / from);
    }
    auto moved = files_.extract(from);
    files_.erase(to);
    if (moved) files_.emplace(to, std::move(moved.mapped()));
  }

  void Remove(const std::string& name) override {
    if (unlinkat(folder_.fd, name.c_str(), 0) != 0 && errno != ENOENT) {
      Fail("remove", folder_.path / name);
    }
    std::unique_lock lock(mutex_);
    const auto removed = files_.extract(name);
    lock.unlock();  // The last close frees the file's blocks, which is slow.
  }

  // A file whose sync has failed is given up, but there is no other folder to go on in. Its entries
  // are in the file system's journal, so a later sync that succeeds covers them.
  void SyncFolder() override {
    if (fdatasync(folder_.fd) != 0) Fail("sync", folder_.path);
  }

  void Uncache(const std::string& name) override {
    posix_fadvise(Open(name, 0)->fd, 0, 0, POSIX_FADV_DONTNEED);
  }

  Nanos BirthOf(const std::string& name) override { return TimeOf(name, &statx::stx_btime); }
  Nanos LastWriteOf(const std::string& name) override { return TimeOf(name, &statx::stx_mtime); }

  uint32_t GenerationOf(const std::string& name) override {
    uint64_t generation = 0;
    ioctl(OpenFile(folder_.path / name, O_RDONLY).fd, FS_IOC_GETVERSION, &generation);
    return generation;
  }

  uint64_t FreeBytes() override {
    std::error_code error;
    const fs::space_info space = fs::space(folder_.path, error);
    if (error) Fail("examine", folder_.path, error.value());
    return space.available;
  }

 private:
  Nanos TimeOf(const std::string& name, statx_timestamp statx::* time) const {
    const fs::path path = folder_.path / name;
    struct statx status{};
    if (statx(AT_FDCWD, path.c_str(), 0, STATX_BTIME | STATX_MTIME, &status) != 0)
      Fail("examine", path, errno);
    return (status.*time).tv_sec * kSecond + (status.*time).tv_nsec;
  }

  // `write` is given the file's size, and returns false with errno set.
  void Extend(const std::string& name, const std::function<bool(OpenFile&, uint64_t)>& write) {
    const auto file = Open(name, O_CREAT);
    const std::lock_guard lock(file->appending);
    if (file->failure != 0) Fail("write", file->path, file->failure);
    const uint64_t size = file->Size();
    const int error = write(*file, size) ? 0 : errno;
    file->dirty = true;
    file->last_write = ++writes_;
    if (error == 0) return;
    if (ftruncate(file->fd, static_cast<off_t>(size)) != 0) file->failure = error;
    Fail("write", file->path, error);
  }

  std::shared_ptr<OpenFile> Open(const std::string& name, int flags) {
    std::unique_lock lock(mutex_);
    if (const auto found = files_.find(name); found != files_.end()) return found->second;
    if (files_.size() >= kOpenFiles) {
      std::erase_if(files_, [](const auto& entry) {
        return entry.second.use_count() == 1 && !entry.second->dirty && entry.second->failure == 0;
      });
    }
    auto file = std::make_shared<OpenFile>(folder_.path / name, flags | O_RDWR | O_APPEND);
    files_.emplace(name, file);
    const std::shared_ptr<OpenFile> stale = files_.size() > kMostOpenFiles ? Stalest() : nullptr;
    lock.unlock();
    try {
      if (stale) stale->Sync();
    } catch (const Error& error) {
      Log("{}", error.what());  // That file's own next write fails too.
    }
    return file;
  }

  // A file system that an error has turned read-only can still be read.
  std::shared_ptr<OpenFile> OpenToRead(const std::string& name) try {
    return Open(name, 0);
  } catch (const DiskError&) {
    return std::make_shared<OpenFile>(folder_.path / name, O_RDONLY);
  }

  std::shared_ptr<OpenFile> Stalest() const {
    std::shared_ptr<OpenFile> stalest;
    for (const auto& [name, file] : files_) {
      if (file->dirty && file->failure == 0 && (!stalest || file->last_write < stalest->last_write))
        stalest = file;
    }
    return stalest;
  }

  OpenFile folder_;
  std::atomic<uint64_t> writes_ = 0;
  std::mutex mutex_;  // Guards `files_`.
  std::map<std::string, std::shared_ptr<OpenFile>> files_;
};

}  // namespace

std::unique_ptr<Disk> OpenDisk(const fs::path& folder) {
  CreateDurably(fs::absolute(folder));
  return std::make_unique<FolderDisk>(folder);
}

}  // namespace stitch
