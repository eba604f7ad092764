# One rig, and a shorter gate

**Problem.** Tests and experiments had five ways to start a logged process, four to enter namespaces, three to fake a clock and three to launch a cluster. `tests/known` had about 230 scripts, of which 10 were for open bugs.
A cold `make test` took 35 minutes on 32 cores, and left 13 GB of files.

## The rig

| Option | Why not, or why |
|---|---|
| `stitch up` for everything | The witness needs relays before its members, and the scripts a group for each stitcher, by which they cut links. The product would get flags that only tests use |
| One class with all those options, and no `stitch up` | Some 80 tests would stop exercising the launcher that users run |
| Small parts in `lab/rig`, and three short layouts of them (chosen) | Starting, signalling, members' and collectors' commands, namespaces, clocks and HTTP are shared. The witness's checks still share nothing with the product |

A script's folder now says whether its bug is open, so there is no list in which to forget one.

## Ports

`test_stored_traffic` failed by chance beside other tests. It starts `stitch up` twice on a folder, which returns to its first ports, while a new cluster takes the lowest that are free.
Two other files do the same. Retrying would wait for another test's end, and a network namespace for each test needs root. So each test process reserves ports, above those that `up` reaches by itself.
That ends a second cause too, which we saw only later: a stitcher rightly refuses a folder while a copy of it runs at the address that it was stored with. So archives are written at ports that tests do not open them on.

## The gate

| Waste | Change | Gain |
|---|---|---|
| The last sanitized unit test ends at 255 s, and half of them by 30 s | Lint and the last release's build run beside them, in the idle scheduling class | Estimated at 3 minutes |
| That build took 156 s inside the end-to-end tests, beside some that depend on timing | The same | Quiet, more than time |
| End-to-end files mostly wait: 1,884 s in all, and the longest 109 s | Eight at once, from four. With four they passed on 22 cores at a load of 60 to 85 | Estimated at 2 to 4 minutes |
| fmt was compiled into every file | The sanitized build links it | 113 to 86 s of CPU on ten random files. Undone: the whole build did not link, for want of `vformat_to` in Debian's library as Clang 19 names it |

Not done: the ordinary build would gain as much from fmt (84 to 63 s), but Debian has no static library of it. Huge pages gave clang-tidy 5%. None of its checks takes over 8% of the time.
