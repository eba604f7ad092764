# A close was given the socket of its descriptor's next user

**Found by** the gate, on a machine whose CPUs were taken away for milliseconds at a time. `test_a_close_is_never_that_of_the_descriptors_next_user` failed in 3 runs of 8 there.

**Cause.** A close frees its descriptor as it begins, and is seen as it ends. Only one earlier object of a descriptor was kept, and only while the next was still open. A thread that was held up
while another opened, used and began to close that descriptor got the other's socket.

**Fix.** The last 64 objects that were displaced with no close are kept, with their last users. A close takes one that its own thread used and that was displaced since that thread's previous call.

**Cost.** One store for each system call.

**Tests.** `OneDescriptor.*`. The test above passed 20 times of 20 on such a machine.
