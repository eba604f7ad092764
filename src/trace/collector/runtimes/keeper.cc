#include "trace/collector/runtimes/keeper.h"

#include <poll.h>
#include <spawn.h>
#include <sys/epoll.h>
#include <sys/prctl.h>
#include <sys/syscall.h>

#include <absl/cleanup/cleanup.h>

#include <array>

#include "trace/collector/letters.h"

namespace stitch {
namespace {

constexpr const char* kName = "stitch-keeper";

// The process is our own program under that name. It stops here, before the program's other parts
// have taken any memory. Each descriptor that comes is a socket with others in its queue.
[[gnu::constructor(101)]] void KeepIfAsked(int count, char** words) {
  if (count != 1 || std::strcmp(words[0], kName) != 0) return;
  prctl(PR_SET_NAME, kName);
  syscall(SYS_close_range, 1, ~0U, 0);
  const int sockets = epoll_create1(0);
  epoll_event event{EPOLLIN, {.fd = 0}};
  epoll_ctl(sockets, EPOLL_CTL_ADD, 0, &event);
  for (;;) {
    if (epoll_pwait(sockets, &event, 1, -1, nullptr) != 1) {
      if (errno != EINTR) _exit(1);
    } else if (event.data.fd != 0) {
      epoll_ctl(sockets, EPOLL_CTL_DEL, event.data.fd, nullptr);
      close(event.data.fd);
    } else {
      char unused = 0;
      event = {EPOLLHUP, {.fd = -1}};
      if (int parcel = -1; ReceiveLetter(0, unused, parcel)) event.data.fd = parcel;
      if (epoll_ctl(sockets, EPOLL_CTL_ADD, event.data.fd, &event) != 0) _exit(0);
    }
  }
}

struct Parcel {
  Parcel() { std::tie(queue, handle) = MakeLine(); }

  void Add(int file) const {
    if (!SendLetter(handle.get(), char{}, file)) Must(-1, "hand probes to their keeper");
  }

  Descriptor queue;
  Descriptor handle;
};

}  // namespace

std::shared_ptr<const Keeper> Keeper::Start() {
  auto [ours, theirs] = MakeLine();
  auto keeper = std::make_shared<Keeper>();
  keeper->line_ = std::move(ours);
  posix_spawn_file_actions_t actions{};
  posix_spawn_file_actions_init(&actions);
  const absl::Cleanup destroy = [&] { posix_spawn_file_actions_destroy(&actions); };
  posix_spawn_file_actions_adddup2(&actions, theirs.get(), 0);
  const std::array<char*, 2> words = {const_cast<char*>(kName), nullptr};
  const int error =
      posix_spawn(&keeper->pid_, "/proc/self/exe", &actions, nullptr, words.data(), environ);
  if (error == EAGAIN) return nullptr;
  if (error != 0) throw Error("cannot start a keeper for its probes: {}", std::strerror(error));
  return keeper;
}

bool Keeper::has_ended() const {
  pollfd ended{line_.get(), 0};
  return poll(&ended, 1, 0) > 0;
}

// The kernel releases files in rounds, and what a file held in the round after it. A link holds a
// perf event, so the guards lie two sockets deeper than the links.
Descriptor Keeper::Keep(std::span<const int> links, std::span<const int> guards) const {
  Parcel outer, middle, inner;
  for (const int guard : guards) inner.Add(guard);
  middle.Add(inner.queue.get());
  outer.Add(middle.queue.get());
  for (const int link : links) outer.Add(link);
  if (!SendLetter(line_.get(), char{}, outer.queue.get()) && !has_ended())
    Must(-1, "hand probes to their keeper");
  return std::move(outer.handle);
}

}  // namespace stitch
