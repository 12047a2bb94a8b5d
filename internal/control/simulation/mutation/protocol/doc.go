// Package protocol has only the mutation tests of consensus, leases, routers and workers.
package protocol
