// The programs that run a node, such as the kubelet, as `--agent` names them. They get no probes,
// and what they serve is no request. They are still traced, so that their health checks are not
// taken for users' requests.
#pragma once

#include "trace/collector/extension.h"

namespace stitch {

// The tier rules for these globs: each is for a program, or a systemd service without ".service".
std::vector<std::string> RulesForAgents(const std::vector<std::string>& globs);

// Whether those rules match a process of which no event need have come.
bool IsAgent(uint32_t pid, const std::vector<std::string>& globs);

// Takes the connections that agents have accepted out of the events.
std::unique_ptr<Extension> HideWhatAgentsServe(const Catalog& catalog);

}  // namespace stitch
