# Link-time and profile-guided optimisation

The stitcher's profile is flat, so we tried letting the compiler do more. User CPU seconds of
`stitch audit --input`, three alternating runs on a busy shared VM; the profile was trained on
other, smaller simulated recordings.

| Build | Fleet shape, 180 M events | Lean shape, 36 M events |
|---|--:|--:|
| `-O2` | 9.46, 9.40, 9.97 | 5.59, 5.64, 6.11 |
| and ThinLTO | 9.51, 9.62, 9.41 | 5.40, 5.55, 5.68 |
| and a profile | 8.41, 8.90, 8.24 | 4.72, 5.27, 5.37 |

ThinLTO alone is within the noise: the hot loops were already within one file each. A profile gave
about 11%. One kept in the repository would go stale without a sign, so we later built the other
way (e7b46a4): the five hot libraries are compiled with counters, run on a simulated fleet, and
compiled again. By then the slicer and the join had been tuned in their source. Medians of seven alternating
runs, at a load of 70 to 200:

| Build | Fleet shape | Lean shape | Real recordings |
|---|--:|--:|--:|
| `-O2` | 7.48 | 4.00 | 3.46 |
| and a profile | 7.16 | 3.90 | 3.48 |

We had expected the 11% to remain, but the hand tuning had taken most of it. 0 to 4% does not pay
for a longer build, so it was removed.

Two more tries showed nothing beyond a noise of 15% in `python3 -m lab.bench --cases fleet`, four
runs each: dropping the log's pages after every sync (14.1 to 17.4 M events per CPU-second, against
13.2 to 16.1), and that with huge pages for the heap (13.0 to 16.0).

## A profile after all

By 0.4.0 the slicer was a hundred files of small rules, its profile was flat, and the repository had a corpus of real recordings to train on. So we measured again. The slicer alone was trained on the corpus and timed on
`lab.bench`'s recordings, which it had not seen. Both builds ran at once on one CPU of a 32-vCPU AMD EPYC VM at a load of 50.

| Against `-O3` with an inlining threshold of 1000 | nginx | PostgreSQL | Redis | gRPC | Simulated fleet |
|---|--:|--:|--:|--:|--:|
| `-O2` and a profile | 0.92 | 0.91 | 0.89 | 0.97 | 0.96 |
| and ThinLTO | 0.86 | 0.87 | 0.82 | 0.96 | 0.93 |

The corpus has little Go, and goroutines cost misses of the cache more than instructions.

| Way to build it | Why or why not |
|---|---|
| Train in every build | It compiles the hot libraries twice, which lengthens CI |
| Train only in `make package` | What ships would not be what was tested |
| **Keep the profile, 0.7 MB, in the repository** (chosen) | Every build uses it. It goes stale by degrees: a function that has changed is compiled as if there were none. `make profile` renews it |
| ThinLTO in each program's link | Every test that links the slicer would optimise it again, for about half a minute of CPU, and ccache cannot keep that |
| **ThinLTO once, into one object for the slicer's library** (chosen) | The work is only moved from its files' compiles. Calls into `graph` and `event` are not inlined |

The profile covers the seven libraries that `stitch audit --input` exercises. The collector has a second one, from tracing the benchmark's servers at a fifth of their rates, which saves it 5 to 12% on the same kinds of server. The cluster's own code has none. Nor has the build for arm64.

Three traps: a profile names local functions by their files' whole paths unless told otherwise; mold aborts when only some libraries have counters; and an absolute path to the profile keeps checkouts from sharing ccache.

As built, `stitch-lab slice` takes 0.87 of 7023a36a's time on nginx and PostgreSQL, 0.83 on Redis, 0.90 on the chatty service and 0.92 on gRPC and the fleet. That includes the
[small savings in paths](../slicer/paths-in-a-backlog.md#what-was-kept). An earlier run gave 0.93, 0.88, 0.82, 0.84, 0.96 and 0.95. On 0.3.0's recordings it takes 0.88 to 1.0 of 0.3.0's time, so it has won back what the new rules cost and little more.
