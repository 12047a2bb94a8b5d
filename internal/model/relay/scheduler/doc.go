// Package scheduler decides which node fetches which block from which peer. It
// performs no I/O and reads no clock: events go in and effects come out, so the
// service and the simulation run the same code.
//
// # Algorithm
//
// Block i belongs to stripe i mod StripeCount. In each site one worker owns each
// stripe, and only the owner fetches that stripe from other sites, so a site
// takes in one copy. The owner is the healthiest worker that comes first in the
// stripe's preference list, which every node derives from the membership.
//
// An owner subscribes to the local origins and to one contact in each other site.
// From an origin it takes the blocks that no site has, its own site's share first.
// A contact in a site with an origin tracks the blocks that have not left that
// site, and assigns each of them to the first site that asks, so each block leaves
// once and faster links take more. Every other request names a block: the rarest
// of a sample of those that the source has announced.
//
// Inside a site, a worker subscribes to a logarithmic number of neighbors.
//
// # Parts
//
// A Scheduler has one peerSet (connections and failure detection), one announcer
// and one rateLimiter. Each version has a replica (the local copy), a healthMonitor
// and an exporter. While it is incomplete it also has a download, in which the
// planner chooses the sources, the picker the blocks, and the requester the time.
//
// # Duties of the caller
//
//  1. Serialize all calls, and pass a time that never decreases.
//  2. Call SetDesiredState whenever the membership or the digests change.
//  3. Call Tick every TickInterval while IsActive, and about once a second otherwise.
//  4. After each call, carry out the result of TakeEffects in order.
//  5. Report each change of a connection with HandleSourceConnected,
//     HandleSourceDisconnected and HandleSubscriberDisconnected.
//  6. Verify and store the payload of each BlockData, then call HandleBlock.
//     Verify each ManifestData, then call SetManifestAvailable. Pass every other
//     message to HandleSourceMessage or HandleSubscriberMessage.
//  7. Call SetInventory once a version is staged, and whenever its blocks change
//     by a path other than HandleBlock.
package scheduler
