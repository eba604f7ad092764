# A folder that was put back could make the majority for a rebuild

**Found by** reading the rebuild's rule while adding faults to the simulation.

**How it showed.** Of three members, two had the latest seals. One of them came back on an old copy as etcd was wiped, and rebuilt it with the third. The only member that knew better then stopped.

**Cause.** A majority is sure to include a member with each seal only if none has forgotten any.

**Fix.** A single member on a copied folder counts only when all members are heard. A snapshot of a whole disk cannot be told from the original, and still counts.

**Cost.** Such a rebuild waits for the last member, or for an empty folder at its address.

**Test.** `History.AFolderThatWasPutBackMakesNoMajorityForARebuild`.
