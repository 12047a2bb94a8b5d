package rans

import "golang.org/x/sys/cpu"

// zeroByte is the VPSHUFB index that selects 0.
const zeroByte = 0x80

var hasVectorKernels = cpu.X86.HasAVX2 && cpu.X86.HasPOPCNT

// These are VPSHUFB indexes for each set of lanes.
var (
	// flushShuffles moves the words of the lanes outside the set to the end of a vector.
	flushShuffles [1 << vectorLaneCount][vectorLaneCount][WordSize]byte
	// refillShuffles moves consecutive words into the lanes of the set, and zeroes the rest.
	refillShuffles [1 << vectorLaneCount][vectorLaneCount][stateSize]byte
)

func init() {
	for laneSet := range refillShuffles {
		var flushed [][WordSize]byte
		var inputOffset byte
		for lane := range byte(vectorLaneCount) {
			refillShuffles[laneSet][lane] = [stateSize]byte{zeroByte, zeroByte, zeroByte, zeroByte}
			if laneSet>>lane&1 == 0 {
				flushed = append(flushed, [WordSize]byte{WordSize * lane, WordSize*lane + 1})
				continue
			}
			refillShuffles[laneSet][lane][0], refillShuffles[laneSet][lane][1] = inputOffset, inputOffset+1
			inputOffset += WordSize
		}
		copy(flushShuffles[laneSet][vectorLaneCount-len(flushed):], flushed)
	}
}

// Each kernel does the work of its portable counterpart for the first wordCount
// words. wordCount is a multiple of the lane count. If it is 0, no vector instruction runs.

// classifyVectors needs a multiple of vectorWordCount instead.
//
//go:noescape
func classifyVectors(e *Encoder, plane *Plane, alphabet *alphabet, wordCount int)

//go:noescape
func encodeVectors(e *Encoder, plane *Plane, wordCount int)

// decodeVectors reads d.input from its start, and stops early if it passes the end.
//
//go:noescape
func decodeVectors(d *Decoder, plane *Plane, start, wordCount int) (end int)
