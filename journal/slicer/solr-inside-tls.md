# Solr inside unread TLS

## The problem

Solr's nodes call one another over HTTP/2 inside Java's TLS, which we cannot read. With one slow sort, 52% of the rise was "the solr tier waiting to be resumed", and no function was named.

## Causes and fixes

| Cause | Fix |
|---|---|
| Every class of `org.apache` counted as a library, so Solr had no code of its own | A list of Apache's libraries |
| A result passes from a selector through an executor to the waiter, and we followed only a loop's wake | In a process whose requests move between threads, such a wait is explained by what led to its wake |
| That chain stopped at every lock or safepoint | These only hold a thread up, so its time before them still counts |
| A hop that may hold several streams was taken for the callee | Its late replies also file a trail of what led to the write |

## Results

On the same recording, the first cause is now Solr running on the CPU, with 39%. A new recording names `QueryComponent.doFieldSortValues`.

This is not yet right. 24% is still an unexplained `wait`. In the second recording, 18% of the median request is a wait for a peer's address with no known cause. Both were made on an overloaded machine, and neither is in the corpus.
