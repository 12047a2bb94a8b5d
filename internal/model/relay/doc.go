// Package relay transfers model versions between nodes. It connects the
// scheduler, which makes every decision, to sockets, the store and the clock.
//
// # Coded blocks
//
// A receiver names up to 16 versions that it holds, and the origin chooses the base that gives the smallest samples. A
// worker decodes and verifies a block before it forwards the same coded bytes. A block travels uncoded if it does not
// shrink, if a neighbor lacks the base, or if its coded form or the sender's base is corrupt. For a site that lacks the
// base, the sender codes against another. A base above a third of the memory is evicted from the page cache as it is
// read.
//
// # Connections
//
// Nodes connect to their peers in advance, and ping them every 10 s. An owner opens one connection for each 512 KiB
// that is delivered in a round trip, and closes them after 15 s without requests. If the sender cannot use BBR and
// packets are lost without a queue, their number doubles until pings show one. Connections whose peer acknowledges
// nothing for 5 s are replaced, so that TCP's backoff does not outlast a partition.
//
// # Order of versions
//
// A node fetches its most urgent version first, and turns to the next after a stall of 3 s. An origin fetches from its
// site's workers if they have or need the version, and otherwise from the other origins. After 3 s without progress it
// also asks the fleet's workers, 16 every 3 s.
package relay
