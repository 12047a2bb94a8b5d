# B402: Usage records give 0 for unknown cache hits

- **Status:** fixed
- **Found by:** a review of 4536d6f7
- **Tests:** `TestCacheHitsAreUnknownUnlessTheEngineReportsThem` in `internal/worker/engine`; `TestEachAuthenticatedRequestHasOneUsageRecordWithoutContent` in `internal/router`
- **Upgrade step:** Accept `null` in `cached_tokens` of successful requests too.
- **Cost:** none

The worker's count had no value for "not reported". It is now optional from the engine's response to the record. A worker of 4536d6f7 cannot send a known 0, so that becomes `null`.
