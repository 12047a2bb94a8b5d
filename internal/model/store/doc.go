// Package store keeps model versions on a node's disk:
//
//	DATA_DIR/versions/DIGEST/manifest
//	DATA_DIR/versions/DIGEST/files/...
//	DATA_DIR/versions/DIGEST/coded-BASE_DIGEST/SEGMENT
//	DATA_DIR/versions/DIGEST/memory -> /dev/shm/...
//
// Blocks are verified and then written in place into the files that an engine
// loads. Nothing on disk records which blocks are present: Open rehashes the
// files, so no crash, power loss or restored backup can make the store claim a
// block that it does not have. The manifest's format version also covers this
// layout.
//
// After Store.EnableMemory, a new version's blocks go to a memory copy instead, from
// which a background loop writes them to the disk. If memory runs out or is
// damaged, the version continues on the disk. After Store.EnableCodedLogs, coded
// blocks go to a log, and from there to the files once the version is complete.
//
// A caller stages a version in this order:
//
//  1. Store.RemoveExcept frees the space of versions that are not needed.
//  2. Store.Stage checks the space. It starts to reserve it, and to share or copy
//     the blocks that other local versions have.
//  3. Version.WriteBlock stores each block that is neither verified nor pending.
//     Version.ReadPieces and fsync run concurrently with these writes.
//  4. Version.WaitComplete returns when an engine can load the version, and
//     Version.WaitDurable when it survives a power loss.
//
// A block that is later found corrupt becomes missing, which repeats step 3.
//
// # Memory copies
//
// A memory copy needs Linux 5.14, /bin/sh, and at most 4,096 files. The store leaves free as much as the version's
// size, but between 5% and 25% of the memory, and 5% or 1 GiB of /dev/shm. Each block is hashed again before its
// write-back, and each file after it and after any later change. The copy repairs the files, and stays until all are correct.
// A disk that fails during the transfer delays only the write-back, which also yields to the reads of a base and of a load.
//
// When a copy that an engine loaded is freed, its link leads to the disk. For an engine that has resolved the link, the
// smallest files stay, up to a sixteenth of the version and 128 MiB, and the others become links. If the worker is
// killed, a child process frees the memory, or else the next start does.
//
// # Coded logs
//
// A log holds the blocks that are coded to at most 75% of their size, and with its base it counts as a copy. A failed
// write or fsync discards it. There is no log if the disk lacks room for the version twice, or the base's own files are
// not written yet.
//
// # Sharing and repair
//
// Versions share unchanged blocks on a file system that clones ranges, and otherwise unchanged files of 1 MiB or more,
// as hard links. Damage is noticed at a load, at a decoding against the version, at a peer's rejection and at each
// scrub, and is repaired in every version that has the block. After a failed fsync, the blocks since the previous one
// are written again.
package store
