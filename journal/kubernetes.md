# Kubernetes without an operator

[docs/kubernetes.md](../docs/kubernetes.md) describes the result.

## Problem

On a real cluster, 4536d6f7 failed in five ways. Two crashed pods stayed registered, and stalled a rollout at 96 of 160 slots although all three pods were healthy.
A changed pod address or an expired token gave a crash loop. Routers could not join. Tokens needed the authority's directory, and held the settings. A new image changed the engine unnoticed.

## Dead workers

| Option | Verdict |
| --- | --- |
| Unregister after 10 s ([B391](bugs/B391-reclaimed-spot-workers-stay-registered.md)) | A site that loses 40 of 60 pods then passes the gate with 14 workers. It remains for workers that are leaving or joining, which the gate ignores, and before the first epoch, when no worker joins the gate later. |
| A StatefulSet, and replacement by name | Kubernetes does not replace the pod of a lost machine until someone forces its deletion. |
| Register the site's intended size | An autoscaler changes it without telling any pod. |
| **A worker that enters the gate replaces a dead one** | Chosen. It needs no timer, and the total does not fall. Its cost is that a worker which dies and is never replaced needs `node remove`. |

The first rule paired a new worker with any dead one, so a rolling update consumed the dead entries ([B651](bugs/B651-restart-takes-a-dead-workers-entry.md)).
A death, a clean stop and a new worker are either an update with one pod pending, or a replacement and a scale-down. No rule can tell them apart from those events.

| Option | Verdict |
| --- | --- |
| A clean stop leaves a vacancy, which is filled first | After a scale-down by 50, the next 50 dead workers would stay registered. |
| Vacancies expire | The timer must outlast an image pull and an engine start, and the same happens within it. |
| Vacancies of at most the dead workers' slots | With one dead worker and six updated at once, the second successor takes the dead entry. |
| Read the Deployment's replicas from the Kubernetes API | Exact, and it would also cover a replacement that is ready before its predecessor dies. But it is a second rule for one orchestrator, and a credential in each pod. |
| **A new worker succeeds the latest loss** | Chosen. A scale-down keeps only the workers that were already dead, which errs toward a visible stall. |

The entry that completes the join only marks the dead worker as `leaving`. Removing it there would need a sure judgement at that instant, but a new pod can be ready before
the 10 s that one takes, and a removal closes the links of a worker that is alive after all. A marked worker that runs clears the mark within 2 s, and one that does not is removed by the existing rule.

A new pod can get a dead pod's address, and must be ready before that entry goes. So a node may share the address of an ephemeral worker that no router reports. Each connection verifies its peer's name.

## Tokens

A projected service account token would avoid a stored secret, but the control group would have to trust twelve clusters' issuers, and reach them. A token that lasts until it is revoked needs neither. Only an
init container mounts it, so engines, which parse files from any releaser, cannot read it.

Control nodes already hold an issuer for workers. It now also signs routers and tokens, and still no control node, origin or operator. That gives a leaked control node nothing new, because it can forward any command.
A token's role is in its certificate. No token replaces a router, because the judgement that a worker is dead may be wrong, and two processes must never vote as one [witness](witness-leases.md).

## The founding state

| Option | Verdict |
| --- | --- |
| An init container copies it to an empty volume | A majority that loses its volumes would found a second group. |
| A `pre-install` hook | The claim must then be a hook too, and Helm deletes an existing hook before it creates one. Argo CD runs such hooks at every sync. |
| **An install that has only the claim and a Job** | Chosen. It needs an explicit value and a Secret that is then deleted, and an upgrade refuses it. |

## Engines in images

A swap scope's platform names an engine's build, but only for vLLM with the plugin. A value of the chart would change with each gulmora upgrade, or not at all. The image recipe therefore stores its base image
in a variable, which the worker registers. Comparing workers with each other would fall silent once an update is complete, so the log keeps the builds with which the epoch began.
Refusing such a worker was rejected: by then Kubernetes has stopped the old pod, and a security update of the base image would need a rollout.

## What the cluster test found

Routers shut down without a failed request behind HAProxy, so they were expected to do so behind a Service. In the first run 2 of 4,041 attempts got 503 ([B570](bugs/B570-idle-connections-to-a-stopping-router.md)).
Closing idle connections left 1 of 4,003: a stream that had begun before SIGTERM ended during the drain, and the client reused its connection 18 ms later, before it had seen the close.
HTTP/1.1 cannot announce a close after the headers. So the chart's `withdrawal_delay` outlasts a stream, and such a request is served, with `Connection: close`. The cost is 100 s for each router's restart.

After that, five runs on four busy cores reached the end, with no failed attempt in 4,729 to 22,332 responses each. The longest had the chart's default delay and 85 s streams. Three other runs stopped at
two faults of the test: it compared names in different orders, and expected a router's new address as soon as its pod was ready. Engine delays were simulated, and the sites had no delay between them.
