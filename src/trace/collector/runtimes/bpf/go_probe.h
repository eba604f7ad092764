// One program for all probes in a Go process, so that few links hold them.
#pragma once

#include "go_tls.h"

// Returns whether steps are to be reported. If no longer, the stream is told once.
static __always_inline bool is_watched(const struct go_hit* hit) {
  if (likely(hit->process->state == GO_WATCHED)) return true;
  struct event_record event = {.flags = STEP_UNWATCHED};
  if (__sync_lock_test_and_set(&hit->process->state, GO_LEFT) == GO_LEAVING)
    emit_step(hit, &event, true);
  return false;
}

SEC("?uprobe")
int on_go_probe(struct go_registers* regs) {
  struct go_hit hit;
  if (!find_hit(regs, &hit)) return 0;
  u32 handler = hit.site->handler;
  if (handler == GO_DECRYPTED) {
    at_go_decrypted(regs, &hit);
  } else if (will_restart(regs)) {
    return 0;
  } else if (handler == GO_ENCRYPT) {
    at_go_encrypt(regs, &hit);
  } else if (is_watched(&hit)) {
    if (handler == GO_EXECUTE) at_go_execute(regs, &hit);
    if (handler == GO_QUEUE) at_go_queue(regs, &hit);
    if (handler == GO_LOCK_WAIT) at_go_lock_wait(regs, &hit);
    if (handler == GO_STOP) at_go_stop(regs, &hit);
    if (handler == GO_STEP) at_go_step(regs, &hit);
  }
  return 0;
}
