#include "trace/collector/deputy/letters.h"

#include <sys/socket.h>

#include <array>
#include <memory>

namespace stitch::deputy {
namespace {

constexpr size_t kMostFiles = 253;  // The kernel's limit.

struct Envelope {
  Envelope(Head& head, char* text, size_t bytes) : parts{{{&head, sizeof head}, {text, bytes}}} {}
  Envelope(const Envelope&) = delete;

  std::array<iovec, 2> parts;
  alignas(cmsghdr) std::array<char, CMSG_SPACE(kMostFiles * sizeof(int))> control{};
  msghdr message{.msg_iov = parts.data(),
                 .msg_iovlen = parts.size(),
                 .msg_control = control.data(),
                 .msg_controllen = control.size()};
};

}  // namespace

std::pair<Descriptor, Descriptor> MakeLine() {
  std::array<int, 2> ends{};
  Must(socketpair(AF_UNIX, SOCK_SEQPACKET | SOCK_CLOEXEC, 0, ends.data()), "make a socket pair");
  return {Descriptor(ends[0], ""), Descriptor(ends[1], "")};
}

bool SendLetter(int line, const Head& head, std::string_view text, std::span<const int> files) {
  STITCH_CHECK(files.size() <= kMostFiles);
  Head copy = head;
  Envelope letter(copy, const_cast<char*>(text.data()), std::min(text.size(), kLongestText));
  cmsghdr* rights = CMSG_FIRSTHDR(&letter.message);
  rights->cmsg_len = CMSG_LEN(files.size_bytes());
  rights->cmsg_level = SOL_SOCKET;
  rights->cmsg_type = SCM_RIGHTS;
  if (!files.empty()) std::memcpy(CMSG_DATA(rights), files.data(), files.size_bytes());
  letter.message.msg_controllen = files.empty() ? 0 : rights->cmsg_len;
  return TEMP_FAILURE_RETRY(sendmsg(line, &letter.message, MSG_NOSIGNAL)) >= 0;
}

std::optional<Letter> ReceiveLetter(int line) {
  thread_local const auto text = std::make_unique_for_overwrite<std::array<char, kLongestText>>();
  Head head;
  Envelope envelope(head, text->data(), text->size());
  const ssize_t bytes = TEMP_FAILURE_RETRY(recvmsg(line, &envelope.message, MSG_CMSG_CLOEXEC));
  if (bytes < 0) return std::nullopt;
  Letter letter{head};
  if (const cmsghdr* rights = CMSG_FIRSTHDR(&envelope.message)) {
    std::vector<int> files((rights->cmsg_len - CMSG_LEN(0)) / sizeof(int));
    std::memcpy(files.data(), CMSG_DATA(rights), files.size() * sizeof(int));
    for (const int file : files) letter.files.emplace_back(file, "");
  }
  if (std::cmp_less(bytes, sizeof head)) {
    errno = EPIPE;
    return std::nullopt;
  }
  // The kernel leaves out descriptors for which we have no room.
  if ((envelope.message.msg_flags & MSG_CTRUNC) != 0) letter.error = EMFILE;
  letter.text.assign(text->data(), bytes - sizeof head);
  return letter;
}

std::vector<int> NumbersOf(std::span<const Descriptor> files) {
  std::vector<int> numbers;
  numbers.reserve(files.size());
  for (const Descriptor& file : files) numbers.push_back(file.get());
  return numbers;
}

}  // namespace stitch::deputy
