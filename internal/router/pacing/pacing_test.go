package pacing

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/gulmora/gulmora/internal/net/openaiwire"
)

var startTime = time.Unix(1e9, 0)

func newToken(text string) openaiwire.Output {
	return openaiwire.Output{Kind: openaiwire.OutputText, TokenCount: 1, Data: openaiwire.AppendRecord(nil, []byte(text), []byte("1,"))}
}

type migrationResult struct {
	isOverrun                bool
	longestGap, fillDuration time.Duration
}

// simulateMigration runs a source that numbers its tokens, and checks that the client gets each once, in order.
func simulateMigration(t *testing.T, tokenInterval, coverage, prefillDuration time.Duration) (result migrationResult) {
	buffer := NewBuffer(tokenInterval, startTime, startTime)
	buffer.SetCoverage(coverage)
	var sealedAt, lastTokenAt time.Duration
	sourceCount, clientCount, checkpointCount := 0, 0, -1
	receive := func(elapsed time.Duration, outputs []openaiwire.Output) {
		for _, output := range outputs {
			clientCount++
			require.Equal(t, newToken(fmt.Sprint(clientCount)), output)
			result.longestGap, lastTokenAt = max(result.longestGap, elapsed-lastTokenAt), elapsed
		}
	}
	for elapsed := time.Duration(0); ; elapsed += time.Millisecond {
		if elapsed > 0 && elapsed%tokenInterval == 0 {
			sourceCount++
			buffer.Append(newToken(fmt.Sprint(sourceCount)))
		}
		receive(elapsed, buffer.TakeDue(startTime.Add(elapsed)))
		if checkpointCount < 0 && buffer.GetCoveredDuration(startTime.Add(elapsed)) >= coverage {
			sealedAt, checkpointCount = elapsed, clientCount+len(buffer.Seal())
		}
		if checkpointCount >= 0 && elapsed == sealedAt+prefillDuration {
			result.isOverrun, result.fillDuration = buffer.IsOverrun(), sealedAt
			receive(elapsed, buffer.TakeSealed())
			require.Equal(t, result.isOverrun, clientCount != checkpointCount)
			return result
		}
	}
}

func TestReserveHidesAnyPrefillWithinItsCoverage(t *testing.T) {
	for _, tokenInterval := range []time.Duration{10 * time.Millisecond, 50 * time.Millisecond, 140 * time.Millisecond, 400 * time.Millisecond} {
		for coverage := 100 * time.Millisecond; coverage < time.Minute; coverage *= 2 {
			result := simulateMigration(t, tokenInterval, coverage, coverage-time.Millisecond)
			require.False(t, result.isOverrun, "interval %v, coverage %v", tokenInterval, coverage)
			require.LessOrEqual(t, result.longestGap, max(MaxGap, 2*tokenInterval))
		}
	}
}

func TestReserveFillsInAFractionOfItsCoverage(t *testing.T) {
	require.Zero(t, simulateMigration(t, 50*time.Millisecond, MaxGap, 0).fillDuration)
	require.Equal(t, 250*time.Millisecond, simulateMigration(t, 50*time.Millisecond, 1500*time.Millisecond, 0).fillDuration)
}

func TestLateTargetCausesAnOverrunAndNoLongerGap(t *testing.T) {
	result := simulateMigration(t, 50*time.Millisecond, time.Second, time.Minute)
	require.True(t, result.isOverrun)
	require.Equal(t, MaxGap, result.longestGap)
}

func TestFullReservePassesTokensAtTheSourcesRate(t *testing.T) {
	buffer := NewBuffer(time.Millisecond, startTime, startTime)
	buffer.SetCoverage(2 * MaxGap)
	for index := range 10 {
		buffer.Append(newToken("a"))
		require.Len(t, buffer.TakeDue(startTime), min(index/2, 1))
	}
}

func TestEventsThatTravelAsTemplatesArePacedLikeText(t *testing.T) {
	buffer := NewBuffer(0, startTime, startTime)
	appendStep := func() {
		buffer.Append(openaiwire.NewTemplate([]byte("data: {}\n\n"), nil))
		buffer.Append(newToken(""))
	}
	appendStep()
	buffer.Seal()
	appendStep()
	require.Len(t, buffer.TakeDue(startTime.Add(MaxGap)), 2)
	require.False(t, buffer.IsOverrun())
	require.Len(t, buffer.TakeDue(startTime.Add(2*MaxGap)), 2)
	require.True(t, buffer.IsOverrun())
}

func TestOutputWithoutTextLeavesOnlyWithTheTextThatFollowsIt(t *testing.T) {
	buffer := NewBuffer(0, startTime, startTime)
	buffer.Seal()
	buffer.Append(openaiwire.NewTemplate(nil, nil))
	buffer.Append(newToken(""))
	require.Empty(t, buffer.TakeDue(startTime.Add(time.Minute)))
	require.False(t, buffer.IsOverrun())
	buffer.Append(newToken("a"))
	require.Len(t, buffer.TakeDue(startTime.Add(time.Minute)), 3)
	require.True(t, buffer.IsOverrun())
}
