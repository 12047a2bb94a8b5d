package dispatch

import (
	"context"
	"log/slog"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/gulmora/gulmora/internal/bake"
	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/core/memorybudget"
	"github.com/gulmora/gulmora/internal/core/starvation"
	"github.com/gulmora/gulmora/internal/gen/workerv1"
	"github.com/gulmora/gulmora/internal/lease"
	"github.com/gulmora/gulmora/internal/router/prefill"
	"github.com/gulmora/gulmora/internal/router/statefeed"
	"github.com/gulmora/gulmora/internal/router/suspect"
)

// Lease is the router's epoch lease. keeper.Keeper documents the methods.
type Lease interface {
	Admit(cohort core.Cohort) (lease.Admission, error)
	ListAdmissions() ([]lease.Admission, error)
	WaitUntilVisible(ctx context.Context, cohort core.Cohort, epoch core.Epoch) error
	NotifyReportChanged()
}

// services is what all streams of a router share. Each field is constant or safe for concurrent use.
type services struct {
	config    Config
	site      core.SiteName
	lease     Lease
	logger    *slog.Logger
	metrics   *metrics
	recorder  *bake.Recorder
	scheduler *scheduler
	states    statefeed.Feed
	prefill   *prefill.Meter
	suspects  *suspect.Table
	// requestMemory bounds the bodies that peers send. It is nil in tests.
	requestMemory *memorybudget.Budget
	// isSaturated reports whether the router's processors are short, so that a latency includes its own delay.
	isSaturated func() bool
	// publishSuspect is scheduler.sendSuspectUpdate. One value saves each request an allocation.
	publishSuspect suspect.Publisher
	// firstTokens has the waits of streams, and responses those of unstreamed requests.
	firstTokens, responses answerHistory
	// streams has each Stream from its start until it is done.
	streams    lockedSet[*Stream]
	isStopping atomic.Bool
	// isAboutToStop precedes isStopping by the withdrawal delay.
	isAboutToStop atomic.Bool
	// The monitor ticks clock, which measures how long an upstream has kept a stream waiting.
	clock starvation.Clock
}

func newServices(config Config, site core.SiteName, lease Lease, logger *slog.Logger, metrics *metrics) *services {
	meter := &prefill.Meter{}
	scheduler := newScheduler(config, metrics, meter)
	return &services{
		config: config, site: site, lease: lease, logger: logger, metrics: metrics, recorder: newRecorder(),
		scheduler: scheduler, prefill: meter, suspects: suspect.NewTable(), publishSuspect: scheduler.sendSuspectUpdate,
		isSaturated: func() bool { return false }, states: statefeed.Feed{Site: site},
	}
}

func (s *services) applySuspects(updates *workerv1.SuspectUpdates) {
	for _, update := range updates.GetUpdates() {
		if retraction := s.suspects.Apply(update, time.Now()); retraction != nil {
			s.publishSuspect(retraction)
		}
	}
}

// lockedSet is safe for concurrent use. The zero value is empty.
type lockedSet[Element comparable] struct {
	mutex    sync.Mutex
	elements map[Element]struct{}
}

func (s *lockedSet[Element]) addElement(element Element) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.elements == nil {
		s.elements = map[Element]struct{}{}
	}
	s.elements[element] = struct{}{}
}

func (s *lockedSet[Element]) removeElement(element Element) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	delete(s.elements, element)
}

func (s *lockedSet[Element]) countElements() int {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return len(s.elements)
}

func (s *lockedSet[Element]) listElements() []Element {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return slices.AppendSeq(make([]Element, 0, len(s.elements)), maps.Keys(s.elements))
}
