# Readiness behind a load balancer

`/readyz` failed exactly while the router refused requests. That was wrong in both directions.

| Case | Effect | Rule now |
| --- | --- | --- |
| 115 clients on 96 slots | Every router failed `/readyz` together, so a load balancer would withdraw a fleet that served 83% of its load. | No kind of overload fails it, including the connection limit. |
| SIGTERM or `node drain` behind a 2 s check | 43 of 788 requests failed before the next check. | It fails first, and service continues: for `withdrawal_delay`, or for the rest of the lease. |

The delay is 8 s, which exceeds HAProxy's default of three checks 2 s apart. Ending it once health checks stop arriving was rejected,
because the router cannot see every kind of check. A drained router needs no new state in the control group, because its last
lease already lasts about 9 s.

A withdrawn router sends GOAWAY with the highest stream ID, not its last accepted one. The latter would refuse the streams
that a proxy has in flight.

## Shared connections

A proxy puts many clients on one HTTP/2 connection, so no single request may end it. The framer ended it for any one field
over its header limit. It now decodes up to 128 KiB, and the 16 KiB limit is applied afterward, to the stream alone.

HAProxy 2.6 stops reading a whole HTTP/2 connection when one stream's client stops reading: 6 of 24 other streams froze. Its
configuration now uses HTTP/1.1 to the routers. The test needs `nbthread 1`, because HAProxy shares connections only within a thread.
