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
