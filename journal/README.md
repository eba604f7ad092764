# The journal

Each entry records one design decision: the problem, how we knew of it, the options with their numbers, what failed, and why we chose as we did.
An entry tells of its own time, and is not rewritten when the code moves on. For today's product, read [the manual](../README.md#manual).

To see why stitch has its shape, read these five first: [whose request](slicer/whose-request.md), [linking and assembly](join/linking-and-assembly.md),
[two copies without consensus](cluster/replication.md), [incidents](answers/incidents.md) and [the roofline](product/roofline.md).

## The collector

| Key question | Entry |
|---|---|
| How are threads and connections named, when pids and descriptors recur? | [How the collector names things](collector/collector-identity.md) |
| How few kernel hooks are enough? | [One hook for a system call](collector/one-hook.md) |
| How are events encoded, to be small and quick to decode? | [How a batch is encoded](collector/batch-encoding.md) |
| Where are messages parsed? | [Where messages are parsed](collector/framing.md) |
| How can probes be on by default and harm no program? | [Probes that are safe and on by default](collector/safe-probes.md) |
| How is a request followed through Go's scheduler? | [Following goroutines](collector/goroutines.md) |
| What do nginx, asyncio and the JVM know of whose call it is? | [Linking calls by what the program knows](collector/links-from-facts.md) |
| How are Java's, Python's and Node.js's functions named with no restart? | [Functions in Java, Python and Node.js](collector/runtime-functions.md); [functions in PHP and Ruby](collector/php-and-ruby.md) |
| How is a statement named while its literals stay on the host? | [Statements as operations](collector/statements.md) |
| Where did the collector's CPU and memory go? | [The collector sleeps, and its rings grow only in bursts](collector/sleeping-collector.md) |

