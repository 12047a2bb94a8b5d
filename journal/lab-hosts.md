# One scenario on several machines

## The problem

The [first full-size run](time-table-1.md) needed about 1,100 lines of Python, eight manual actions, and a run file assembled from logs. `lab load` could
not change its rate or select one router, and no report showed that the routers of one site diverged. Repeating the run meant repeating that work.

## Decisions

| Question | Chosen | Rejected |
| --- | --- | --- |
| The description | An ordinary scenario, and a list of hosts with sites and roles | A format of its own: rollouts, windows and expectations would exist twice. |
| Coordination | None. Each host derives the same timeline, and gets only its start time. | An agent that takes commands. It is a remote shell, and a partition would stop the faults that it should apply. |
| Nodes | The production commands, in the background, found again by process ID and start time | A supervisor in the foreground. It could not learn the start time, which is known only once the engines have started. |
| The leader's loss at a commit | Each control host follows its own node's log. | A fixed time misses a commit that lasts 0.5 s. |
| Checking | Each router's host recomputes its tokens, and keeps a summary of about 0.6 kB for each second. | Gathering histories: 45 million records are over 20 GB. |
| Caps between sites | One host runs the lab's emulator, for the connections between workers and origins only. | See below. |

The price of a fixed timeline is that no step can wait for a rollout's end, so the steps need slack.

## Caps

Bytes and bandwidth are scaled 1:250, and requests are not. A site's cap of 40 Mbit/s then cannot carry the spill of a cutover, which was about 1,000
attempts a second for each site. The first run lifted the caps during its 185 s confirmation. Now the cutover begins as the transfer ends.

| Option | Why not |
| --- | --- |
| Keep the network's caps during the cutover | Spill would take 250 times its real share of a link. |
| `--stage-only`, lift the caps, promote | It hides the overlap of the transfer, the reference's load and the first swaps. |
| `rollout start --bandwidth` | It is no default, and it leaves the origins' sites without a cap. |
| An emulator in each site | A cap on egress needs a second hop, whose socket buffers hold about a second of the capped rate. |

The emulator identifies a connection's site by its source address, so it needs one port for each node instead of one for each node and site.
It also gives the target's caps on sites, where the machines' network had only caps on pairs, and for any number of sites.
It has no packet loss, and its delay is not TCP's own. The earlier runs measured the transfer over real TCP: 51.0 s against 44.2.

A rehearsal on 8 VMs, with 30 workers, staged 220 MB in 44.9 s against a limit of 44.0.

## What the rehearsal changed

The median of the streams' longest gaps was 0.1 ms, because 15 of 16 streams are read only twice a second. Percentiles now omit those streams.
