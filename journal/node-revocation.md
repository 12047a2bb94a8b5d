# Revocation of nodes

A removed node kept a valid certificate for up to two years (B390). Only the relay and the registration consulted the registry, and both went by name.

| Option | Result |
| --- | --- |
| Refuse every name that the registry lacks | A node must call before it is registered, a restore loses registrations, and the old machine returns with the name. |
| List the removed keys | The group does not know the keys of provisioned nodes, and each `certificate renew` leaves another valid one. |
| Refuse certificates issued before the removal | It compares the workstation's clock with the leader's, and certificates are backdated by 30 days. |
| **A generation for each name, as operators have** | Chosen. Every node already stores these, and returns them to a group that has lost them. |

The credential is called `node/NAME`, because a node and an operator can share a name. Routers of 4536d6f7 forward and store it unchanged.

## What the first design missed

- **A control node's removal needs its vote.** With two voters, or three of which one is down, an immediate revocation leaves no majority for the
  change of membership. The removal therefore only lists the name, and the leader revokes it once it has no vote.
- **A node of 4536d6f7 does not start with a generation in `serialNumber`.** An autoscaler's old image could not have replaced a worker during an upgrade.
  Nodes carry it in `dnQualifier`, which that release ignores.
- **A certificate is public.** If a join signed a removed worker's key again, the holder of that key could copy the new certificate from a handshake. The join makes a new key.
- **A raise during a recovery must not revoke the backup's removed names.** The lost log may have added them again.
- **A site's only router can hide its own removal.** Workers poll the control group only while no router is connected. Control nodes therefore send a router's revocation to its site's workers.
- **A renewal keeps the caller's generation.** With the group's, a worker would renew into a revoked certificate after a restore.

Connections are tracked by weak pointers. A wrapper with a `Close` hook would have hidden the socket from the code that sets its options.

## Limits

- The entries never expire, because an external authority's certificates have no known lifetime. A departure of an ephemeral worker adds none.
- A control node holds the issuer for workers, so its leak still needs `certificate rotate-ca`.
- Operator commands hold no revocations. They find nodes through the registry, and control nodes through the cluster file.
