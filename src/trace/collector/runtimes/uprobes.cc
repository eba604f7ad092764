#include "trace/collector/runtimes/uprobes.h"

#include <bpf/libbpf.h>
#include <sys/syscall.h>
#include <sys/utsname.h>

#include <cstring>
#include <ctime>

namespace stitch {
namespace {

// BPF_TRACE_UPROBE_MULTI and its part of bpf_attr, which are newer than Debian's headers.
constexpr uint32_t kManyUprobes = 48;
struct ManyUprobes {
  uint32_t program = 0;
  uint32_t target = 0;
  uint32_t attach_type = kManyUprobes;
  uint32_t link_flags = 0;
  const char* path = nullptr;
  const uint64_t* offsets = nullptr;
  const uint64_t* counters = nullptr;
  const uint64_t* cookies = nullptr;
  uint32_t count = 0;
  uint32_t flags = 0;
  uint32_t pid = 0;
  uint32_t padding = 0;
};

// Removing a link takes a few tenths of a second, in which the older kind also keeps all other
// tracers from adding theirs. Links of many probes came in Linux 6.6, but at first saw one thread.
bool HasLinksOfMany() {
  utsname system{};
  return uname(&system) == 0 && strverscmp(system.release, "6.10") >= 0;
}

}  // namespace

void Uprobes::Prepare(bpf_program* program) {
  bpf_program__set_autoload(program, true);
  bpf_program__set_autoattach(program, false);
  if (HasLinksOfMany()) {
    // NOLINTNEXTLINE(clang-analyzer-optin.core.EnumCastOutOfRange)
    bpf_program__set_expected_attach_type(program, static_cast<bpf_attach_type>(kManyUprobes));
  }
}

Uprobes::Uprobes(const bpf_program* program, uint32_t pid, const std::filesystem::path& file,
                 std::span<const Site> sites, Removals& removals)
    : removals_(removals) {
  STITCH_CHECK(pid != 0);  // That would mean every process.
  if (sites.empty()) return;
  if (HasLinksOfMany()) {
    std::vector<uint64_t> offsets, cookies;
    for (const Site& site : sites) {
      offsets.push_back(site.offset);
      cookies.push_back(site.cookie);
    }
    ManyUprobes request = {.program = static_cast<uint32_t>(bpf_program__fd(program)),
                           .path = file.c_str(),
                           .offsets = offsets.data(),
                           .cookies = cookies.data(),
                           .count = static_cast<uint32_t>(sites.size()),
                           .pid = pid};
    links_.all =
        Descriptor(static_cast<int>(syscall(SYS_bpf, BPF_LINK_CREATE, &request, sizeof request)),
                   "place probes");
    return;
  }
  for (const Site& site : sites) {
    bpf_uprobe_opts options;
    std::memset(&options, 0, sizeof options);  // libbpf checks the padding too.
    options.sz = sizeof options;
    options.bpf_cookie = site.cookie;
    bpf_link* link = bpf_program__attach_uprobe_opts(program, static_cast<pid_t>(pid), file.c_str(),
                                                     site.offset, &options);
    if (link == nullptr) throw Error("cannot place a probe: {}", std::strerror(errno));
    links_.each.emplace_back(link, bpf_link__destroy);
  }
}

Uprobes::~Uprobes() {
  std::erase_if(removals_, [](const std::future<void>& removal) {
    return removal.wait_for(std::chrono::seconds(0)) == std::future_status::ready;
  });
  removals_.push_back(std::async(std::launch::async, [](Links /*closed*/) {}, std::move(links_)));
}

std::optional<Nanos> CpuTimeOf(uint32_t pid) {
  clockid_t clock = 0;
  timespec time{};
  if (clock_getcpuclockid(static_cast<pid_t>(pid), &clock) != 0 || clock_gettime(clock, &time) != 0)
    return std::nullopt;
  return time.tv_sec * kSecond + time.tv_nsec;
}

}  // namespace stitch
