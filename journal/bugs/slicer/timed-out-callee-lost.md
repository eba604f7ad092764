# A call that timed out lost its callee

**Found by** the outside check of the graphs, in 0.4.0.

**How it showed.** 37 to 39 of 100 of nginx's 504s had no callee.

**Cause.** The join looks for the callee in one window, as closed or open. A window is written 150 ms after its end, and a hop that replied in that time was neither. The first guess, that the join retired the call too soon, was wrong.

**Fix.** A slow hop is told as open in every window before the one in which it is filed. That stores up to two more copies of hops that take over 0.35 s.

**Test.** `Callee.ThatIsSlowIsToldOfInEachWindowUntilItIsFiled`.