Also:
[Whose code vouches for a word](collector/whose-code-vouches.md);
[What is copied of an HTTP/1 request](collector/what-is-copied-of-a-request.md);
[A collector with no rights](collector/no-rights.md);
[Guarding a probed file without stopping its writer](collector/rewritten-files.md);
[Probes that came too late](collector/late-probes.md);
[One gate for the text that leaves a host](collector/one-gate.md);
[MySQL is framed in full](collector/mysql-frames.md);
[Go's TLS behind wrappers, and Python with many threads](collector/wrappers-and-many-threads.md);
[arm64](collector/arm64.md);
[Assumptions about other software, checked](collector/checked-assumptions.md);
[Four things that the collector saw and did not tell](collector/collector-blind-spots.md);
[What an event costs](collector/collector-cost.md);
[Programs that are preempted](collector/collector-preemption.md);
[What a second reader found in the collector](collector/collector-review.md);
[What hosts pay: the last pass for 0.4.0](collector/cost-on-hosts.md);
[A DNS lookup is a call](collector/dns-lookups.md);
[Ids and names of endpoints that give nothing away](collector/endpoint-ids.md);
[Five facts that vague verdicts lacked](collector/facts-for-vague-verdicts.md);
[Fewer hooks, and the level without system calls](collector/fewer-hooks.md);
[MongoDB, Kafka and AMQP](collector/framers-of-brokers.md);
[A new process's TLS in a narrow scope: not mended](collector/inherited-probes.md);
[What a Java thread waits for](collector/java-locks.md);
[Where the probes in OpenSSL go](collector/openssl-probes.md);
[Threads that race on a pipe or Unix socket](collector/racing-writers.md);
[Naming Java's functions cost more than all else had saved](collector/reading-in-blocks.md);
[Reading a reply's status where it is](collector/replies-in-place.md);
[Stacks: from "on the CPU" to a function](collector/stacks.md).

## The slicer, which turns one host's events into hops

| Key question | Entry |
|---|---|
| Which request was a call made for? | [Whose request is this](slicer/whose-request.md) |
| Would plain matching of timestamps do as well? | [The matching rules against plain timestamp matching](slicer/timestamp-matching.md) |
| What decides the links that nothing proves? | [One model for the calls that nothing proves](slicer/one-linker.md) |
| When may a request be called `complete`? | [`complete` means exact](slicer/certainty.md), and before it [why requests were `complete` and wrong](slicer/complete-means-exact.md) |
| Which wrong graphs have no doubt? | [Which wrong graphs still had no doubt](slicer/unmarked-and-wrong.md) |
| Has a call timed out? | [One table for how an exchange ended](slicer/outcomes.md), and [the ways of closing that stayed guesses](slicer/ways-of-closing.md) |
| What keeps an input from counting twice? | [Inputs that counted twice](join/identity-of-inputs.md) |
| When does an exchange end, and who left first? | [An exchange ends by its connection's states](slicer/ends-of-connections.md) |
| Who held the lock, and who had the CPU? | [Who held the lock, and who had the CPU](slicer/who-held-it.md) |
| How sure are a wait's kind and holder? | [Kinds and holders are proven or inferred](slicer/evidence-of-waits.md) |
| Which facts show a lock that is no pthread mutex? | [Winning back locks](slicer/locks-by-facts.md) |
| What does a request wait for in a child process? | [A wait goes on into child processes](slicer/child-processes.md) |
| Who keeps a disk busy? | [Who keeps a disk busy](collector/busy-disks.md) |
| Why did causes get too small a share? | [Why the suite's causes got too small a share](answers/small-shares.md) |
| How is a deep queue explained without walking it for each request? | [Running sums for deep queues](slicer/running-sums.md) |
| How far is a wait followed? | [Following a wait to what ended it](slicer/following.md) |
| How is a full pool told from a slow server behind it? | [A full pool is a cause of its own](slicer/full-pools.md) |
| How can the slicer's state change between releases? | [A checkpoint is a carry and a rest](slicer/checkpoint-carry.md) |
| What makes slicing quick? | [The slicer's speed](slicer/slicer-speed.md) |

Also:
[Groups of holders](slicer/groups-of-holders.md);
[How far only plaintext bounds a message](slicer/only-plaintext-bounds-a-message.md);
[Two threads that wake each other are no convoy](slicer/false-convoys.md);
[False proofs](slicer/false-proofs.md);
[Rivals that were in sight and got no doubt](slicer/rivals-in-sight.md);
[Wrong guesses that have no better one](slicer/guesses-that-stay.md);
[Messages in the slicer](slicer/messages-in-the-slicer.md);
[A callee's time stayed with Varnish](slicer/one-thread-polls-for-another.md);
[Neighbours and quotas are recorded](slicer/neighbours-and-quotas.md);
[Solr inside unread TLS](slicer/solr-inside-tls.md);
[Paths in a backlog](slicer/paths-in-a-backlog.md);
[Quiet events](slicer/quiet-events.md);
[A pool's results went to the wrong requests, and said `complete`](slicer/results-of-a-pool.md);
[Marking the rivals that the model is sure of](slicer/rivals.md);
[The slicer's rules in full](slicer/slicer-rules.md);
[Waits that named nothing, or the wrong thing](slicer/waits-that-named-nothing.md);
[What each rule earns, and why the slicer did not shrink](slicer/what-each-rule-earns.md).

Designs that have been replaced, in whole or in part:
[Assigning calls together](slicer/assigning-calls.md).

## The join, which links hops into requests

| Key question | Entry |
|---|---|
| How can the join do without barriers? | [Link in one place, and assemble anywhere](join/linking-and-assembly.md) |
| What happens while a host is late? | [One exact lane, and a preview that is thrown away](join/exact-lane.md) |
| Can a sample give the same verdict? | [A preview that assembles a sample](join/sampled-preview.md) |
| How can any stitcher take over another's work? | [Assemblers that any stitcher can stand in for](join/assemblers.md) |
| Is a hop with no known caller a request? | [A hop with no known caller gets an origin](join/origins.md) |
| Whose is an address while its host is late? | [A late host is known by its addresses](join/late-hosts-tell-their-addresses.md) |
| When may a hop be called `outside`? | [`outside` needs a fact](join/outside-needs-a-fact.md) |
| Must every request be stored whole? | [Store every request whole, and sample only the sums](join/detail-where-it-is-wanted.md) |
| How are graphs stored? | [Stored graphs in columns](join/graphs-in-columns.md) |

Also:
[Aligning recordings](join/alignment.md);
[Where an answer's two seconds go](join/answer-age.md);
[What passes between the stages](join/contracts-between-stages.md);
[What a hop's contents cost](join/cost-of-a-hop.md);
[The join's CPU and bytes](join/join-speed.md);
[Moving each hop once](join/move-once.md);
[Repairs on a busy cluster](join/repairs-on-a-busy-cluster.md);
[Firewalls that rewrite sequence numbers](join/rewritten-sequence-numbers.md);
[Sealing a result as it stands](join/sealing-as-it-stands.md);
[What a provisional join knows of the hosts that it lacks](join/the-album.md);
[2,503 unclaimed events](join/unclaimed-events.md);
[The seam between two releases](join/upgrade-seam.md).

Designs that have been replaced, in whole or in part:
[The driver that links by a deadline](join/the-linking-driver.md);
[The join: match first, pull second](join/join.md);
[One join in steady state](join/one-join.md);
[Late hosts without a second join](join/late-hosts.md);
[How many partitions](join/partitions-by-load.md).

## The cluster

| Key question | Entry |
|---|---|
| How does an acknowledged batch survive, and count once? | [Two copies without consensus](cluster/replication.md) |
| What gives way when memory or disk runs short? | [Memory, disk and the late host](cluster/flow-control.md) |
| Who decides that a stitcher is down? | [Who is marked down, and who surveys](cluster/who-is-down.md) |
| How is a starved stitcher recognised? | [A stitcher that is short of CPU](cluster/stragglers.md) |
| How do answers stay fresh through faults on a busy cluster? | [Fresh answers at 70% busy](cluster/fresh-at-70.md) |
| How much margin does a busy cluster have, and what do real processes show? | [Margin at 70% busy](cluster/margin-at-70.md) |
| What survives the loss of a zone? | [Zones](cluster/zones.md) |
| How does an etcd member with an old disk come back? | [An etcd member that comes back](cluster/etcd-members.md) |
| How long does a window wait for a new collector? | [One deadline for collectors that are not on the roster](cluster/one-deadline.md) |
| What does a silent host hold up? | [Stored is not final](cluster/stored-is-not-final.md) |
| How does a host that returns make its time whole? | [What is final is whole](join/what-is-final-is-whole.md) |
| Where do events go that come after their windows are stored? | [What arrives late goes to a supplement](cluster/supplements.md) |
| What keeps a final answer from changing? | [What a final answer shows is sealed with it](cluster/sealed-absences.md) |
| What keeps one bad input from stopping every stitcher? | [Containing the next crash](cluster/containment.md) |
| What is kept of last month? | [History costs by its incidents](cluster/thin-history.md) |
| What does a nearly idle host cost? | [What a light host costs](cluster/light-hosts.md) |
| Does the linking join hold on separate machines? | [The linking join on separate machines](cluster/linking-on-separate-machines.md) |
| Where does an answer's time go on busy stitchers? | [Answers' age on busy stitchers](cluster/age-under-quotas.md) |

Also:
[One rule for the wait](cluster/one-rule-for-the-wait.md);
[One rule for "the same host"](cluster/the-same-host.md);
[What a rebuild keeps](cluster/what-a-rebuild-keeps.md);
[Who may go on from what etcd has](cluster/who-may-go-on.md);
[One account of the disk, and the order in which things give way](cluster/one-disk-account.md);
[Agreed time](cluster/agreed-time.md);
[The baseline, and what limits scale](cluster/baseline-and-scale.md);
[Churn at 600 hosts, on separate machines](cluster/churn-on-separate-machines.md);
[Collectors keep one time, and its steps are numbered](cluster/clock-epochs.md);
[Why these faults of the cluster stay open](cluster/cluster-bugs-left-open.md);
[Control traffic that follows change](cluster/control-traffic.md);
[Counting what never arrives](cluster/counting-what-never-arrives.md);
[Fresh windows, then questions, then repair](cluster/cpu-precedence.md);
[One scheduler, and a simulator that can see load](cluster/one-scheduler.md);
[Room is reserved](cluster/room-is-reserved.md);
[Answers take turns, which is unfinished](unfinished/answers-take-turns.md);
[Hosts that die, are replaced or are traced twice](cluster/dead-hosts.md);
[History outlives etcd](cluster/history-outlives-etcd.md);
[A host is its key](cluster/host-identity.md);
[Naming each event's owner](cluster/deep-audit.md);
[Faults on separate machines, with planned moves](cluster/faults-on-separate-machines.md);
[What the loop, the disk and the kernel cost](cluster/loop-and-disk.md);
[A loss with no number has a host and a time](cluster/missing-intervals.md);
[Naming the cluster in every call](cluster/naming-the-cluster.md);
[Refusing collectors before 0.3.0](cluster/old-collectors.md);
[Hosts that are shut down or scaled away](cluster/ordinary-shutdown.md);
[Moves that make no host late](cluster/planned-moves.md);
[Storing results: eras and surveys](cluster/results-plane.md);
[The shipper and its spool](cluster/shipping.md);
[Memory that no budget counts](cluster/stitcher-memory.md);
[The loop and the transport](cluster/transport.md);
[Every way in which a stitcher deletes, and its evidence](cluster/what-deletes-results.md).

## Answers

| Key question | Entry |
|---|---|
| How are two incidents told apart? | [Incidents are detected culprit by culprit](answers/culprit-by-culprit.md) |
| Why were made-up incidents told wrongly? | [The stories, cause by cause](answers/stories-cause-by-cause.md) |
| What replaced the rules for a rise's ends, and what still breaks stories? | [One rule for a rise's ends](answers/one-rule-for-a-rises-ends.md) |
| Why does an old incident read the same? | [Stored incidents, and the front](answers/stored-incidents-and-the-front.md) |
| What goes wrong on whole applications? | [Whole applications, graded again](answers/whole-applications.md), [what to fix comes first](answers/what-to-fix-first.md), [the front of a queue](answers/the-front-of-a-queue.md), [crowds, steps and names](answers/crowds-steps-and-names.md) |
| When does an incident begin and end? | [Detection as a list of incidents](answers/incidents.md) |
| What is a rise, and what is chance? | [One test for noise](answers/one-test-for-noise.md) |
| Whose fault is a queue? | [Shares move along edges](answers/edges-not-neighbours.md) |
| How is a dead dependency named? | [One table of all calls](answers/calls-and-failures.md) |
| Where does a failure begin? | [Failures are attributed request by request](answers/failures-request-by-request.md) |
| Who turned a connection away? | [Connections that are turned away, and waits that time out](answers/turned-away.md) |
| How exact is a figure? | [Figures say what they are](answers/figures-say-what-they-are.md) |
| How do searches stay out of the join's way? | [Search where the requests are stored](answers/searching-where-it-is-stored.md) |
| What is answered between incidents? | [Services, profiles, canaries and objectives](answers/everyday-questions.md) |
| Why has the page no framework? | [The web page: no framework, and one screen](answers/page.md) |
| What must a verdict name, so that someone can act? | [Who occupies a wait](answers/who-occupies-a-wait.md) |

Also:
[One record for each incident](answers/one-record-for-each-incident.md);
[A page that holds still, and admits when it is old](answers/a-page-that-holds-still.md);
[Rounds, not bytes](answers/answer-speed.md);
[Bursts, pauses and starts](answers/bursts-and-starts.md);
[Crowds and counts](answers/crowds-and-counts.md);
[Spans that join the application's trace, and do not wait for a dead host](answers/exported-spans.md); [spans for other tools](answers/spans-for-other-tools.md);
[Incidents that follow each other closely](answers/incidents-in-a-row.md);
[Like with like](answers/like-with-like.md);
[A busy machine stretches new code, and is not its cause](answers/neighbours-and-new-code.md);
[Listing a week's incidents, and saving one](answers/past-incidents.md);
[The size and speed of detection](answers/size-and-speed-of-detection.md);
[Waits that passed for sleeps](answers/waits-that-passed-for-sleeps.md).

Designs that have been replaced, in whole or in part:
[Naming the culprit](answers/why.md);
[Short rises](answers/short-rises.md).

## Queues

| Question | Entry |
|---|---|
| How is a job linked through a backlog of hours? | [Where a job meets its producer](queues/where-the-link-is-made.md) |
| Where does a job begin and end? | [Which thread runs a message](queues/whose-job-it-is.md), and [a job that is passed on twice](queues/go-betweens.md) |
| Why do jobs wait? | [What changed in a backlog](queues/what-changed-in-a-backlog.md) |
| How good are first answers about queues? | [Six new incidents](queues/six-new-incidents.md) |
| What caused their wrong answers? | [Mending the six](queues/mending-the-six.md) |

## The product as a whole

| Key question | Entry |
|---|---|
| What is the least that an event could cost? | [What an event could cost a stitcher](product/roofline.md) |
| Where does the time go with 5,000 hosts on 48 machines? | [Where the time goes at full size](product/where-the-time-goes.md) |
| Does the new join carry them? | [5,000 hosts and the new join](product/5000-hosts-and-the-new-join.md) |
| What does a compiler's profile gain? | [Link-time and profile-guided optimisation](product/compiler-options.md) |
| How does each host get a certificate of its own? | [A certificate for each host, and named users](product/host-certificates.md) |
| Which wrong answers are limits, and which are bugs? | [A limit, or a bug](product/limits-or-bugs.md) |
| Where does a request's CPU go, and why was it not halved? | [Where whole stitchers spend a request](product/whole-stitchers.md) |

Also:
[The state of every reported bug](product/state-of-bugs.md);
[the last outside check](product/last-check.md);
[A shorter manual](product/a-shorter-manual.md);
[What 0.6.0 costs, against 0.5.0](product/cost-against-0.5.0.md);
[What 0.3.0 costs in CPU, against 0.2.0](product/cost-against-0.2.0.md);
[What the fixes to requests and verdicts cost in CPU](product/cost-of-the-fixes-to-requests.md);
[The first release's performance, as its manual gave it](product/first-release-performance.md);
[From nothing to a secured cluster, by the manual alone](product/newcomer.md);
[The image, the chart and older C libraries](product/packaging-for-containers.md);
[The chart under a kubelet](product/under-a-kubelet.md);
[The watcher](product/the-watcher.md);
[Who may change a cluster, and replacing its keys](product/rights-and-certificates.md);
[Default tiers are workloads](product/tiers-by-workload.md).

## The lab

| Key question | Entry |
|---|---|
| How do we know that an answer is right? | [Truth, and how it is graded](lab/truth-and-grading.md) |
| How often is it right on what it has never met? | [First tries on an independent estate](lab/first-tries.md) |
| Is a calm application told as calm? | [Ten calm minutes, on a machine that is never calm](lab/calm-on-a-shared-machine.md) |
| How can the rules be changed safely? | [A corpus of recordings](lab/corpus.md) |
| How are whole stitchers run under seeded faults? | [Simulating whole stitchers](lab/simulation.md) |
| What does a checker find that knows only the manual? | [A checker that knows only the manual](lab/independent-check.md) |
| Why did tests fail by chance? | [Tests that fail by chance](lab/tests-that-fail-by-chance.md) |

Also:
[Tests that changed for 0.7.0](lab/changed-tests-of-0.7.0.md);
[The simulation asserts progress](lab/the-simulation-asserts-progress.md);
[Checking 0.4.0 from outside](lab/checking-0.4.0.md);
[Checking the new join from outside](lab/checking-the-new-join.md);
[A lab that does not flatter](lab/fair-lab.md);
[The fleet simulator](lab/fleet-simulator.md);
[Tests of bugs that are still open](lab/known-issues.md);
[One rig, and a shorter gate](lab/one-rig.md);
[First tries on another 20 incidents](lab/outside-round-four.md);
[First tries on WordPress, Redmine and MLflow](lab/outside-round-five.md);
[An outside round: does the answer name what to change?](lab/outside-round-names.md);
[A third outside round, on the release](lab/outside-round-three.md);
[A second outside round: 20 more incidents](lab/outside-round-two.md);
[What faults on real processes found](lab/real-faults.md);
[A second estate for first tries](lab/ticket-seller-estate.md);
[Servers that stitch had not seen](lab/unseen-servers.md);
[Checking an upgrade whose rules have changed](lab/upgrade-check.md).

## Bug notes

A short note on each bug gives its symptom, its cause, and the fix or why there is none. They are sorted by part:
[collector](bugs/collector), [shipping](bugs/shipping), [slicer](bugs/slicer), [join](bugs/join), [cluster](bugs/cluster), [answers](bugs/answers), [page](bugs/page), [product](bugs/product), [lab](bugs/lab).

Also: [a gate with no luck](lab/a-gate-with-no-luck.md); [tests that changed for 0.6.0](lab/changed-tests-of-0.6.0.md); [the page keeps its verdict](answers/the-page-keeps-its-verdict.md).
