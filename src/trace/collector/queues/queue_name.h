#pragma once

#include <string>
#include <string_view>

#include "trace/collector/framing/routes.h"

namespace stitch::queues {

// A queue's name may have data in it, as a path may. So its words go by the same rule.
struct QueueName {
  QueueName(std::string_view queue, framing::Routes& routes,
            const framing::Routes::InCode& in_code = {});

  std::string pattern;  // With `*` for each word that varies.
  bool may_leave = true;
  bool common = true;  // As in Routes.
};

}  // namespace stitch::queues
