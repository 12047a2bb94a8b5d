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
// A site that finishes its share takes over another's from the far end. A site whose
// origins outrun the other sites fetches from those origins alone. It stays about 1.5 s
// ahead, which leaves its CPUs for requests, but keeps at least half of its peak rate.
//
// The bytes requested from a peer are limited to what it delivers in two round trips
// plus the pipeline duration, and less in the last seconds. That keeps TCP busy through
// packet loss, and bounds the queue on any link. A site's first requests cover 1/64 of
// the version, up to 128 MiB. Announcements carry each block's coded size, and very
// small blocks leave an origin's site in batches.
//
// # Inside a site
//
// Workers form a ring, and each subscribes to those 1, 3, 7, 15, ... positions before
// it. It requests rare blocks among those that it needs in the next few seconds, so files
// fill in nearly ascending order, and can be read and flushed during the transfer.
//
// In a large site, of 48 or more workers, those with wide-area traffic leave the local
// uploads to the rest. An owner offers each new block to one neighbor. Owners and contacts
// announce it to their other neighbors a second late, so those ask them only when the
// rest of the site is saturated.
//
// # Roles
//
// A large site has one owner for each stripe, and a smaller site one for two stripes.
// Except in a site with an origin, contacts are not owners, so that an owner's requests
// do not queue behind its own uploads.
//
// Workers are ranked by a hash of their names. The first two are the default owners, the
// next two the default contacts, and the next four their backups. A large site doubles these
// numbers. These workers monitor each other. A role's preference list is its default worker, its
// backup, the other backups, and then the workers with another role. If all are lost, the
// next healthy worker owns all stripes. There is no election, because two workers that
// briefly claim one stripe only fetch some blocks twice.
//
// A worker that is slow, or was restarted, frozen, disconnected or busy with a more urgent
// version, is not healthy until it is within 3 s of its neighbors. Blocks that it is copying
// from another version count as held. In a site of eight or more workers, the backup then
// keeps the role for that version. An owner that is stalled and reaches no site with an origin yields too.
//
// A backup takes over when the connection closes, about 1.3 s after an owner freezes, or 4 to 8 s after a
// contact does. An owner that forwards at a third of the rate at which it fetches yields after about 4 s.
// If all origins are lost, the sites exchange what they have, and then report the missing chunks.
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
//  8. Call HandleFailedUpload after answering a BlockData effect with Unavailable, and
//     in place of HandleSubscriberMessage for a Reject of a block that is corrupt on disk.
package scheduler
