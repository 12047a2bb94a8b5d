# B34: Harmless requests are quarantined

- **Status:** fixed
- **Found by:** independent testing of 141606f
- **Tests:** `TestCrashHasOneCauseOnlyIfNoOtherBodyIsAsLikely`, `TestIsolationLastsBeyondTheAgeOfTheEarlierCrash`, `TestStoppingWorkerSuspectsNoRequest` and `TestStallOfFullEngineHasNoSuspectUntilASlotIsFreeAndIsAHangOnceNoRequestExplainsIt` in `internal/worker`; `TestStallsHoldCopiesAndQuarantineOnlyAsHangsUntilAnEngineRecovers`, `TestStallsOfLostWorkersExpire` and `TestAmbiguousCrashesQuarantineNothingAndTheCauseClearsTheOtherSuspects` in `internal/router/suspect`; `TestSuspectOfAmbiguousCrashesIsServedAndStopsWaitingForIsolation` in `internal/router/dispatch`
- **Changelog:** Load, a worker's loss or shutdown, and another request's crash no longer get a harmless body 400 `request_quarantined`.
- **Upgrade step:** none
- **Cost:** by design: after a crash, a request without tokens that was under 10 s old can wait up to 20 s for isolation, and is retried 100-300 ms later. A body that crashes engines late or at varying times can cost a busy fleet three or four engines, where it cost two and had harmless bodies quarantined. A body that hangs engines still costs two, but is refused at least 20 s later, and its copies wait meanwhile. The stream protocol has new optional fields and one new kind of update; until a worker of 141606f is upgraded, its stalls count for only 10 s, and until a router is, it keeps its own rules.

## Symptom
Bodies got 400 `request_quarantined` for up to 24 h although they harmed no engine: identical unstreamed requests that filled two engines, a long
prefill whose workers were killed, requests on workers that shut down, and requests beside a body that crashed its engine after 2 s.

## Cause
Routers counted any two signals against a body. A stall counted as a crash, and only its worker could retract it. A worker that stopped its own
engine reported a crash. Isolation covered only the first second of an attempt, so suspects were retried beside the cause and shared its second crash.

## Fix
- A stall only delays copies. Its worker renews it every 2 s, so that of a lost worker expires. It becomes a hang when the engine is restarted, or stays
  silent for 20 s after its requests were canceled. A stall of an engine whose slots all hold unstreamed requests has no suspects until a slot is free.
- A worker that shuts down, or stops an engine after a swap mismatch, suspects nothing.
- The worker reports the age of each request at a crash, and isolates its retry from a quarter of that age to twice that age. It marks a crash as ambiguous unless
  one body is the likeliest cause, and an ambiguous crash quarantines nothing. The youngest suspects are retried first, and a quarantine clears the others.

Isolating every suspect for its whole duration was rejected: 26 suspects of 10 s on three engines would wait for 87 s, also after a hardware fault.
Choosing the cause by the closest age alone was rejected, because a body that crashes at varying times would then have a harmless one quarantined.
A harmless suspect whose isolated retry meets a second, unrelated death of an engine still cannot be told from a harmful one.

## Verification
`TestRequestThatCrashesEnginesCostsTheFleetTwo` again requires that every router has the quarantine when the client gets its refusal, over links of 120 ms.
The tests use the new fields, so they do not compile without the fix; the replaced `TestStallsQuarantineOnlyUntilAnEngineRecovers` asserted the old behaviour.
These scripts and their controls exit 0: `api/long_answers_quarantine_their_body`, `engines/healthy_unstreamed_request_is_quarantined`,
`requests/load_alone_quarantines_identical_requests`, `engines/worker_loss_quarantines_long_prefill`, `requests/worker_shutdown_quarantines_harmless_requests`,
`api/innocent_requests_quarantined` and `requests/harmless_requests_quarantined_with_crashing_one`, in which the crashing body still cost two engines.
