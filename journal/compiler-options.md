# Link-time and profile-guided optimisation

The stitcher's profile is flat, so we tried letting the compiler do more. User CPU seconds of
`stitch audit --input`, three alternating runs on a busy shared VM; the profile was trained on
other, smaller simulated recordings.

| Build | Fleet shape, 180 M events | Lean shape, 36 M events |
|---|--:|--:|
| `-O2` | 9.46, 9.40, 9.97 | 5.59, 5.64, 6.11 |
| and ThinLTO | 9.51, 9.62, 9.41 | 5.40, 5.55, 5.68 |
| and a profile | 8.41, 8.90, 8.24 | 4.72, 5.27, 5.37 |

ThinLTO alone is within the noise: the hot loops were already within one file each. A profile gives
about 11%. We left it out. Training during the build would build everything twice, which on two
cores is most of the time that `make demo` takes, and a profile kept in the repository goes stale
without a sign and was trained on our own simulator. It remains the cheapest 11% for a packaged
release.
