#include "trace/collector/runtimes/probe_links.h"

#include <bpf/bpf.h>
#include <bpf/libbpf.h>
#include <sys/mman.h>
#include <sys/syscall.h>

#include <linux/perf_event.h>
#include <array>
#include <cstring>
#include <fstream>
#include <vector>

namespace stitch {
namespace {

// BPF_TRACE_UPROBE_MULTI and its part of bpf_attr, which are newer than Debian's headers.
// NOLINTNEXTLINE(clang-analyzer-optin.core.EnumCastOutOfRange)
const auto kManyUprobes = static_cast<bpf_attach_type>(48);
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

int TryLinkMany(int program, uint32_t pid, const std::filesystem::path& file,
                std::span<const ProbeSite> sites) {
  std::vector<uint64_t> offsets, cookies;
  for (const ProbeSite& site : sites) {
    offsets.push_back(site.offset);
    cookies.push_back(site.cookie);
  }
  ManyUprobes request = {.program = static_cast<uint32_t>(program),
                         .path = file.c_str(),
                         .offsets = offsets.data(),
                         .cookies = cookies.data(),
                         .count = static_cast<uint32_t>(sites.size()),
                         .pid = pid};
  return static_cast<int>(syscall(SYS_bpf, BPF_LINK_CREATE, &request, sizeof request));
}

// libbpf checks the padding too.
template <typename Options>
void Clear(Options& options) {
  std::memset(&options, 0, sizeof options);
  options.sz = sizeof options;
}

Descriptor IdleProgram() {
  const std::array<bpf_insn, 2> code = {
      {{.code = BPF_ALU64 | BPF_MOV}, {.code = BPF_JMP | BPF_EXIT}}};
  bpf_prog_load_opts options;
  Clear(options);
  options.expected_attach_type = kManyUprobes;
  return {bpf_prog_load(BPF_PROG_TYPE_KPROBE, "idle", "", code.data(), code.size(), &options),
          "load a program for probes"};
}

constexpr std::array<ProbeSite, 1> kFirstByte{};

bool GetsBreakpoint(const Descriptor& file, std::array<uint8_t, 5> code) {
  Must(pwrite(file.get(), code.data(), code.size(), 0), "write a trial's code");
  void* page = mmap(nullptr, code.size(), PROT_READ, MAP_PRIVATE, file.get(), 0);
  if (page == MAP_FAILED) throw Error("cannot map a trial's code");
  const bool changed = *static_cast<const uint8_t*>(page) != code[0];
  munmap(page, code.size());
  return changed;
}

}  // namespace

Descriptor LinkOne(int program, uint32_t task, int file, const ProbeSite& site) {
  const std::filesystem::path path = HeldPath(file);
  perf_event_attr probe{.size = sizeof probe};
  if (!(std::ifstream("/sys/bus/event_source/devices/uprobe/type") >> probe.type))
    throw Error("this kernel has no uprobes");
  probe.uprobe_path = reinterpret_cast<uint64_t>(path.c_str());
  probe.probe_offset = site.offset;
  const auto opened =
      static_cast<int>(syscall(SYS_perf_event_open, &probe, task, -1, -1, PERF_FLAG_FD_CLOEXEC));
  const Descriptor event(opened, "place a probe");
  bpf_link_create_opts options;
  Clear(options);
  options.perf_event.bpf_cookie = site.cookie;
  return {bpf_link_create(program, event.get(), BPF_PERF_EVENT, &options), "attach to a probe"};
}

void PrepareForLinksOfMany(bpf_program* program) {
  bpf_program__set_expected_attach_type(program, kManyUprobes);
}

Descriptor LinkMany(int program, uint32_t pid, int file, std::span<const ProbeSite> sites) {
  return {TryLinkMany(program, pid, HeldPath(file), sites), "place probes"};
}

// A kernel that has them finds that a folder is no file. One with the fix first refuses the pid.
bool KernelHasLinksOfMany() {
  const Descriptor program = IdleProgram();
  const auto error = [&](uint32_t pid) {
    return TryLinkMany(program.get(), pid, "/", kFirstByte) < 0 ? errno : 0;
  };
  return error(0) == EBADF && error(~0U) == EINVAL;
}

bool KernelChecksInstructions(Descriptor& link) try {
  constexpr std::array<uint8_t, 5> kShortJump = {0xeb}, kLongJump = {0xe9};
  const Descriptor file(memfd_create("trial", MFD_CLOEXEC), "make a trial's file");
  GetsBreakpoint(file, kShortJump);
  link = Descriptor(TryLinkMany(IdleProgram().get(), getpid(), HeldPath(file.get()), kFirstByte),
                    "place a trial's probe");
  return GetsBreakpoint(file, kShortJump) && !GetsBreakpoint(file, kLongJump);
} catch (const Error&) {
  return false;
}

}  // namespace stitch
