#include "trace/collector/programs.h"

#include <bpf/bpf.h>
#include <fcntl.h>
#include <cstdarg>
#include <cstdio>

#include "base/core/descriptor.h"
#include "trace_without_casts.skel.h"

namespace stitch {
namespace {

int KeepLibraryMessage(libbpf_print_level level, const char* format, va_list arguments) {
  char* text = nullptr;
  if (level != LIBBPF_WARN || vasprintf(&text, format, arguments) < 0) return 0;
  constexpr size_t kKept = 3000;  // A verifier's log gives its reason last.
  std::string& messages = LibraryMessages();
  messages += text;
  messages.erase(0, messages.size() - std::min(messages.size(), kKept));
  free(text);
  return 0;
}

}  // namespace

std::string& LibraryMessages() {
  thread_local std::string messages;
  return messages;
}

// Both builds have the same programs, maps and variables, so one skeleton describes either.
std::unique_ptr<trace_bpf, void (*)(trace_bpf*)> OpenPrograms(const KernelFeatures& features) {
  libbpf_set_print(KeepLibraryMessage);
  trace_bpf* programs = features.casts
                            ? trace_bpf__open()
                            : reinterpret_cast<trace_bpf*>(trace_without_casts_bpf__open());
  if (programs == nullptr) throw Error("cannot open the BPF programs:\n{}", LibraryMessages());
  return {programs, trace_bpf__destroy};
}

// From a second copy of the kernel side, with the first one's maps and no other programs.
std::vector<Descriptor> LoadStandIns(std::span<const int> maps) {
  const auto copy = OpenPrograms(ReadKernelFeatures());
  bpf_map* map = nullptr;
  size_t shared = 0;
  bpf_object__for_each_map(map, copy->obj) {
    Must(bpf_map__reuse_fd(map, shared < maps.size() ? maps[shared++] : -1), "share a BPF map");
  }
  bpf_program* program = nullptr;
  bpf_object__for_each_program(program, copy->obj) bpf_program__set_autoload(program, false);
  const std::array stand_ins = {copy->progs.second_exit, copy->progs.third_exit};
  for (bpf_program* stand_in : stand_ins) bpf_program__set_autoload(stand_in, true);
  if (bpf_object__load(copy->obj) != 0)
    throw Error("the kernel refused the stand-ins:\n{}", LibraryMessages());
  std::vector<Descriptor> loaded;
  loaded.reserve(stand_ins.size());
  for (const bpf_program* stand_in : stand_ins)
    loaded.emplace_back(fcntl(bpf_program__fd(stand_in), F_DUPFD_CLOEXEC, 0), "keep a stand-in");
  return loaded;
}

bpf_prog_info Describe(const bpf_program* program) {
  bpf_prog_info info{};
  uint32_t size = sizeof(info);
  if (bpf_program__autoload(program)) {
    Must(bpf_obj_get_info_by_fd(bpf_program__fd(program), &info, &size), "query a BPF program");
  }
  return info;
}

void AttachOnce(bpf_program* program, bpf_link*& link) {
  if (link != nullptr || !bpf_program__autoload(program)) return;
  link = bpf_program__attach(program);
  if (link == nullptr) throw Error("cannot attach to {}", bpf_program__section_name(program));
}

}  // namespace stitch
