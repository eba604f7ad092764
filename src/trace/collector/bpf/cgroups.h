// A task's cgroups, read at the event. By the time that user space could ask /proc, the task may
// have moved or ended.
#pragma once

#include "objects.h"

enum { MOST_HIERARCHIES = 24, DEEPEST_CGROUP = 32 };

// The set at the root of the collector's cgroup namespace, noted in the self-test.
u64 own_cgroup_root;

// A set has one cgroup in each hierarchy, v1 or v2. This gives the next, or 0 after the last.
// `link` starts as 0.
static __always_inline struct cgroup* next_cgroup(u64 set, u64* link) {
  u64 head = set + OFFSET(css_set, cgrp_links);
  *link = (u64)BPF_CORE_READ((struct list_head*)(*link ?: head), next);
  if (*link == head || *link == 0) return 0;
  return BPF_CORE_READ((struct cgrp_cset_link*)(*link - OFFSET(cgrp_cset_link, cgrp_link)), cgrp);
}

__noinline u64 cgroup_in(u64 set, u32 hierarchy) {
  u64 link = 0;
  for (int count = 0; count < MOST_HIERARCHIES; count++) {
    struct cgroup* cgroup = next_cgroup(set, &link);
    if (!cgroup || BPF_CORE_READ(cgroup, root, hierarchy_id) == hierarchy) return (u64)cgroup;
  }
  return 0;
}

__noinline int is_under_scope_cgroup(u64 set) {
  struct cgroup* cgroup = (void*)cgroup_in(set, scope.hierarchy);
  for (int depth = 0; depth < DEEPEST_CGROUP && cgroup; depth++) {
    if (BPF_CORE_READ(cgroup, kn, id) == scope.cgroup) return true;
    cgroup = BPF_CORE_READ(cgroup, self.parent, cgroup);
  }
  return false;
}

// The kernel frees a set with its last task and soon reuses the address, but never a cgroup's id.
__noinline u64 cgroups_token(u64 set) {
  u64 link = 0, token = 0;
  for (int count = 0; count < MOST_HIERARCHIES; count++) {
    struct cgroup* cgroup = next_cgroup(set, &link);
    if (!cgroup) break;
    token = spread(token + BPF_CORE_READ(cgroup, kn, id));
  }
  return token;
}

__noinline int add_cgroup_name(struct cgroups_record* record, u64 name) {
  if (!record) return 0;
  u64 at = record->bytes;
  barrier_var(at);
  if (at >= CGROUP_TEXT_BYTES) return 0;
  // This leaves an empty name where it cannot read one.
  long bytes = bpf_probe_read_kernel_str(record->names + at, CGROUP_NAME_BYTES, (void*)name);
  record->bytes = at + (bytes > 0 ? bytes : 1);
  return 0;
}

__noinline int add_cgroup_path(struct cgroups_record* record, u64 address) {
  struct cgroup* cgroup = (void*)address;
  u64 top = cgroup_in(own_cgroup_root, BPF_CORE_READ(cgroup, root, hierarchy_id));
  for (int depth = 0; depth < DEEPEST_CGROUP && (u64)cgroup != top; depth++) {
    struct cgroup* parent = BPF_CORE_READ(cgroup, self.parent, cgroup);
    if (!parent) break;
    add_cgroup_name(record, (u64)BPF_CORE_READ(cgroup, kn, name));
    cgroup = parent;
  }
  return add_cgroup_name(record, 0);
}

// The id of a set of cgroups, with its paths sent in this epoch. 0 on failure.
__noinline u32 cgroups_id(u64 set) {
  struct object* entry = get_object(set, 0, cgroups_token(set), KIND_OTHER);
  if (!entry) return 0;
  u32 id = entry->id;
  if (entry->epoch == epoch) return id;
  struct cgroups_record* record = reserve(RECORD_CGROUPS, sizeof(*record));
  if (!record) return 0;
  record->id = id;
  record->bytes = 0;
  u64 link = 0;
  for (int count = 0; count < MOST_HIERARCHIES; count++) {
    struct cgroup* cgroup = next_cgroup(set, &link);
    if (!cgroup) break;
    add_cgroup_path(record, (u64)cgroup);
  }
  submit(record);
  entry->epoch = epoch;
  return id;
}
