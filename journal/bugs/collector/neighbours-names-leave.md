# An untraced neighbour's thread names left the host

**Found by** the second outside check of clients and connectors.

**How it showed.** A server outside the scope named its thread for each request's user, and shared a CPU with a traced program. The users' names were in the recording.

**Cause.** Only traced threads were kept from taking a name once they had had input.

**Fix.** A neighbour's input is not seen, so one that takes a name after its first second goes by its program's file name from then on. Naming all neighbours so was rejected: a script would be "bash".

**Cost.** An entry in the table of objects for each such thread on the host. The name that a thread has when the collector starts is sent as it is, until the thread next takes one.

**Test.** `test_a_name_that_a_neighbour_takes_at_its_work_stays_on_the_host`.

**The first fix missed its children,** which start with their parent's name. They inherit the mark until they run a program or take a name in their first second.
