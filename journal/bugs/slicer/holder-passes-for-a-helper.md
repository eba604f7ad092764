# The holder of a file's lock passed for its waiter's helper

**Found by** the generated incidents, in 5 of 192 recordings of Python.

**How it showed.** The wait for the lock was told as the holder's sleep.

**Cause.** The waiter handed it the interpreter's lock, and such a wake looks like a task.

**Fix.** A thread that lets a request through a file's lock loses the task that only a wake by that request gave it. The recordings were not run again.

**Test.** `Holders.AlsoIfItsWaiterHasJustWokenTheHolder`.
