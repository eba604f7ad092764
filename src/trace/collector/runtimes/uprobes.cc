#include "trace/collector/runtimes/uprobes.h"

#include <bpf/libbpf.h>

#include <cstring>

#include "base/core/error.h"

namespace stitch {

Uprobes::~Uprobes() {
  for (bpf_link* link : links_) bpf_link__destroy(link);
}

void Uprobes::Add(const bpf_program* program, int pid, const std::filesystem::path& file,
                  uint64_t offset, uint64_t cookie) {
  STITCH_CHECK(pid > 0);  // Any other would mean every process, or our own.
  bpf_uprobe_opts options;
  std::memset(&options, 0, sizeof options);  // libbpf checks the padding too.
  options.sz = sizeof options;
  options.bpf_cookie = cookie;
  bpf_link* link = bpf_program__attach_uprobe_opts(program, pid, file.c_str(), offset, &options);
  if (link == nullptr) throw Error("cannot place a probe: {}", std::strerror(errno));
  links_.push_back(link);
}

}  // namespace stitch
