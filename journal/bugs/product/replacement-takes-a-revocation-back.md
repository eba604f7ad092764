# A replacement of certificates let a revoked reader back in

Found by the outside check of operations. A reader that was revoked after the first step could read again after the second.

**Cause.** `certs --replaces` copied `revoked.txt` as it then was into the first two sets, and the operator copied those over the newer list.

**Fix.** The sets have that snapshot under another name, `revoked-earlier.txt`, and stitchers read both. Leaving the list out of the sets would have mended the find too, but would let every revoked reader in wherever a set replaces the folder, as a Kubernetes secret does. There the operator must still carry later entries over, which the manual now says.

**Cost.** One more file to look at each second.

**Test.** `test_a_replacement_lets_no_revoked_reader_back_in`.
