// Compiled as C and as C++.
#pragma once

#include <linux/types.h>

// A process that was in the scope when tracing began. It never leaves the host.
struct resident_record {
  __u32 process;
  __u32 pid;
};
