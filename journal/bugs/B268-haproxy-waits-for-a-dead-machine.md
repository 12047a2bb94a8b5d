# B268: Behind HAProxy, the requests of a router that loses power wait for 61 minutes

- **Status:** fixed
- **Found by:** a review of ecccb42
- **Tests:** `TestHAProxyProbesSilentConnectionsToRouters` in `test/loadbalancer`
- **Changelog:** The example HAProxy configuration ends its connections to a router's machine that has been silent for 30 s.
- **Upgrade step:** Add the `srvtcpka` and `tcp-ut` lines of `deploy/haproxy.cfg` to the backend of your copy.
- **Cost:** A network outage of 30 s between the load balancer and a router ends that router's open requests.

## Symptom

HAProxy sent no probe on a connection that waited for a router. Only `timeout server` would have ended it, and clients' own probes get HAProxy's answers.

## Cause

A failed health check withdraws a router, but leaves its connections open, as a drain requires. A machine without power resets none.

## Fix

TCP keep-alive covers a connection that waits, and `tcp-ut` one with unacknowledged bytes. The kernel of a router that is only slow or paused still answers the probes.

## Verification

The test reads the keep-alive timer of a real HAProxy's connection, and fails without the fix. No run has dropped a router's packets, so the 30 s follow from the settings, and were not measured.
