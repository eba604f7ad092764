#include "trace/collector/deputy/deputy.h"

#include <fcntl.h>
#include <linux/capability.h>
#include <poll.h>
#include <sys/eventfd.h>
#include <sys/signalfd.h>
#include <sys/socket.h>

#include <array>
#include <atomic>
#include <condition_variable>
#include <csignal>
#include <mutex>

#include "trace/collector/deputy/chief.h"
#include "trace/collector/deputy/clerk.h"
#include "trace/collector/requirements.h"

namespace stitch::deputy {
namespace {

constexpr timeval kLongestAnswer = {.tv_sec = 2};
constexpr int kMillisecondsForChief = 5000;
constexpr size_t kMostStuck = 32;
constexpr int kMillisecondsToEnd = 5000;

// One that waits for a file server.
struct Stuck {
  Descriptor line;
  std::string process;
};

struct Staff {
  pid_t chief_pid = 0;
  uint64_t capabilities = 0;
  Descriptor presence;  // A pipe whose other end they all hold.

  std::mutex chief_mutex;  // One order at a time.
  Descriptor chief;
  std::atomic<size_t> owed = 0;  // Its answers for which nobody waits any more.
  Descriptor stop{eventfd(0, EFD_CLOEXEC), "make an event"};  // See StopWaiting.

