#include "trace/collector/requirements.h"

#include <bpf/btf.h>
#include <linux/capability.h>
#include <sys/stat.h>
#include <sys/syscall.h>

#include <array>
#include <memory>

#include "base/core/descriptor.h"

namespace stitch {
namespace {

// The running kernel's description of itself.
class KernelTypes {
 public:
  bool found() const { return types_ != nullptr; }
  bool HasTracepoint(const std::string& name) const {
    return Has("btf_trace_" + name, BTF_KIND_TYPEDEF);
  }
  bool HasFunction(const std::string& name) const { return Has(name, BTF_KIND_FUNC); }

 private:
  bool Has(const std::string& name, uint32_t kind) const {
    return found() && btf__find_by_name_kind(types_.get(), name.c_str(), kind) > 0;
  }

  std::unique_ptr<btf, void (*)(btf*)> types_{btf__parse_raw("/sys/kernel/btf/vmlinux"), btf__free};
};

struct Capabilities {
  Capabilities() { Must(syscall(SYS_capget, &header, sets.data()), "read our capabilities"); }

  __user_cap_header_struct header{_LINUX_CAPABILITY_VERSION_3, 0};
  std::array<__user_cap_data_struct, _LINUX_CAPABILITY_U32S_3> sets{};
};

bool InFirstUserNamespace() {
  constexpr ino_t kFirst = 0xEFFFFFFD;  // Fixed by the kernel.
  struct stat own{};
  return stat("/proc/self/ns/user", &own) != 0 || own.st_ino == kFirst;
}

}  // namespace

bool HasCapability(int capability) {
  return (Capabilities().sets[CAP_TO_INDEX(capability)].effective & CAP_TO_MASK(capability)) != 0;
}

void DropCapability(int capability) {
  Capabilities own;
  auto& [effective, permitted, inheritable] = own.sets[CAP_TO_INDEX(capability)];
  for (uint32_t* set : {&effective, &permitted, &inheritable}) *set &= ~CAP_TO_MASK(capability);
  Must(syscall(SYS_capset, &own.header, own.sets.data()), "give up a capability");
}

std::vector<Requirement> CheckRequirements() {
  const bool admin = HasCapability(CAP_SYS_ADMIN);
  const char* grant = "run as root, or grant CAP_BPF and CAP_PERFMON";
  const KernelTypes kernel;
  std::vector<Requirement> all = {
      {"CAP_BPF", admin || HasCapability(CAP_BPF), false, grant},
      {"CAP_PERFMON", admin || HasCapability(CAP_PERFMON), false, grant},
      {"the host's user namespace", InFirstUserNamespace(), false,
       "capabilities inside another one do not allow tracing"},
      {"/sys/kernel/btf/vmlinux", kernel.found(), false,
       "use a kernel built with CONFIG_DEBUG_INFO_BTF, and mount /sys"},
  };
  if (!kernel.found()) return all;
  for (const std::string name : {"sys_exit", "sched_switch", "sched_waking", "sched_process_fork",
                                 "sched_process_exec", "task_rename", "tcp_probe"}) {
    all.push_back({"tracepoint " + name, kernel.HasTracepoint(name), false,
                   "use a kernel built with CONFIG_BPF_EVENTS"});
  }
  for (const std::string name : {"bpf_loop", "bpf_find_vma"}) {
    all.push_back({"helper " + name, kernel.HasFunction(name), false, "use Linux 6.1 or later"});
  }
  all.push_back({"tracepoint sk_data_ready", kernel.HasTracepoint("sk_data_ready"), true,
                 "requests on Unix sockets start when they are read (Linux 6.3 has it)"});
  all.push_back({"tracepoint sock_send_length", kernel.HasTracepoint("sock_send_length"), true,
                 "what io_uring sends and receives is not seen (Linux 6.3 has it)"});
  all.push_back({"function bpf_rdonly_cast", kernel.HasFunction("bpf_rdonly_cast"), true,
                 "reads and writes cost more to trace (Linux 6.2 has it)"});
  return all;
}

void RequireKernelAndRights() {
  std::string missing;
  for (const Requirement& need : CheckRequirements()) {
    if (!need.met && !need.optional) missing += fmt::format("\n  {}: {}", need.name, need.advice);
  }
  if (!missing.empty()) throw Error("cannot trace without:{}", missing);
}

KernelFeatures ReadKernelFeatures() {
  const KernelTypes kernel;
  return {kernel.HasFunction("bpf_rdonly_cast"), kernel.HasTracepoint("sock_send_length"),
          kernel.HasTracepoint("sk_data_ready"),
          kernel.HasFunction("unthrottle_cfs_rq") && !kernel.HasFunction("throttle_cfs_rq_work")};
}

}  // namespace stitch
