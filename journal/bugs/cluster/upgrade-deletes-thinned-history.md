# An upgrade, or a lower `--disk`, deleted history that thinning would have kept

Found by the second outside check of operations. A stitcher with `--disk 16M` was upgraded from 0.5.0 with 77 minutes stored, and soon had about 2,080 of 6,144 s left. Halving `--disk` left 2,570 of 4,096 s, in a folder that was then half empty. The second check of the core found a third way by reading.

| Cause | Fix |
|---|---|
| Only results after the latest upgrade could be thinned. That was meant to spare 0.3.0's, but every upgrade moves the line. So half of the room was frozen, and the floor rose through the small thinned results to make room | Any release's results are thinned. The thinner reads through `Results`, which knows all formats, so the line had never been needed |
| Results that await thinning had a leeway of a tenth of the limit, however far over it they were at the start. The floor rose before the thinner had run | `Reprieve`: what a stitcher finds at its start may stay while thinning goes on. It cannot grow, and it ends after two minutes with no step |
| A new stitcher that held none of the windows which it asked to have thinned gave them the date 0, so they expired at once | It gives the date of its oldest results |

**Cost.** Results of 0.3.0 and earlier lose their detail after `--thin-after`, like all others. A folder can stay over a lowered `--disk` until it is thinned. In a cluster that 0.6.0 has upgraded, the stretch that it skipped stays unthinned until it expires.

**Test.** `Thinning.ComesBeforeDeletingWhateverTheSizeOfGraphsAndWhateverWasUpgraded`, `Thinning.GetsItsTurnOnADiskThatWasMadeSmallerUnlessItIsStuck`, `Thinning.DatesResultsThatANewStitcherDoesNotHold`, and for all releases' archives `test_what_a_release_stored_is_thinned_and_keeps_its_counts`.
