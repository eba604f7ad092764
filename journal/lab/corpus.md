# A corpus of recordings

**Problem.** 173 of the 177 scripts for mended bugs never ran in CI. They start real servers, need root, take up to a minute each, and depend on how the machine schedules them. So a change of the slicer could undo any of those fixes unseen.

| Option | Result |
|---|---|
| Run them live in CI | Over half an hour, and some fail by chance |
| Turn each into a unit test of made-up events | Those events hold the author's beliefs, and the bugs were in the beliefs |
| Store recordings with a digest of their results | Every change alters the digest, and it cannot tell better from worse |
| Store recordings with what the clients saw, and let the script judge again (chosen) | One judge for both. 114 cases took 10 s on 12 busy cores, and 76 s of CPU |

A script does its live part under `if LIVE`, and keeps the clients' view in `facts.txt`. A case is stored only if the replay says word for word what the live run said.
Scripts that ask a live cluster, as for a hang in progress, cannot be replayed and are not in it.

`scores.json` is a ratchet on right answers, exact graphs, falsely complete requests, wrong proven links and invented requests. Rightly complete requests are guarded too, or doubting everything would pass.

It has 108 cases in 19 MB: 75 scripts about graphs, 22 about verdicts, and 11 scenarios. Five are open bugs, which score nothing. Cases over 800 kB were left out.

## What went wrong

- Verdict scripts were recorded at a load of about 80 on 32 cores. Five could not bring their incident about, and in six the waits for a CPU were the real incident. Those were left out, and should be recorded on an idle machine.
- The first replays ran in no namespace, since they start nothing. But two scripts set up their network before `if LIVE`, and so cut the machine to 400 local ports for half an hour. A replay now has a network of its own.
- The corpus was made while the slicer was being rebuilt, and not before. Its first scores are those of the new slicer.