  std::mutex mutex;  // Guards the rest.
  std::condition_variable returned;
  std::vector<Descriptor> idle;
  size_t busy = 0;
  std::vector<Stuck> stuck;
};

// Never destroyed: a thread that hangs on a dead file server may still use it.
Staff& TheStaff() {
  static auto* const staff = new Staff;
  return *staff;
}

Letter Failure(int error) { return {{.error = error}}; }

bool HasEvent(const Descriptor& file, int16_t events, int milliseconds = 0) {
  pollfd watched{file.get(), events};
  return TEMP_FAILURE_RETRY(poll(&watched, 1, milliseconds)) > 0;
}

bool Send(const Descriptor& line, const Question& question) {
  return SendLetter(line.get(), {question.order, 0, question.number}, question.text,
                    question.files);
}

Letter Receive(const Descriptor& line) {
  std::optional<Letter> answer = ReceiveLetter(line.get());
  return answer ? std::move(*answer) : Failure(errno == EAGAIN ? ETIMEDOUT : EPIPE);
}

// The start of a path that may lead to a file server: "/proc/12" if it is through that process.
std::string_view ProcessOf(const Question& question) {
  constexpr std::string_view kProc = "/proc/";
  if (question.order == Order::kReadProc || question.order == Order::kReadLink) return {};
  return question.text.substr(0, question.text.find('/', kProc.size()));
}

std::optional<Descriptor> Borrow(Staff& staff, std::string_view process) {
  std::unique_lock lock(staff.mutex);
  std::erase_if(staff.stuck, [](const Stuck& one) { return HasEvent(one.line, POLLIN); });
  if (!process.empty() && std::ranges::count(staff.stuck, process, &Stuck::process) != 0) {
    errno = ETIMEDOUT;
    return std::nullopt;
  }
  if (staff.idle.empty()) {
    if (std::optional<Descriptor> line = Hire(Order::kHireClerk))
      staff.idle.push_back(std::move(*line));
    staff.returned.wait(lock, [&] { return !staff.idle.empty() || staff.busy == 0; });
  }
  errno = EAGAIN;
  if (staff.idle.empty()) return std::nullopt;
  Descriptor line = std::move(staff.idle.back());
  staff.idle.pop_back();
  ++staff.busy;
  return line;
}

}  // namespace

void Appoint(pid_t command) {
  Staff& staff = TheStaff();
  STITCH_CHECK(staff.chief_pid == 0);
  for (int capability = 0; capability <= CAP_LAST_CAP; ++capability)
    staff.capabilities |= uint64_t{HasCapability(capability)} << capability;
  std::array<int, 2> presence{};
  Must(pipe2(presence.data(), O_CLOEXEC), "make a pipe");
  staff.presence = Descriptor(presence[0], "");
  const Descriptor present(presence[1], "");
  auto [ours, theirs] = MakeLine();
  staff.chief = std::move(ours);
  staff.chief_pid = Must(fork(), "start the collector's deputy");
  if (staff.chief_pid == 0) BeChief(theirs.get(), present.get(), command);
  // A limit on tasks may leave no room later.
  if (std::optional<Descriptor> line = Hire(Order::kHireClerk))
    staff.idle.push_back(std::move(*line));
}

void Dismiss() {
  Staff& staff = TheStaff();
  if (staff.chief_pid == 0) return;
  shutdown(staff.chief.get(), SHUT_RDWR);
  bool any_stuck = false;
  {
    const std::lock_guard lock(staff.mutex);
    any_stuck = !staff.stuck.empty() || staff.owed != 0 || staff.busy != 0;
  }
  HasEvent(staff.presence, 0, any_stuck ? kMillisecondsToEnd / 10 : kMillisecondsToEnd);
}

void StopWaiting() { eventfd_write(TheStaff().stop.get(), 1); }

pid_t ChiefPid() { return TheStaff().chief_pid; }

void CheckChief() {
  if (ChiefPid() != 0 && HasEvent(TheStaff().chief, 0))
    throw ChiefKilled("the collector's deputy, process {}, has been killed", ChiefPid());
}

bool Has(int capability) {
  return ChiefPid() == 0 ? HasCapability(capability)
                         : (TheStaff().capabilities >> capability & 1) != 0;
}

Letter Ask(const Descriptor& line, const Question& question) {
  if (!Send(line, question)) return Failure(errno);
  std::array<pollfd, 2> watched = {{{line.get(), POLLIN}, {TheStaff().stop.get(), POLLIN}}};
  TEMP_FAILURE_RETRY(poll(watched.data(), watched.size(), -1));
  return watched[1].revents == 0 ? Receive(line) : Failure(EPIPE);
}

Letter AskChief(const Question& question) {
  Staff& staff = TheStaff();
  const std::lock_guard lock(staff.chief_mutex);
  for (; staff.owed != 0 && HasEvent(staff.chief, POLLIN); --staff.owed) Receive(staff.chief);
  const bool is_behind = staff.owed != 0;
  // Nobody would take up a line that it got to late.
  if (is_behind && (!question.files.empty() || !HasEvent(staff.chief, POLLOUT)))
    return Failure(ETIMEDOUT);
  if (!Send(staff.chief, question)) return Failure(errno);
  if (!is_behind && HasEvent(staff.chief, POLLIN, kMillisecondsForChief))
    return Receive(staff.chief);
  ++staff.owed;
  return Failure(ETIMEDOUT);
}

std::optional<Descriptor> Hire(Order order) try {
  auto [ours, theirs] = MakeLine();
  if (AskChief({.order = order, .files = std::array{theirs.get()}}).error != 0) return std::nullopt;
  if (order == Order::kHireClerk)
    setsockopt(ours.get(), SOL_SOCKET, SO_RCVTIMEO, &kLongestAnswer, sizeof kLongestAnswer);
  return std::move(ours);
} catch (const Error&) {
  return std::nullopt;
}

Letter AskClerk(const Question& question) {
  Staff& staff = TheStaff();
  if (staff.chief_pid == 0) return CarryOut(question);
  const std::string_view process = ProcessOf(question);
  std::optional<Descriptor> line = Borrow(staff, process);
  if (!line) return Failure(errno);
  Letter answer = Send(*line, question) ? Receive(*line) : Failure(errno);
  const std::lock_guard lock(staff.mutex);
  --staff.busy;
  if (answer.error == ETIMEDOUT) {
    if (staff.stuck.size() == kMostStuck) staff.stuck.erase(staff.stuck.begin());
    staff.stuck.push_back({std::move(*line), std::string(process)});
  } else if (answer.error != EPIPE) {
    staff.idle.push_back(std::move(*line));
  }
  staff.returned.notify_all();
  return answer;
}

Letter AskOwnClerk(const Question& question) {
  if (ChiefPid() == 0) return CarryOut(question);
  const std::optional<Descriptor> line = Hire(Order::kHireClerk);
  if (!line) return Failure(EAGAIN);
  return Ask(*line, question);
}

Letter Granted(Letter answer, std::string_view action) {
  if (answer.error == kHasMessage) throw Error("{}", answer.text);
  if (answer.error != 0) throw Error("cannot {}: {}", action, std::strerror(answer.error));
  return answer;
}

int RunAgain() {
  if (std::getenv(kSuccessorVariable) != nullptr) {
    Dismiss();
    return kAsksForSuccessor;
  }
  const std::optional<Descriptor> line = Hire(Order::kHireClerk);
  if (!line || !SendLetter(line->get(), {Order::kRunAgain}, "", std::array{1, 2}))
    throw Error("cannot start another process");
  sigset_t stops;  // Watch has blocked them.
  sigemptyset(&stops);
  for (const int signal : {SIGINT, SIGTERM, SIGHUP, SIGQUIT}) sigaddset(&stops, signal);
  const Descriptor signals(signalfd(-1, &stops, SFD_CLOEXEC), "watch for signals");
  std::array<pollfd, 2> watched = {{{line->get(), POLLIN}, {signals.get(), POLLIN}}};
  TEMP_FAILURE_RETRY(poll(watched.data(), watched.size(), -1));
  shutdown(line->get(), SHUT_WR);
  HasEvent(*line, POLLIN, -1);
  const auto code = static_cast<int>(
      Granted(ReceiveLetter(line->get()).value_or(Failure(EPIPE)), "run the collector again")
          .number);
  Dismiss();
  return code;
}

}  // namespace stitch::deputy
