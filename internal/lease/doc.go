// Package lease is the router's side of an epoch lease. It has no I/O and reads
// no clock.
//
// The caller of a Holder must:
//
//  1. Call NewRequest whenever IsRenewalDue, with a clock reading from before
//     the request is sent, pass it to CompressReport, and send it to a control node. Requests may
//     overlap, and may be lost, duplicated or reordered.
//  2. Pass each response to HandleResponse, with a reading from after it arrived.
//  3. Pass each state that any control node pushes to HandleDesiredState.
//  4. After steps 2 and 3, persist GetEpochRecord. Before using the next Lease, wait a
//     bounded time for a record whose HighestEpoch covers its epoch. Set each
//     request's PersistedTtlLimitIndex from the record on disk.
//  5. Call Lease.Admit for each client request, with a reading from after the
//     request was read, and send no byte until Lease.GetHoldDuration is 0.
//  6. Stop using an older Lease before sending any later request: a request
//     can acknowledge that the previous epoch is released.
//  7. Call StartWitness first. After every event, and at short intervals, send the result of ListWitnessCalls.
//     Pass other routers' calls to HandleWitnessRequest, and their responses to HandleWitnessResponse, followed by step 4.
//  8. Likewise send the result of ListVoterCalls, and pass each outcome to HandleVoterResponse.
package lease
