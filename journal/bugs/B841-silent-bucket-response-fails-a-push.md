# B841: One silent response of a bucket fails a push

- **Status:** fixed
- **Found by:** independent testing of 07141334, with a mock of S3
- **Tests:** `TestSilentResponseIsRepeatedBeforeAPushStalls` in `internal/model/objectstore`
- **Changelog:** none
- **Upgrade step:** none
- **Cost:** A store that sends nothing for 20 s gets the request again.

## Symptom

One response of 73 stopped halfway. The push failed after 63 s with `no progress for 30s: the origin accepts no blocks`, although both origins were healthy.
A push of 140 GB makes about 100,000 requests.

## Cause

A read was repeated only after the request's timeout of 60 s, and the push's stall timeout is 30 s.

## Fix

The SDK's read timeout ends a connection that is silent for 20 s.
