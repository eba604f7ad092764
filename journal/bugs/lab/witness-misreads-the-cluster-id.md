# The witness took a cluster's id for text, and failed now and then

**Found by** a run of `test_a_cluster_under_faults_keeps_its_promises`, in which sound pages had pieces of addresses as their error.

**Cause.** Its own reader of `AskReply` took every field but the status for a string. The cluster's id is eight random bytes, so what followed depended on that id.

**Fix.** It reads each field by its wire type.

**Test.** `test_a_page_is_read_whatever_the_clusters_id`.
