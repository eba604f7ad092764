// Messages between the collector and its deputies.
#pragma once

#include <cstdint>
#include <optional>
#include <span>
#include <string>
#include <utility>
#include <vector>

#include "base/core/descriptor.h"

namespace stitch::deputy {

// All that the collector can ask of a process with rights. `text` is a path unless said otherwise.
enum class Order : uint32_t {
  // Of the chief.
  kHireClerk,   // The file is its line.
  kHireKeeper,  // Likewise.
  kSignal,      // Sends the signal `number` to the collector's command.
  kSayReady,    // To the service manager, if one listens at NOTIFY_SOCKET.
  // Of a clerk.
  kOpen,       // For reading, if it is code.
  kOpenAside,  // Likewise, through a mount of its own, for a link in a folder of /proc.
  kRead,       // From such a file, at the offset `number`. The answer has its stat, then bytes.
  kStat,
  kReadLink,
  kList,
  kReadProc,
  kReadCertificate,  // The text is the name of a file in CertificatesFolder.
  kHasTcpSocket,     // Whether a link in that folder leads to one.
  kNameProtocol,     // Of the socket that the link leads to.
  kLoadStandIns,     // The files are the kernel side's maps.
  kTryInstructions,  // See KernelChecksInstructions.
  kRunAgain,         // The files are the standard output and error.
  // Of a keeper.
  kKeep,   // The files are a mark and, if it is to be guarded, the probed file.
  kPlace,  // The text is a Placement and its sites. The files are a program and the probed file.
};

constexpr size_t kLongestText = 128 << 10;
constexpr size_t kLongestRead = 4096;
constexpr int kHasMessage = -1;

struct Head {
  Order order{};
  int32_t error = 0;  // In an answer: an errno, or kHasMessage if the text says what failed.
  int64_t number = 0;
};

struct Letter : Head {
  std::string text;
  std::vector<Descriptor> files;
};

// The two ends of a line for letters.
std::pair<Descriptor, Descriptor> MakeLine();

// These set errno if they fail: EPIPE once the other end is closed.
bool SendLetter(int line, const Head& head, std::string_view text, std::span<const int> files);
std::optional<Letter> ReceiveLetter(int line);

std::vector<int> NumbersOf(std::span<const Descriptor> files);

}  // namespace stitch::deputy
