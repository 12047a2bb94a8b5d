# 6,000 workers and 300 routers

## The question

One machine holds about 1,000 nodes, and only while they starve. On 30 sites of 200 workers and 10 routers, with control nodes on machines of their own:

1. Does a fleet that starts at once serve within one engine start plus 60 s?
2. Does a registry change each second raise the p99 first token by at most 20 ms, in a site at its full 6,700 requests/s?
3. Do a release and a rollback take at most 1.2 times as long as on 12 x 60, while 1% of the workers restart? What do faults add?
4. Do `status`, the dashboard, `rollout timeline`, the witnesses and the prefix index hold, and what breaks first?

The scenario is `scenarios/hosts/thirty-sites.yaml`.
