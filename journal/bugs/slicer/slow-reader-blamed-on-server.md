# A client that read slowly was dropped, or blamed on its server

**Found by** the outside check of requests.

**How it showed.** A download of 3 s was listed as 0.9 ms if nginx closed the socket after writing it. With 24 MB, 84% was nginx's own `wait`; in Go, 85%.

**Causes.** The collector knew a socket by its inode, which a closed one lacks, so the slicer took the close for the reply's end. And unsent bytes were looked up only if the loop had turned to other work.

**Fix.** The collector follows a server's closed socket by its sequence numbers, until its bytes have left or it is reset, and says in each event about unsent bytes that it will. Without that
word the slicer still ends at the close: it would otherwise wait 30 s for older collectors. Every sleep on a socket or poll now asks for unsent bytes, those still unsent too.

**Cost.** While any socket has unsent bytes, the collector looks through its 4,096 slots every 100 ms instead of every 5 s. Two fields in the checkpoint.

**Tests.** `SlowClient.*` in `path/clients_test.cc`, and `graphs/slow_client`.

**A later outside check** found that Redis's timer cut such a wait into sleeps. A poll that times out is the client's too, if the window was closed throughout (`SlowClient.TheTicksOfATimerDoNotHideOneThatDoesNotRead`).
