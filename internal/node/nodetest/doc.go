// Package nodetest creates in-process nodes for tests: in memory and in virtual time
// (RunInMemory), or on loopback sockets and in real time (NewFleet).
//
// # Virtual time
//
// In RunInMemory, time advances only when every goroutine waits. Links have no latency until SetLink, and memnet has no
// packet loss or socket options. These symptoms have one usual cause:
//
//   - The test hangs: a goroutine waits for a real socket or process, or for a mutex whose holder sleeps or waits for
//     the network.
//   - The result varies: goroutines that are runnable at the same instant run in any order.
//   - "blocked goroutines remain": one outlived the test's cleanup by 15 s.
//   - "ThreadSanitizer: CHECK failed": the test calls synctest.Test. bubble.Run avoids this fault of Go 1.26.
package nodetest
