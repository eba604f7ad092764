#include "trace/collector/deputy/chief.h"

#include <fcntl.h>
#include <sys/prctl.h>
#include <sys/socket.h>
#include <sys/syscall.h>
#include <sys/un.h>

#include <csignal>

#include "trace/collector/deputy/clerk.h"
#include "trace/collector/deputy/keeper.h"

namespace stitch::deputy {
namespace {

void CloseTheRest() { syscall(SYS_close_range, STDERR_FILENO + 1, ~0U, 0); }

int Start(Order order, int line) {
  const pid_t chief = getpid();
  if (const pid_t child = fork(); child != 0) return child;
  dup2(line, kLine);
  CloseTheRest();
  std::signal(SIGCHLD, SIG_DFL);
  if (order == Order::kHireKeeper) {
    prctl(PR_SET_NAME, "stitch-keeper");
    BeKeeper();
  } else {
    // It may be waiting for a file server.
    prctl(PR_SET_PDEATHSIG, SIGKILL);
    if (getppid() == chief) BeClerk();
  }
  _exit(0);
}

// As in sd_notify(3).
int64_t SayReady() {
  const char* const variable = std::getenv("NOTIFY_SOCKET");
  if (variable == nullptr) return 0;
  sockaddr_un address{.sun_family = AF_UNIX};
  const size_t length = std::string_view(variable).copy(address.sun_path, sizeof address.sun_path);
  if (address.sun_path[0] == '@') address.sun_path[0] = 0;
  const Descriptor line(socket(AF_UNIX, SOCK_DGRAM | SOCK_CLOEXEC, 0), "make a socket");
  constexpr std::string_view kReady = "READY=1";
  return sendto(line.get(), kReady.data(), kReady.size(), MSG_DONTWAIT,
                reinterpret_cast<sockaddr*>(&address), offsetof(sockaddr_un, sun_path) + length);
}

}  // namespace

bool AnswerNext(const std::function<Letter(const Question&)>& carry_out) {
  std::optional<Letter> order = ReceiveLetter(kLine);
  if (!order) return false;
  Letter answer{{.error = order->error}};
  try {
    if (order->error == 0)
      answer = carry_out({order->order, order->number, order->text, NumbersOf(order->files)});
  } catch (const std::exception& error) {
    answer = {{.error = kHasMessage}, error.what()};
  }
  order.reset();
  return SendLetter(kLine, answer, answer.text, NumbersOf(answer.files));
}

void BeChief(int line, int presence, pid_t command) {
  prctl(PR_SET_NAME, "stitch-deputy");
  prctl(PR_SET_DUMPABLE, 0);  // So that the collector's user cannot write to our memory.
  // Nobody must wait for us to close the collector's output.
  presence = fcntl(presence, F_DUPFD, STDERR_FILENO + 1);
  dup2(line, kLine);
  dup2(presence, STDOUT_FILENO);
  dup2(presence, STDERR_FILENO);
  CloseTheRest();
  // The collector says when we end, though a signal be sent to its whole group.
  sigset_t stops;
  sigemptyset(&stops);
  for (const int signal : {SIGINT, SIGTERM, SIGHUP, SIGQUIT}) sigaddset(&stops, signal);
  sigprocmask(SIG_BLOCK, &stops, nullptr);
  std::signal(SIGCHLD, SIG_IGN);
  const auto process = command == 0 ? -1 : syscall(SYS_pidfd_open, command, 0);
  const auto carry_out = [&](const Question& order) -> Letter {
    int64_t result = -1;
    errno = EINVAL;
    if (order.order == Order::kSignal) {
      result = syscall(SYS_pidfd_send_signal, process, static_cast<int>(order.number), nullptr, 0);
    } else if (order.order == Order::kSayReady) {
      result = SayReady();
    } else if (order.files.size() == 1) {
      result = Start(order.order, order.files[0]);
    }
    return {{.error = result < 0 ? errno : 0}};
  };
  while (AnswerNext(carry_out)) {
  }
  _exit(0);
}

}  // namespace stitch::deputy
