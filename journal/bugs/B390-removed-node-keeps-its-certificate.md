# B390: A removed node's certificate stays valid

- **Status:** fixed
- **Found by:** a review of 4536d6f7
- **Tests:** `TestRemovedNodeIsRefusedEverywhereAlsoAfterItsNameReturns`, `TestWorkersRefuseTheRemovedOnlyRouterOfTheirSite` and `TestRemovedWorkerJoinsAgainWithANewKeyAndServes` in `test/access`; `TestRevocationOfANodeClosesItsConnectionsAtEitherEnd` in `internal/net/transport`; `TestEachKindOfRemovalRevokesItsNodes` in `internal/control/state`
- **Changelog:** `node remove`, `site remove` and the replacement of a worker revoke the node's certificates on every node, also on open connections and after the name returns.
- **Upgrade step:** After `node add` of a name that was removed, install the node again: its earlier files stay refused. An ephemeral worker that has been stopped since before 4536d6f7 must join again.
- **Cost:** About 50 bytes in the registry for each name that was ever removed. The removal of a running router cuts its streams.

## Symptom

Until the authority was replaced, a removed machine could make every call of its role. A removed router could start streams on workers, and once the name was added again, the old machine could act as the new one.

## Cause

Revocations skipped the node roles, and were checked only when a request or a connection began.

## Fix

See [node-revocation.md](../node-revocation.md).

## Verification

The first test calls every node with a removed control node's files, before and after the name is added again.
