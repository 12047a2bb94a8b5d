package synthetic

import (
	"cmp"
	"encoding/binary"
	"math"
	"math/rand/v2"
)

// DefaultScale is the typical magnitude of a large model's weights.
const DefaultScale = 0.02

const (
	weightSize = 2
	// tailFactor gives the weights the heavy tails of a trained model.
	tailFactor = 0.35
)

// Recipe describes BF16 weights. Below, each N is an independent standard normal value.
type Recipe struct {
	// Scale is s in a new weight, bf16(s·N·exp(0.35·N)). 0 is DefaultScale.
	Scale float64
	// Drift is d in a derived weight, bf16(base + d·N), which models a fine-tune.
	Drift float64
	// IsCheckpoint adds the drift to a random value that rounds to base. That
	// models continued training, which keeps its weights in full precision.
	IsCheckpoint bool
	// IsResharded shuffles the base model's tensors, and uses one more file.
	IsResharded bool
	// IsOneFile puts a new model's tensors into a single file.
	IsOneFile bool
}

func (r Recipe) generateWeights(data []byte, random *rand.Rand) {
	scale := cmp.Or(r.Scale, DefaultScale)
	for ; len(data) >= weightSize; data = data[weightSize:] {
		putBF16(data, scale*random.NormFloat64()*math.Exp(tailFactor*random.NormFloat64()))
	}
}

func (r Recipe) addDrift(data []byte, random *rand.Rand) {
	for ; len(data) >= weightSize; data = data[weightSize:] {
		bits := uint32(binary.LittleEndian.Uint16(data)) << 16
		if r.IsCheckpoint && bits<<1 != 0 {
			bits += uint32(int16(random.Uint32()))
		}
		putBF16(data, float64(math.Float32frombits(bits))+r.Drift*random.NormFloat64())
	}
}

// putBF16 rounds to the nearest value, and ties to even.
func putBF16(data []byte, value float64) {
	bits := math.Float32bits(float32(value))
	binary.LittleEndian.PutUint16(data, uint16((bits+0x7fff+bits>>16&1)>>16))
}
