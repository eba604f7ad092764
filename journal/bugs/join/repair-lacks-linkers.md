# A repair never got the linkers that it needed

**Found by** a review of the design, and shown by the outside checks of the core and of overload. With one host steadily 8 s late, final results were 51 s old after 60 s, on idle stitchers.

**Cause.** The late hosts made a window need more linkers than the lead had. The repair ended its era after one step to get them, and had to wait 3 s to start again. The lanes shared one count of linkers, which the lead lowered meanwhile. So the repair made one step every 3 s.

**Fix.** Each lane keeps its own count, and a repair has at least the lead's. One that ends only to change its nodes starts again at once.

**Cost.** None measured.

**Test.** `Progress.ARepairKeepsTheLinkersThatLateHostsNeed`.
