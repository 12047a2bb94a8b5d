//go:build !amd64

package rans

// The portable loops process every word on this architecture.
var hasVectorKernels = false

func classifyVectors(*Encoder, *Plane, *alphabet, int) {}
func encodeVectors(*Encoder, *Plane, int)              {}

func decodeVectors(*Decoder, *Plane, int, int) (end int) { return 0 }
