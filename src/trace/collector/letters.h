// Messages between the collector and its child processes.
#pragma once

#include <sys/socket.h>

#include <array>
#include <utility>

#include "base/core/descriptor.h"

namespace stitch {

// The two ends of a line for letters.
inline std::pair<Descriptor, Descriptor> MakeLine() {
  std::array<int, 2> ends{};
  Must(socketpair(AF_UNIX, SOCK_SEQPACKET | SOCK_CLOEXEC, 0, ends.data()), "make a socket pair");
  return {Descriptor(ends[0], ""), Descriptor(ends[1], "")};
}

// A message with room for one descriptor.
template <typename Body>
struct Envelope {
  explicit Envelope(Body& body) : span{&body, sizeof body} {}
  Envelope(const Envelope&) = delete;

  iovec span;
  alignas(cmsghdr) std::array<char, CMSG_SPACE(sizeof(int))> control{};
  msghdr head{.msg_iov = &span,
              .msg_iovlen = 1,
              .msg_control = control.data(),
              .msg_controllen = CMSG_LEN(sizeof(int))};
};

template <typename Body>
bool SendLetter(int line, Body body, int file) {
  Envelope letter(body);
  cmsghdr* rights = CMSG_FIRSTHDR(&letter.head);
  rights->cmsg_len = CMSG_LEN(sizeof file);
  rights->cmsg_level = SOL_SOCKET;
  rights->cmsg_type = SCM_RIGHTS;
  std::memcpy(CMSG_DATA(rights), &file, sizeof file);
  if (file < 0) letter.head.msg_controllen = 0;
  return TEMP_FAILURE_RETRY(sendmsg(line, &letter.head, MSG_NOSIGNAL)) == sizeof body;
}

template <typename Body>
bool ReceiveLetter(int line, Body& body, int& file) {
  Envelope letter(body);
  if (TEMP_FAILURE_RETRY(recvmsg(line, &letter.head, MSG_CMSG_CLOEXEC)) != sizeof body)
    return false;
  if (const cmsghdr* rights = CMSG_FIRSTHDR(&letter.head))
    std::memcpy(&file, CMSG_DATA(rights), sizeof file);
  return true;
}

}  // namespace stitch
