# Requests that hang

## A request that hangs engines

Suspicion began when a hung engine was killed, after 90 s. By then the guilty client had timed out and hung every other engine with
its retries, and the requests that were open at two kills were innocent ones.

| Option | Result |
| --- | --- |
| Kill at the stall | A long prefill looks the same for its first seconds, and a restart takes minutes. |
| Routers suspect requests on a stalled worker | They cannot tell which arrived before the hang, and have forgotten the canceled ones. |
| The worker names the requests that preceded its unanswered probe, canceled ones included | Built. The stall counts as a crash, and is retracted if the engine recovers. |

Three details were needed for "two engines at most" with a client timeout below the 5 s of detection. No copy starts for 10 s after the
first stall, because a second may be running already. A trial whose client leaves before a token keeps its 10 s. Isolation lasts until the
engine has had output, since otherwise an innocent suspect takes the guilty one's position a second later.

`gulmora quarantine` calls the routers, not the control group. The records are soft state, and a log command would have needed a
report of them in every renewal.

## A release that hangs

With one resident version and no client IDs, the rollback's commit needed a loaded worker, the load needed a drain, and the drain waited for
requests that only a commit restarted. A draining worker now loses every request without progress, into the queue if no slot is free.

Cutting every stream at a fixed drain timeout was rejected: a reasoning response that cannot resume may run for ten minutes, and waiting for it
costs only rollout time.

A rollout *forward* from such a release is slower to recover. With 2 workers in a site, one resident version and 6 hung streams, the new version
was active in 2 s, but one worker kept the old version ready for those streams. It was not draining, so they waited until their clients left after
200 s; the bound is `first_token_timeout`. Unstreamed requests on the draining worker restarted after 63 s. This is not fixed.
