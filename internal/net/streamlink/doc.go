// Package streamlink multiplexes responses over one connection. A router
// holds the Client end, and a worker, or a router that serves spilled requests,
// holds the Session end.
//
// The duties of either end's caller, in order:
//
//  1. Wrap an authenticated connection with NewClient or NewSession.
//  2. Call Run. It invokes the callbacks on its own goroutine, one at a time.
//     They must not block, and must copy any []byte argument that they keep.
//  3. Send from any goroutine. Sends are queued and never block. A link whose
//     queue overflows closes, and sends on a closed link are dropped.
//  4. When Run returns, the connection is closed: treat every open stream as
//     failed.
//
// A Session can limit a Client's requests with a Credit, and a Client can limit a stream's output with a window.
//
// Both ends send heartbeats, so Run also returns when the peer is frozen or
// silently partitioned. Sending and receiving a token allocates nothing.
// On a wide-area link, Client.EnableCompression about halves the bytes of a prompt.
package streamlink
