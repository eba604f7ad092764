# Ids and names of endpoints that give nothing away

## The problem

An endpoint's id was a plain hash of its route, and `--endpoint 'GET /users/alice'` hashed its argument. So any reader of results could ask
whether Alice had called. With `--name-routes`, the first 100 words in each place of a path left the host as they were.

## Where the key comes from

Ids must agree between the hosts of a tier and across restarts, with nothing for the user to do.

| Option | Why not, or why |
|---|---|
| The collectors' TLS key | There is none by default, and it changes every 820 days |
| A key for each host | One endpoint has as many ids as the tier has hosts, and `why` compares endpoints |
| The stitcher keys the plain hash when it slices | It would also mend 0.2.0's collectors. But spools, recordings and the log would keep the plain hash, and `--input` would no longer give the cluster's results |
| The cluster's own id | It has 64 bits, from the generator that also makes the node ids that `status` shows |
| **A secret in the control state, sent with the time** | Collectors already ask for the time at once and every 3 s, and only their role may |

The hash is HMAC-SHA256, once for each endpoint and not for each request. Named endpoints keep the plain hash, since their name goes with it.

My first version waited up to a second for the secret. That delays tracing just when a cluster is away, so the collector now looks for it at each poll, and sends no
endpoint until then. A key made up for that time would have looked like a new endpoint, and then like its end. A copy stays in the spool, [also after a clean stop](../bugs/collector/no-key-after-a-clean-stop.md).

What no key can stop: a reader who can also call the application requests the guessed path, and sees which id appears.

## Names

The first `/users/alice` cannot be told from the first `/api/health` by counting. Showing no word until its ninth request would give a clean promise, but every new user's
first try would answer `GET /*`. Sending the id at once and the name later splits an endpoint in two in every sum. So the rule uses the one hint that there is, a plural before the word,
and otherwise lets 10 words through in place of 100. Later words must repeat, in a place where new words have become rare (the Good-Turing estimate, under a tenth).

| Made-up traffic | Words of data shown before | Now |
|---|--:|--:|
| 40 users under `/users/`, 200 requests each | 40 | 0 |
| 5,000 users under `/profile/`, 3 requests each | 100 | 10 |

Still shown: a user who makes nine requests before ten others have come, a very busy one, and a small fixed set under a word that is no English plural. The price is that a rare
route among many items, such as `/users/export`, stays in `/users/*`. Opaque ids keep the old rule, so they lose nothing.

## `--kernel-only`

It promises what 0.1.0 sent, and names of functions. 0.1.0 sent no container's or service's name and no pid from inside a container, so those are now left out.
