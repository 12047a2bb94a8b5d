# Where the time goes: 720 workers with references, witnesses and site leases

## The question

[The first table](time-table-1.md) showed machines that waited: for a fresh start, for the slowest site, and in the routers' queues.
Reference engines, earlier drains, a site's shared queue and witnesses have since been measured on at most 60 workers. On 720 workers and 72 routers at 40,000 requests/s:

1. Do a release, a release with faults, an urgent fix and a late rollback meet 60, 75, 30 and 7 s, and what do clients wait in each cutover?
2. Do rollbacks at 85% and 93% still fail requests or starve routers, when the routers' machines are not saturated?
3. Is no request refused without a control majority, does a lost site return by itself, and does a rollback pass a degraded site in 15 s?

The routers alone need about 200 cores at that rate, so one machine cannot answer these. The scenario is `scenarios/hosts/full-size.yaml`.
