# The image, the chart and older C libraries

## Two symbols kept the program off RHEL 9

`objdump -T` showed `arc4random` (2.36, from libstdc++'s `random_device`) and `_dl_find_object` (2.35, from libgcc's unwinder). Both come from the
compiler's static runtime, and none from our code.

| Option | Verdict |
|---|---|
| Link glibc statically | Loses the host's name service, which resolves stitchers' names |
| Build against an older sysroot | Every static library from Debian was compiled against 2.36 anyway |
| Define the two functions in the program | 30 lines. Chosen |

The stand-in for `_dl_find_object` walks the loaded objects under the loader's lock, as libgcc did before glibc 2.35. Only exceptions pay for that.
One test reads the highest symbol version, so a new library cannot raise it unseen. Another runs the program, and an exception, on conda-forge's glibc 2.34.

The linked OpenSSL looks for authorities in Debian's `/usr/lib/ssl`, so `otlp` also loads the first bundle that exists of four usual paths. Only Debian's was run.

## etcd after 3.4

`--recover` waited for a `.snap` file. In etcd's main branch (c34dc7ee0) `SaveSnap` writes only the WAL entry, so that wait would never end. Every version
from 3.4.23 to that commit logs "saved snapshot", so recovery now waits for that line. conda-forge's newest etcd is 3.4.16. Debian 13's 3.5.16, unpacked
and put first in `PATH`, passes `tests/test_etcd.py` and `tests/test_tls.py`. No build of 3.6 was to be had; its source and 3.7.1's were searched for the flags and that log line.

## Founding etcd from a StatefulSet

`--bootstrap` must be given once and never again, and a pod's command line is the same at every start. A shell script that decides would need a shell in the
image. `--bootstrap-if-new` founds a cluster only if the folder is empty and no other member has a majority. That is still wrong if two members lose their
disks together, so the chart gives it only in the first release. The stitchers' own check, that etcd has not gone back, covers the time between.

## Testing a chart with no kubelet

A kubelet would have rewritten the machine's cgroups and firewall. An API server alone proves the objects valid, but not that the flags in them work.
So the test also does the small part of a kubelet's job that the chart uses: it turns each rendered pod into a runc container, inside PID and network namespaces
of its own. The collector there sees that PID namespace as its host, and so traces nothing else on the machine.
