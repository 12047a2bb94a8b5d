package clientapi

import (
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/core/bubble"
	"github.com/gulmora/gulmora/internal/core/memorybudget"
	"github.com/gulmora/gulmora/internal/router/admission"
)

func TestBodiesOfAnAdmittedFloodAreRefusedBeyondABurst(t *testing.T) {
	bubble.Run(t, func(t *testing.T) {
		// No turn starts until stallEnd, so every request stays queued.
		stallEnd, limits := time.Now().Add(3*time.Second), DefaultLimits()
		gate := admission.NewGate(func() time.Duration { return time.Until(stallEnd) })
		server := &Server{gate: gate, options: Options{Limits: limits}, parser: newRequestParser(limits.MaxTokens)}
		go func() { _ = server.RunGate(t.Context()) }()
		budget := memorybudget.New(limits.RequestMemory)
		var refusedCount atomic.Int64
		var requests sync.WaitGroup
		for range 2000 {
			requests.Go(func() {
				request := httptest.NewRequestWithContext(t.Context(), http.MethodPost, "/", strings.NewReader("{}"))
				_, _, refusal := server.readBody(request, admission.RankLargeBody, &response{memory: budget.NewReservation(0, core.PriorityNormal)})
				if refusal.Code == codeOverloaded {
					refusedCount.Add(1)
				}
			})
			time.Sleep(time.Millisecond)
		}
		requests.Wait()
		require.InDelta(t, 1000, refusedCount.Load(), 1)
	})
}
