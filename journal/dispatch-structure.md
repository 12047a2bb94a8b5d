# The structure of dispatch

## Problem

`Stream` had 66 methods and `Dispatcher` 64, and a third of the dependencies among the package's files pointed back up. The spill
path was five predicates, and a waiting request had three deadlines: the queue's, the spill's and the suspect's.

## Result

| Job | Type | I/O |
| --- | --- | --- |
| Paths to other sites | `spill.Path` and `spill.Link`, with named states | None. They return the probes to send. |
| Waiting | `waitqueue.Queue` | None |
| Limits on waiting and failing | `retry.Budget` | None |
| Suspects | `suspect.Trial` | None. A callback publishes updates. |
| Slots | `scheduler`, with `workerPool` and `peerPool` | Probes and desired state |
| The client's side of a stream | `response` | The sink |
| Events from a link | `receiver` | |

`Stream` keeps 34 methods, and the next largest type has 22. The routing source grew from 3,971 to 4,749 lines, mostly
package boundaries, imports and doc comments of exported names.

## One budget

The budget counts only the time in which no engine has the request. Its timeout depends on the request's situation, and can only
rise: 750 ms when new, 5 s after a failure, 20 s in a cutover or after a link has delayed it, 30 s for a suspect. A failed attempt that
had reached its worker or peer renews it. Four failures end the request, so renewals are bounded.

| Option | Why not |
| --- | --- |
| One deadline that every cause extends | A request that a peer refused would keep the 20 s of its transit, and overload would queue for 20 s. |
| Only the first failure renews | A second failure after a long prefill would find no time left. |
| A refund of the attempt's time, without a renewal | A stream that waited 4.9 s, and then got a worker of the same failing rack, would have 0.1 s. |

## What stayed concrete

An upstream's table holds `*Stream`, not an interface. The receiver reads each stream's first cache line in a batch before it locks any
(stream-writing.md), which needs the concrete type.

## Released nodes require has_pass_through

Deleting the flag would have made every released router strip `response_id` from its requests to upgraded nodes. The field
keeps its number and now carries the sender's cluster version, which a `bool` field decodes as true.

## CPU

The host was too busy to resolve 2% in the router benchmark: two alternate runs gave 17.1 and 18.8 µs a token. The package was therefore timed without sockets, with 1,000 streams
of 211 tokens on 20 workers, as the best of 60 rounds in three alternate runs.

| | Token | Request |
| --- | --- | --- |
| Before | 113-122 ns | 3.0-3.5 µs |
| After the split | 125-127 ns | 3.9 µs |
| With the prefill estimate, the pools and priorities | 124-128 ns | 4.6-5.0 µs |

A stream of 211 tokens costs the router about 3,600 µs, so both steps together add about 0.1%. That conclusion was wrong: with sockets the caches are cold,
and the router had become [5% slower](router-cpu.md#comparing-two-routers-within-2).
