#include "tools/admin/command_log.h"

#include <fmt/ranges.h>

#include "base/core/access_log.h"
#include "trace/protocol/admin.pb.h"
#include "trace/protocol/enrol.pb.h"
#include "trace/protocol/methods.h"
#include "trace/protocol/rpc.h"

namespace stitch {
namespace {

template <typename Head>
Head HeadOf(const Message& message) {
  return Unpack<Head>(message).value_or(Head());
}

// Empty unless the method is a command.
std::string CommandOf(std::string_view method, const Message& request) {
  if (method == kRetireMethod) {
    const auto hosts = HeadOf<pb::RetireRequest>(request).hosts();
    return fmt::format("retire {}", std::vector<std::string>(hosts.begin(), hosts.end()));
  }
  if (method == kDrainMethod) {
    const auto drain = HeadOf<pb::DrainRequest>(request);
    return fmt::format("drain {:?}{}", drain.address(), drain.force() ? " --force" : "");
  }
  if (method == kRevokeMethod) {
    const auto revoke = HeadOf<pb::RevokeRequest>(request);
    return fmt::format("revoke {:?}{}", revoke.host(), revoke.new_key() ? " --new-key" : "");
  }
  if (method == kEnrolMethod)
    return fmt::format("enrol {:?}", HeadOf<pb::EnrolRequest>(request).host());
  return method == kRawMethod ? "deep-audit" : "";
}

}  // namespace

void CommandLog::Handle(std::string_view method, Handler handler) {
  if (CommandOf(method, {}).empty()) return network_.Handle(method, std::move(handler));
  network_.Handle(method, [log = std::make_shared<AccessLog>(), method = std::string(method),
                           handler = std::move(handler)](Message request, Respond respond) {
    if (request.caller)
      log->Note(fmt::format("{} runs {:.4000}", request.caller->who, CommandOf(method, request)));
    handler(std::move(request), std::move(respond));
  });
}

}  // namespace stitch
