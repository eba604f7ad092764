# An old stream was refused once 65,536 others had ended

It was a listed limit. The stream was given up as one `unclean_end`.

**Cause.** The cluster could not tell a stream that it had forgotten from one that it had never seen, and forgot those that might return as soon as closed ones.

**Fix.** A collector says when it has never sent a batch of a stream, which then cannot count twice. The mark of a stream that may go on is kept 30 days longer than the others. What is still refused is counted by its events.

**Cost.** One flag in the opening of a stream, and some marks kept 30 days longer.

**Test.** The two tests of `ForgottenMarks`.
