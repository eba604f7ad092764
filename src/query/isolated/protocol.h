// What passes between a stitcher and the process that answers for it.
#pragma once

#include <string_view>

#include "base/system/subprocess.h"
#include "query/isolated/isolated.pb.h"

namespace stitch::isolated {

// The process's descriptors: its Channel, and a pipe to which it writes its Crash.
inline constexpr int kChannel = Subprocess::kFirstDescriptor;
inline constexpr int kCrashPipe = kChannel + 1;
inline constexpr int kFirstExtraDescriptor = kCrashPipe + 1;

// The stitcher's calls. A question's number is that of its call.
inline constexpr std::string_view kAsk = "ask";
// Nobody waits for that question any longer, or holds its answer. It has no reply.
inline constexpr std::string_view kForget = "forget";
// Its number is 0.
inline constexpr std::string_view kPing = "ping";

// The text of a reply whose answer keeps its AnswerRoom until kForget.
inline constexpr std::string_view kHoldsRoom = "holds room";

}  // namespace stitch::isolated
