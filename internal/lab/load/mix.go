package load

import (
	"cmp"
	"math/rand/v2"
)

// requestMix is request classes with their weights.
type requestMix struct {
	classes []mixClass
	weights cumulativeWeights
}

// mixClass is a RequestClass with what its Session or its Trace needs.
type mixClass struct {
	*RequestClass
	applicationWeights cumulativeWeights
	replay             *traceReplay
}

func newRequestMix(classes []RequestClass) (mix requestMix, err error) {
	mix.weights = newCumulativeWeights(len(classes), func(index int) float64 { return cmp.Or(classes[index].Weight, 1) })
	for index := range classes {
		added := mixClass{RequestClass: &classes[index]}
		if added.Session != nil {
			added.applicationWeights = newZipfWeights(added.Session.Applications)
		}
		if added.Trace != nil {
			if added.replay, err = loadTrace(*added.Trace); err != nil {
				return mix, err
			}
		}
		mix.classes = append(mix.classes, added)
	}
	return mix, nil
}

func (m requestMix) sampleClass(random *rand.Rand) mixClass {
	return m.classes[m.weights.sampleIndex(random)]
}
