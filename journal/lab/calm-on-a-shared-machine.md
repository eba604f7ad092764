# Ten calm minutes, on a machine that is never calm

**The problem.** Each of MediaWiki, Gitea, SolrCloud and Superset should run ten calm minutes with no alarm, three times over. Every earlier run shared its CPUs with compilers, so its alarms proved little.

**The try.** All other work was stopped, and three copies of each application were started, each on eight of the 32 vCPUs. That was too many: the load reached 97, and one copy of each was ended after two minutes. Then the hypervisor took 13 to 47% of the CPUs for three minutes. So only the last three or four minutes were calm, and the target is neither met nor refuted.

| With 42c2e827, over all ten minutes | Alarms of 60, in two copies | The clients' p99 in the best and the worst minute |
|---|--:|--:|
| MediaWiki | 23, 27 | 129 ms, 1.3 s |
| Superset | 34, 33 | 266 ms, 11 s |
| SolrCloud | The program crashed in both | |
| Gitea | Not graded | |

The counts at the front were the clients' exactly. MediaWiki's p99 was 6% and 3% below theirs, and Superset's within 1%.

With f8c478a6, the last three minutes of the first copies gave no alarm in 18 answers for MediaWiki, SolrCloud and Superset. Gitea had ten. Four were read: two told of jobs that had slowed when the hypervisor took the CPUs, and two of 20 s in which the clients' mean doubled.

**What it found.**

- `why` crashed on a brief rise within one long block. Each stitcher runs the same search to store incidents, so such a crash ends them all at once, and it did so in another run. After the mend, a build of `detect`, `explain` and `answers` with the standard library's assertions was asked `why` and `incidents` at many moments of 109 recordings. None failed.
- Stolen time is told as "running on the CPU". That is a known issue: the collector records no fact about it.

**The incidents** followed the calm in the first copies, when compilers had brought the load to about 150. With f8c478a6:

| | Fixable | Vague | Misleading |
|---|--:|--:|--:|
| MediaWiki | 4 | 0 | 0 |
| Superset | 1 | 1 | 1 |
| Gitea | 0 | 1 | 2 |
| SolrCloud | 0 | 3 | 0 |

Several verdicts date their start from the moment that the compilers began, and name a wait for a CPU. They were not traced further. 42c2e827 had the same grades, but for one more vague answer in MediaWiki.

**Next time,** run one application at a time, on a machine with no neighbours.
