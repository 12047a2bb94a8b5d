# Judging a new version

## Problem

A version that rejected every production request was committed everywhere, with `status` at 100%. A bake must remove
such a version within 30 s, from a 1% canary that gets about 3 requests/s. It must also pass a good version while one client
sends invalid requests, traffic triples or a site is lost, and it must survive a change of leader.

## Options

The first four were rejected by calculation, and not built.

| Option | Result |
| --- | --- |
| Compare error counts of requests | One client at 50 invalid requests/s makes 94% of such a canary's requests fail. Requests are not independent. |
| Test over cohorts, the unit that a wave draws | A 1% canary has 2 of the 256. The lowest possible p is 1 / 32,640, and one busy client decides half of it. |
| Send a failed request to the old version too | It separates bad requests exactly, but the old version may be loaded nowhere, and a request that crashes engines gets more of them. |
| Accumulate on the leader, or in the log | A new leader starts from nothing, or every sample costs a Raft write. |
| One vote for each bucket of clients, held by the routers | Chosen. 4 kB in each renewal during a bake, and 5.5 ms for a comparison of 60 routers (`BenchmarkCompare`). |

The test is Hoeffding's bound on the mean of the votes. It assumes only independent values between 0 and 1, so a canary's
buckets of one client can be compared with the baseline's of hundreds. The leader repeats it twice a second, which is why
the level is 0.00001 and the null hypothesis tolerates twice the odds. A bucket follows one attempt at a time. That bounds
the work, makes the window short at a high rate and long at a low one, and freezes the baseline when its traffic stops.

## What failed

`go test ./internal/bake -seeds 100` runs the real recorder and judge on virtual time, at 200 requests/s.

| Fault of an earlier design | Before | Change | After |
| --- | --- | --- | --- |
| A 3 s warm-up failed good versions. I expected the 10 s confirmation to cover it, but slow votes stay in idle buckets: 22-29% of them. | 20 of 30 bakes rolled back | A latency regression needs a majority. | 0 of 300 |
| When an epoch's traffic stops, a bucket is more likely following a long answer than a quick error. A true 10% of errors froze as 2.2%, and at a high rate 20% froze as 0. Ten seeds had not shown it. | 1 of 40 rolled back | A superseded epoch reports each bucket's prior outcome. | 0 of 300 |

With both changes, none of 1,500 simulated good bakes fails. The price is power in a thin canary. With 1-2 requests/s in it, 25 s
were too short for 1 of 100 hangs, and for 18 of 100 versions that fail half of the requests. Every other defect was found in
all 100. A version that hangs before the first token for a minority of requests is found only once those requests time out.

The first run of `scenarios/releases/good.yaml` gave the one-resident cases 40 slots a worker. Their bursts reached 145% of the
fleet, so all five stalled before any bake, as they should. They now have 100 slots under the same traffic and faults.

## Checking waves

The checker keeps two times for each client, epoch and history, and visits the epochs in descending order. A random test
compares that with all pairs of responses. I first took each wave's live sites from the rollout, which records only the first
wave's, and so reported 17 broken gates after a site was lost. Later waves now use the sites that clients saw serving.

The first wave cases of the fault suite ran on a host with a load average of 500, where generators were 2 s late and availability
limits were missed. They now have tokens four times as slow and a quarter as many, which keeps each stream's duration and
the utilization, and they ran on idle machines.

## Absence of evidence

Two bad versions passed. One failed every request and had no traffic during its bake, which passed on time alone. The other
never answered: its waits counted as first-token latency, and a fifth of the baseline was slow unstreamed responses, which raised the
tolerated share to 35%. Eight clients cannot be significant against that.

| Change | What it fixes alone |
| --- | --- |
| Unstreamed responses have their own latency signal | The reported case. It does not help if the slow fifth is streamed, or if clients time out below the limit. |
| A request without output is an outcome: canceled after 1 s, or open for 2.5 times the baseline's 99th percentile | Those two, and a version that hangs for 30% of the requests, which the majority rule for latencies had let pass |
| A pass needs completed answers for 5 clients and for half of those without a failure | No traffic, routers without samples, and a bake shorter than every limit |
| p < 0.01 holds the bake | 4 failing clients of 9, at p = 0.00008, had passed. |

A first token is not an answer, because a version can hang after it. Rejected: counting a lost connection as a request without
output, because a worker's crash would then fail a bake of unstreamed traffic; and repeating a canary's bake after the last wave,
the earlier design, which gives the version to everyone first.

The cost is time in a thin canary. With 8-16 s responses at 1-2 requests/s, 4 of 10 simulated good bakes of 25 s lacked answers
at their end; at 45 s none did.

Of the 10 cases of `TestAVersionThatDoesNotAnswerIsRolledBack`, 9 miss the defect with neither of the first two changes, and 5 with only the first.
A version that fails half of the requests of a thin canary is still not always found in 25 s: of 30 seeds, 22 roll back, 7 now hold and 1 passes,
where 8 had no regression before. In 120 s all 30 roll back.

## Streams that their clients abandon

A cancellation after more than 8 tokens counted as a complete answer, because clients stop long streams on purpose. A version that hung after 20
tokens therefore passed whenever its clients' read timeout was below the 5 s of a hang: 4 of 4 model bakes, at 2 s and 4 s. A cancellation
after a sweep without output now counts as "no output". It is not a hang, whose confirmation time of 2 s is shorter than the prefills that follow a cutover.
