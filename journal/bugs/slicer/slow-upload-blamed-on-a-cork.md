# A slow upload was blamed on the proxy's cork

**Found by** a blind round of incidents.

**How it showed.** Clients took 3 s to upload through HAProxy, and held gunicorn's workers. `why` gave 99% to HAProxy "waiting for their reply to leave, because of bytes held back by Nagle's algorithm or a cork".

**Cause.** HAProxy corks each piece of a body but the last. A call's time was put down to the cork from its start to the end of its last hold, as if all of it had been written at once.

**Fix.** A hold costs nothing while more of the hop's own request is to come. If the client's socket was empty for most of the time until the last piece was read, that time is the slow client's, and only what follows
is the cork's. If the pieces lay unread, and the hold ended with the last of them, the callee explains the call as usual.

**Not built.** Counting only the holds themselves: each lasts until a later piece pushes it out, so the cork would keep much of the client's time.

**Also.** The same sentence called a held request a reply. It now says "request or reply". To say which, a summary would have to store it.

**A slow writer.** A caller that was itself slow to write a corked request, with no upload behind it, still had that time put down to the cork. Such a call is now awaited only from its last write, and the time before is the caller's own.

**Tests.** `CorkingProxy.*`.
