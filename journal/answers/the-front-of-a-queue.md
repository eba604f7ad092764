# A hang is told by the front of its queue

## The problem

In [the fifth outside round](../lab/outside-round-five.md), all three misleading answers and one vague one were about requests that hung. We printed every open wait at the moment of each question. A hang was explained by where most unfinished requests stood at one instant, and that went wrong in two ways.

1. **The backlog was moving.** Under a CPU quota, one of five threads happened to be at a lock, and the queue was blamed on it. The requests that had come through all showed the throttling. But whether a backlog moves was asked for each endpoint alone, and never of a lock.
2. **Most requests stood at the back of a queue,** in a wait that names nothing. One rule already put older hung calls first, but only for the single largest such wait, one step deep, and only in the sentence. So each endpoint's hang had its own culprit, and one of those could lead. It also failed once the first clients had given up: their calls still held the connections, but no open request led to them.

## What was changed

The gains are on the recordings of that round and of MediaWiki. The changes were made in a few batches, so each gain is traced to its change by the open waits, and was not measured alone.

| Change | Gain |
|---|---|
| A wait on a host is no hang if requests of that age, to any endpoint, have lately come through there and lost most of their time for lack of a CPU. A lock with a known holder stays one | `cpu_quota` is 99% throttling. `cache_bypass` names the cache 8 s before its end too |
| The front is found through several queues, and is the hang's culprit | `queued_migration` leads with PostgreSQL, for all 152 requests |
| A hop with no caller is a front if it is new, as old as the wait, and for an operation that the waiting tier usually asks for there | The hang of `lost_standby` gets PostgreSQL as its culprit |
| Requests that timed out at the back are no incident of their own | That hang leads. Before, a rise of the last 4 s did |
| A queue whose reader idles waits for the hops in hand | 8 s before its end, `queued_migration` no longer blames a sleeping thread |
| The first waiter is named if the baseline lacks its operation | It names the `ALTER` |
| A proxy's hung hops are said to have no call out | `session_pooling` says "a limiter, lock or pool" |

## What was rejected, and wrong guesses

- **Giving the back's time to the front,** as a rise's edges do. No event joins the two, so the back keeps its share, and the sentence says "perhaps".
- **Any CPU waits as proof of a moving backlog.** On an overloaded machine, 139 requests that hung in Gitea's pool became 1, and a lock in Solr was lost. The lack of a CPU must be most of the time there.
- **Judging by each request's own age.** Puma does not serve in order, so the oldest and the youngest few remained as a hang. The mean age of the backlog counts too.

## The same recordings afterwards

These grades are no longer blind, and are model-labelled.

    python3 -m lab.apps FOLDER --apps wordpress redmine mlflow

| | Fixable | Vague | Misleading |
|---|--:|--:|--:|
| At first | 8 | 4 | 3 |
| By the round's patterns | 12 | 3 | 0 |
| By reading | 11 | 4 | 0 |

`session_pooling` matches its pattern, but does not say which pool is full or who keeps it. `noisy_neighbour` names gzip because of another change.

## What is left

`lost_standby` names the standby only by its address. Its host is learned from commits that waited 2 ms or more, and the baseline had none. Asked 19 s into the incident, before the standby counts as silent, it says that the commits wait on a lock: any wait for a signal that an alarm has cut short looks like one.

The tests are `HungQueues.*` and `Hangs.FollowAQueueWhoseReaderIdlesToTheHopsInHand`. No test shows the gain of the fourth row, which only the whole recording of MLflow does.
