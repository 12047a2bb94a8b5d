// Package admission decides which new work a router takes on when its processors are short.
//
// Go's scheduler has no priorities, so whatever becomes runnable delays lease renewals, worker
// links and open streams. New work therefore runs in turns. After each quantum of turns, a Gate
// waits until the network is polled and every other runnable goroutine has run. The excess so
// waits in the Gate, where its delay is measured, and not in the scheduler.
//
// The caller's duties, in order:
//
//  1. Call Admit before it spends anything on a request or a connection.
//  2. Wait for a body between BeginReceive and EndReceive, and then call Readmit.
//  3. Call TakeTurn before computing, and end the turn before waiting for the client.
//  4. Pace each refusal, so that refusing takes only a share of the processors.
//
// # Order and limits
//
// A quantum is 4 ms, and grows to 32 ms as the wait of admitted work rises from 500 ms to 1 s. No turn starts while
// tokens wait over 200 ms to be written, or 25 ms for the last two of these classes:
//
//  1. High priority.
//  2. Normal priority on connections that predate the overload.
//  3. TLS handshakes of their addresses: six for each such connection.
//  4. Normal priority on newer connections.
//  5. Normal priority with a body that is compressed, or has 64 KiB or more.
//  6. Other handshakes, of which 20 a second always pass.
//  7. Low priority.
//
// A burst of 256 always waits. Beyond that, a class is refused once its delay would pass 1 s, and then above 500 ms
// until its refusals end. Refusing gets a tenth of the processors, or 30% without TLS. Beyond that a refusal is delayed
// by up to 500 ms, and then new connections are closed.
package admission
