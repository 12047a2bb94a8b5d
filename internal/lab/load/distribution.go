package load

import (
	"cmp"
	"math"
	"math/rand/v2"
	"slices"

	"github.com/gulmora/gulmora/internal/lab/history"
)

// sampleUnitGamma draws from the gamma distribution with mean 1 and the
// coefficient of variation cv.
func sampleUnitGamma(random *rand.Rand, cv float64) float64 {
	if cv == 0 {
		return 1
	}
	shape := 1 / (cv * cv)
	return sampleGamma(random, shape) / shape
}

// sampleGamma draws from Gamma(shape, 1) by the method of Marsaglia and Tsang.
func sampleGamma(random *rand.Rand, shape float64) float64 {
	if shape < 1 {
		return sampleGamma(random, shape+1) * math.Pow(random.Float64(), 1/shape)
	}
	offset := shape - 1.0/3
	for {
		normal := random.NormFloat64()
		root := 1 + normal/math.Sqrt(9*offset)
		cube := root * root * root
		isAccepted := cube > 0 && math.Log(random.Float64()) < normal*normal/2+offset*(1-cube+math.Log(cube))
		if isAccepted {
			return offset * cube
		}
	}
}

func (l Length) sampleTokenCount(random *rand.Rand) int {
	variance := math.Log1p(l.CV * l.CV)
	sample := l.Mean * math.Exp(random.NormFloat64()*math.Sqrt(variance)-variance/2)
	return min(max(int(math.Round(sample)), 1), cmp.Or(l.Max, history.MaxTokenCount))
}

// cumulativeWeights is a discrete distribution over its indexes.
type cumulativeWeights []float64

func newCumulativeWeights(count int, getWeight func(index int) float64) cumulativeWeights {
	weights := make(cumulativeWeights, count)
	total := 0.0
	for index := range weights {
		total += getWeight(index)
		weights[index] = total
	}
	return weights
}

// newZipfWeights accepts exponents up to 1 too, which rand.Zipf does not.
func newZipfWeights(population Population) cumulativeWeights {
	return newCumulativeWeights(population.Count, func(index int) float64 {
		return math.Pow(float64(index+1), -population.ZipfExponent)
	})
}

func (w cumulativeWeights) sampleIndex(random *rand.Rand) int {
	index, _ := slices.BinarySearch(w, random.Float64()*w[len(w)-1])
	return index
}
