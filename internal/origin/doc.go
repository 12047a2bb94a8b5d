// Package origin implements the origin role: it accepts pushes, stores every
// registered version, and seeds them. An origin that lacks a registered version,
// or has a corrupt block of one, fetches it through the relay.
//
// An origin is ready once it has a complete, fsynced copy of every registered version, and of every complete
// unregistered one that another origin has, whose registration the control group may have lost. It needs an answer from
// every other origin unless the leader confirms that its registry is complete. In a fleet that has had a recovery, it
// needs those answers after each start, and also if two others are silent at the recovery. An origin that is not ready
// still accepts pushes and seeds.
//
// It deletes a copy only for a removal that provably follows the copy's last push or registration, which pushes.json
// records. So it keeps the copy if that record is lost, or if the removal is from another fleet or precedes the last
// recovery.
package origin
