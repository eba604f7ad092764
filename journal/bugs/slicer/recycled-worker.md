# A recycled worker made failed requests that no client saw

**Found by** an outside check of the protocols. With gunicorn's `--max-requests`, 1,530 of 1,500 requests were listed and 30 had failed, while every client got 200.

**Cause.** [An earlier fix](other-hang-ups.md) made a failed request of whatever had waited unread for 10 ms at a close. A worker that retires leaves its kept connections alone for 20 to 90 ms before it closes them, and clients then send again.

**Fix.** If it has waited for under 200 ms, it is a hop of a traced caller's request, and no request by itself.

**Left open.** Only the client knows whether it sends again. So a later close still lists both tries, and an earlier one hides a request that did fail, as a `POST` would (`Guesses.OneThatItsClientSendsAgainIsListedOnce`).

**Tests.** `FramedTurns.ButIsNoRequestByItselfIfItsServerWasJustClosingAKeptConnection`, `graphs/recycled_worker`.
