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

// keyLimits enforces each key's rate and stream limit. Its maps are by key name.
type keyLimits struct {
	mutex    sync.Mutex
	limiters map[string]*rate.Limiter
	// streamCounts has only keys with a limit, and no zero value.
	streamCounts map[string]int
	// deliveries has no empty set.
	deliveries map[string]map[*response]struct{}
}

// openStream counts one request of key until closeStream, or returns the refusal.
func (l *keyLimits) openStream(key apikey.Key) *apiError {
	if key.RequestsPerSecond == 0 && key.MaxStreamCount == 0 {
		return nil
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if key.MaxStreamCount > 0 && l.streamCounts[key.Name]+l.countUnreadLocked(key) >= key.MaxStreamCount {
		return newAPIError(http.StatusTooManyRequests, codeTooManyStreams, "the API key is limited to %d open requests at each router", key.MaxStreamCount)
	}
	refusal := l.takeTokenLocked(key)
	if refusal == nil && key.MaxStreamCount > 0 {
		l.streamCounts[key.Name]++
	}
	return refusal
}

// closeStream takes the key that openStream accepted.
func (l *keyLimits) closeStream(key apikey.Key) {
	if key.MaxStreamCount == 0 {
		return
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.streamCounts[key.Name]--
	if l.streamCounts[key.Name] == 0 {
		delete(l.streamCounts, key.Name)
	}
}

func (l *keyLimits) addDelivery(added *response) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	name := added.call.key.Name
	if l.deliveries[name] == nil {
		l.deliveries[name] = map[*response]struct{}{}
	}
	l.deliveries[name][added] = struct{}{}
}

func (l *keyLimits) removeDelivery(removed *response) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	name := removed.call.key.Name
	delete(l.deliveries[name], removed)
	if len(l.deliveries[name]) == 0 {
		delete(l.deliveries, name)
	}
}

func (l *keyLimits) hasDelivery(key apikey.Key) bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return len(l.deliveries[key.Name]) > 0
}

// countUnreadLocked omits a delivery that is in its last write, whose client may have read it already.
func (l *keyLimits) countUnreadLocked(key apikey.Key) (responseCount int) {
	for delivery := range l.deliveries[key.Name] {
		if delivery.getBacklogSize() > maxUnsentSize {
			responseCount++
		}
	}
	return responseCount
}

func (l *keyLimits) takeTokenLocked(key apikey.Key) *apiError {
	if key.RequestsPerSecond == 0 {
		return nil
	}
	limit := rate.Limit(key.RequestsPerSecond)
	burst := cmp.Or(key.Burst, int(min(math.Ceil(key.RequestsPerSecond), math.MaxInt32)))
	limiter := l.limiters[key.Name]
	if limiter == nil || limiter.Limit() != limit || limiter.Burst() != burst {
		limiter = rate.NewLimiter(limit, burst)
		l.limiters[key.Name] = limiter
	}
	now := time.Now()
	isAllowed := limiter.AllowN(now, 1)
	if isAllowed {
		return nil
	}
	refusal := newAPIError(http.StatusTooManyRequests, codeRateLimit, "the API key is limited to %v requests a second", key.RequestsPerSecond)
	refusal.retryDelay = max(time.Duration((1-limiter.TokensAt(now))/key.RequestsPerSecond*float64(time.Second)), time.Millisecond)
	return refusal
}
