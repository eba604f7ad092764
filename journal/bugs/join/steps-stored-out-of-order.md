# A later step told of a host first

Seed 4718 of the simulation showed 14 requests in a provisional window of 7, in a new cluster with noisy neighbours on every stitcher.

A repair had two steps under way, and the second was stored first. Its reply said that a late host serves requests. The first's, 0.8 s later, had what that host's calls look like.
In between, the host was no stranger and had no guises, so the lead took its callees for requests from outside. With several linkers, the replies to one step could do the same.

The coordinator now learns from a step's replies all at once, and in the order of the steps. Final results were never affected.
