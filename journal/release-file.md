# Release settings, checks and preview

## Problem

Engine flags lived in the workers' configuration, so a model that needed a new flag or engine could not roll out
or back as one unit. A version without its chat template committed, and then failed every chat. Nobody could
query a version before clients did. Nothing here was timed.

## Settings

| Option | Verdict |
| --- | --- |
| A command in the release | Whoever may push may run any program. |
| A list of forbidden flags | Engines add flags that load code, and Python's parsers accept abbreviations. |
| Allowed flags with any value | A value can be another flag, or a path to a pushed file. |
| Named commands, and allowed flags with a pattern for their values | Chosen. |

## Checks

Checks run on the worker, as part of the load. The commit already needs workers that have the version ready, so
the control group needed no new state, and one resident version needed no special case.

They run only for a rollout's target. Batching makes answers vary even at temperature 0, and a check that ran at
every load could keep a serving version, or a rollback, from loading. For the same reason a wrong answer is not
retried: it would pass by chance. The chat probe cannot apply to every load either, because a fleet that already
serves a base model would lose each worker at its upgrade.

## Preview

Through the routers, a preview needs a second kind of admission, and one mistake there gives a client an
uncommitted version. The command therefore connects to workers directly, with the operator's certificate.
Previews take no slot, so that one never delays a drain or changes the load that waves are planned from.
