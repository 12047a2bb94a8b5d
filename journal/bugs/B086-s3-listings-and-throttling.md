# B86: An S3 push fails on an empty page, on throttling and on a directory marker

- **Status:** fixed
- **Found by:** independent testing of 141606f
- **Tests:** `TestEmptyFirstPageIsNotTheEndOfAListing`, `TestThrottledReadIsRetried` and `TestEmptyObjectWithTheNameOfADirectoryIsAMarker` in `internal/model/objectstore`
- **Changelog:** An `s3://` push accepts empty pages of a listing and empty objects with a directory's name, and outlasts about 30 s of throttling.
- **Upgrade step:** none
- **Cost:** A push from an unreachable store fails after about 30 s, not 3 s (by design).

## Symptom

Each of the three failed the push.

## Cause

The first key was read from one page. The SDK makes three attempts by default. Only a key that ends with a slash counted as a marker.

## Fix

Both listings use one pager. The SDK's retryer makes 12 attempts, with no shared quota. An empty object is dropped if a later key is inside it.

## Verification

The tests failed without the fix. `dependencies/s3_empty_first_page` and its control pass.
