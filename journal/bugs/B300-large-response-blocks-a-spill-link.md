# B300: One large response blocks a spill link, and other requests get 503

- **Status:** fixed
- **Found by:** a review of fcc7758
- **Tests:** `TestShortRequestsPassALargeResponseOnASpillLink` in `internal/router`; `TestSmallResponseOvertakesLargeOnesOnlyIfTheClientAcceptsParts` and `TestInconsistentEndPartIsMalformed` in `internal/net/streamlink`
- **Changelog:** A large unstreamed response from another site no longer stops that link's streams, or gets its other requests refused.
- **Upgrade step:** none
- **Cost:** The spill protocol has a new event, which only two routers of cluster version 5 use. The serving router copies such a response once more.

## Symptom

A response of 50 MB took 27 s on a link of 16 Mbit/s to the only site with a worker. Meanwhile 12 of 12 short requests got `no_capacity`, and a stream of 5 s took 27 s.

## Cause

The response was one frame. Tokens and the answers to probes waited behind it, so the link counted as congested.

## Fix

A body above 256 KiB travels in parts of 32 KiB, one in each frame. Large bodies keep their order, and the events of other streams overtake them. [B307](B307-split-responses-hide-congestion.md) restored the measure of their backlog.

Parts alone still had 11 of 12 requests refused, because the kernel's send buffer held 2 s of them. The serving router now limits its unsent bytes, as the sending router already did.
A path whose own queue exceeds 300 ms still counts as congested.

## Verification

The first test fails without the parts. On real processes, all 12 requests were then served within 0.3 s, the stream took 6 s, and the large response still 27 s. Only that run covers the limit on unsent bytes.
