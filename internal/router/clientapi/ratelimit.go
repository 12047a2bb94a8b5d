package clientapi

import (
	"cmp"
	"math"
	"net/http"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"github.com/gulmora/gulmora/internal/core/apikey"
)

// rateLimits holds a token bucket for each limited key.
type rateLimits struct {
	mutex    sync.Mutex
	limiters map[string]*rate.Limiter // By key name.
}

// takeToken counts one request of key, or returns the refusal.
func (r *rateLimits) takeToken(key apikey.Key) *apiError {
	if key.RequestsPerSecond == 0 {
		return nil
	}
	limit := rate.Limit(key.RequestsPerSecond)
	burst := cmp.Or(key.Burst, int(min(math.Ceil(key.RequestsPerSecond), math.MaxInt32)))
	r.mutex.Lock()
	defer r.mutex.Unlock()
	limiter := r.limiters[key.Name]
	if limiter == nil || limiter.Limit() != limit || limiter.Burst() != burst {
		limiter = rate.NewLimiter(limit, burst)
		r.limiters[key.Name] = limiter
	}
	now := time.Now()
	if limiter.AllowN(now, 1) {
		return nil
	}
	refusal := newAPIError(http.StatusTooManyRequests, "rate_limit_exceeded", "the API key is limited to %v requests a second", key.RequestsPerSecond)
	refusal.retryDelay = max(time.Duration((1-limiter.TokensAt(now))/key.RequestsPerSecond*float64(time.Second)), time.Millisecond)
	return refusal
}
