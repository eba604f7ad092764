// What upkeep.h needs to keep this folder's memory bounded.
#pragma once

#include "analysis/slice/host.h"

namespace stitch::slice {

void TidyHandles(Host& host);

inline void ForgetLooseCalls(Process& process) { process.link.loose.Forget(process.oldest_read); }
inline void DropInputs(Thread& thread) { thread.link.inputs = std::vector<Input>(); }
// Returns how many are left.
inline size_t TidyMessages(const Host& host, Channel& channel) {
  std::erase_if(channel.messages,
                [&](const Message& message) { return host.jobs.Find(message.job) == nullptr; });
  return channel.messages.size();
}
inline bool HasPlans(const Process& process) {
  return !process.link.model.empty() && !process.link.model[0].hops.empty();
}

}  // namespace stitch::slice
