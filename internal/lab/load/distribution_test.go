package load

import (
	"math"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/core/slowtest"
	"github.com/gulmora/gulmora/internal/file/yamlfile"
)

func newRandom() *rand.Rand { return rand.New(rand.NewPCG(1, 2)) }

func measureMeanAndCV(sample func() float64) (mean, cv float64) {
	const sampleCount = 1_000_000
	var sum, squareSum float64
	for range sampleCount {
		value := sample()
		sum, squareSum = sum+value, squareSum+value*value
	}
	mean = sum / sampleCount
	return mean, math.Sqrt(squareSum/sampleCount-mean*mean) / mean
}

func TestDistributionsHaveTheConfiguredMoments(t *testing.T) {
	slowtest.SkipIfShort(t)
	random := newRandom()
	for _, expectedCV := range []float64{0, 0.5, 1.1, 13} {
		mean, cv := measureMeanAndCV(func() float64 { return sampleUnitGamma(random, expectedCV) })
		require.InDelta(t, 1, mean, 0.04)
		require.InDelta(t, expectedCV, cv, 0.04*expectedCV)
	}
	mean, cv := measureMeanAndCV(func() float64 { return float64(Length{Mean: 1155, CV: 1}.sampleTokenCount(random)) })
	require.InEpsilon(t, 1155, mean, 0.01)
	require.InEpsilon(t, 1, cv, 0.02)
	require.Equal(t, 10, Length{Mean: 500, Max: 10}.sampleTokenCount(random))
}

func TestZipfFrequenciesFollowRank(t *testing.T) {
	random, weights := newRandom(), newZipfWeights(Population{Count: 100, ZipfExponent: 0.5})
	counts := make([]float64, 100)
	for range 1_000_000 {
		counts[weights.sampleIndex(random)]++
	}
	require.InEpsilon(t, 2, counts[0]/counts[3], 0.05)
	require.InEpsilon(t, 10, counts[0]/counts[99], 0.05)
}

// offlineTarget is for tests that send nothing.
var offlineTarget = Target{Routers: []Router{{Site: "east", URL: "http://east.invalid"}, {Site: "west", URL: "http://west.invalid"}, {Site: "north", URL: "http://north.invalid"}}}

func TestArrivalsFollowRatesModulationAndSurges(t *testing.T) {
	config := DefaultConfig()
	config.Rate, config.SiteRates = 4000, map[core.SiteName]float64{"east": 1000}
	config.Surges = []Surge{{Site: "east", Start: 10 * time.Second, Duration: 10 * time.Second, Factor: 3}}
	generator, err := New(config, offlineTarget)
	require.NoError(t, err)
	// measureRates returns the mean rate in each of three intervals of 10 s.
	measureRates := func(home *site) []float64 {
		process := arrivalProcess{random: newRandom(), cv: 1.1, getRate: func(elapsed time.Duration) float64 { return generator.computeRate(home, elapsed) }}
		rates := make([]float64, 4)
		for process.elapsed < 30*time.Second {
			if process.advance() {
				rates[process.elapsed/(10*time.Second)] += 0.1
			}
		}
		return rates[:3]
	}
	east, west := generator.sites[0], generator.sites[1]
	require.InEpsilonSlice(t, []float64{1000, 3000, 1000}, measureRates(east), 0.04)
	require.InEpsilonSlice(t, []float64{2000, 2000, 2000}, measureRates(west), 0.04)

	generator.SetRateFactor("west", 0)
	require.Equal(t, []float64{0, 0, 0}, measureRates(west))

	generator.config.Modulation = Modulation{Amplitude: 0.5, Period: 20 * time.Second}
	high, low := 1000*(1+1/math.Pi), 1000*(1-1/math.Pi)
	require.InEpsilonSlice(t, []float64{high, 3 * low, high}, measureRates(east), 0.04)
}

func TestRequestsFollowMixAndClientFractions(t *testing.T) {
	config := DefaultConfig()
	require.NoError(t, yamlfile.Decode([]byte(`
mix:
  - {weight: 3, prompt_tokens: {mean: 10}, output_tokens: {mean: 20}}
  - {prompt_tokens: {mean: 30}, output_tokens: {mean: 40}, completions_api: true}
clients: {hop_fraction: 0.2, cancel_fraction: 0.1}`), &config))
	generator, err := New(config, offlineTarget)
	require.NoError(t, err)
	random, counts := newRandom(), make([]float64, 3)
	for range 100_000 {
		sampled := generator.sampleRequest(random, generator.mix, generator.sites[0], 1)
		for index, isSet := range []bool{sampled.Prompt.IsCompletion && sampled.MaxTokens == 40, sampled.ClientSite != "east", sampled.cancelTokenCount > 0} {
			if isSet {
				counts[index]++
			}
		}
	}
	require.InEpsilonSlice(t, []float64{25_000, 20_000, 10_000}, counts, 0.03)
}

func TestInvalidConfigIsRejected(t *testing.T) {
	for content, expectedError := range map[string]string{
		"rate: -1":                          "rate is -1",
		"rate: .nan":                        "rate is NaN",
		"mix: []":                           "length of mix is 0",
		"mix: [{prompt_tokens: {mean: 5}}]": "mix[0].output_tokens.mean is 0",
		"surges: [{duration: 1s}]":          "surges[0].factor is 0",
		"clients: {hop_fraction: 5}":        "clients.hop_fraction is 5",
		"clients: {failover: {east: wets}}": `no router in site "wets"`,
		"site_rates: {south: 1}":            `no router in site "south"`,
	} {
		config := DefaultConfig()
		err := yamlfile.Decode([]byte(content), &config)
		if err == nil {
			_, err = New(config, offlineTarget)
		}
		require.ErrorContains(t, err, expectedError)
	}
}
