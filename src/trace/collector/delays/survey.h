// Asks the kernel how far servers' TCP connections have come, where events may not have told. Each
// answer is a SocketDelay::kOpen or kEnded among the next events.
#pragma once

#include "trace/collector/extension.h"

namespace stitch {

// Reports the connections whose clients may be waiting: see trace/event/socket_state.h. After each
// gap, it also asks about those that had packets in it or shortly before.
std::unique_ptr<Extension> SurveyRegularly();

}  // namespace stitch
