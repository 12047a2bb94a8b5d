// Package keeper renews a router's lease, and publishes it for admission.
package keeper

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"google.golang.org/protobuf/types/known/durationpb"

	"github.com/gulmora/gulmora/internal/controlapi"
	"github.com/gulmora/gulmora/internal/controlapi/client"
	"github.com/gulmora/gulmora/internal/controlapi/registrydelta"
	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/core/wakeup"
	"github.com/gulmora/gulmora/internal/gen/controlv1"
	"github.com/gulmora/gulmora/internal/lease"
	"github.com/gulmora/gulmora/internal/lease/epochfile"
	"github.com/gulmora/gulmora/internal/net/pki"
	"github.com/gulmora/gulmora/internal/node"
)

const (
	// clockPollInterval bounds the delay of a renewal after a suspend or a clock step.
	clockPollInterval = 50 * time.Millisecond
	relinquishTimeout = 2 * time.Second
)

// Callbacks connect a Keeper to its router. Run calls them, one at a
// time. They must not block.
type Callbacks struct {
	// SampleReport returns a new report of the workers that sent a message within 2 s.
	SampleReport func() *controlv1.SiteReport
	// OnDesiredState receives each result of lease.Holder.GetSiteState, registry included, before any
	// admission at its epoch. It must not modify the state.
	OnDesiredState func(*controlv1.DesiredState)
	// GetAccess, if set, returns RenewRequest.Access.
	GetAccess func(isRecovering bool) *controlv1.Access
}

// Keeper does the I/O for a router's lease.Holder.
type Keeper struct {
	node             *node.Node
	client           *client.Client
	callbacks        Callbacks
	published        atomic.Pointer[publishedLease]
	hasHeldLease     atomic.Bool
	reportChanged    wakeup.Signal
	lapseCount       prometheus.Counter
	witnessCallCount prometheus.Counter
	// tasks runs the handlers of other nodes' calls, and of their responses, on Run's goroutine.
	tasks chan func()
	// status is at most clockPollInterval old.
	status atomic.Pointer[controlv1.LeaseStatus]

	// Run's goroutine owns the remaining fields.
	holder               *lease.Holder
	records              *recordWriter
	release              releaseScheduler
	peerAddresses        peerAddresses
	desired              *controlv1.DesiredState // The last argument of OnDesiredState.
	leaderTerm           uint64
	hasLease, isExtended bool
	renewalError         string // Why the last renewal failed, or empty.
}

type renewalResult struct {
	response *controlv1.RenewResponse
	err      error
	elapsed  time.Duration
}

// New returns a keeper that has no lease until Run obtains one.
func New(router *node.Node, callbacks Callbacks) (*Keeper, error) {
	file, err := epochfile.Open(router.Config.DataDir, router.Logger)
	if err != nil {
		return nil, err
	}
	metrics := promauto.With(router.Metrics)
	keeper := &Keeper{
		node:          router,
		client:        router.NewControlClient(),
		callbacks:     callbacks,
		reportChanged: wakeup.NewSignal(),
		tasks:         make(chan func()),
		peerAddresses: peerAddresses{},
		holder:        lease.NewHolder(router.Identity.Name, router.Identity.Site, router.Incarnation, file.GetRecord()),
		records:       newRecordWriter(file, router.Logger),
		lapseCount: metrics.NewCounter(prometheus.CounterOpts{
			Name: "gulmora_router_lease_lapses_total",
			Help: "Times that the router's lease expired.",
		}),
	}
	keeper.holder.StartWitness(router.Clock.Now())
	keeper.status.Store(keeper.holder.GetStatus(router.Clock.Now()))
	keeper.registerWitnessMetrics(metrics)
	keeper.published.Store(newPublishedLease(keeper.holder.GetLease()))
	metrics.NewGaugeFunc(prometheus.GaugeOpts{
		Name: "gulmora_router_lease_remaining_seconds",
		Help: "Time until the router's lease expires.",
	}, func() float64 { return keeper.published.Load().GetRemaining(router.Clock.Now()).Seconds() })
	return keeper, nil
}

// HasHeldLease reports whether this process has had a grant or an extension. Any goroutine may call it.
func (k *Keeper) HasHeldLease() bool { return k.hasHeldLease.Load() }

// NotifyReportChanged makes the keeper sample a report, and send it at once if
// it could change the gate's decision. It does not block.
func (k *Keeper) NotifyReportChanged() {
	k.reportChanged.Notify()
}

// Run renews the lease until ctx ends. It then stops admission, relinquishes the lease and returns nil.
func (k *Keeper) Run(ctx context.Context) error {
	writerContext, stopWriter := context.WithCancel(context.WithoutCancel(ctx))
	defer stopWriter()
	go k.records.run(writerContext)
	defer k.records.waitForFlush(maxWriteWait)
	var calls sync.WaitGroup
	defer calls.Wait()
	updates := make(chan *controlv1.WatchResponse)
	results := make(chan renewalResult)
	calls.Go(func() {
		k.client.WatchControls(ctx, func(update *controlv1.WatchResponse) { wakeup.SendUnlessDone(ctx, updates, update) })
	})
	var witnessCalls openCalls
	ticks := time.Tick(clockPollInterval)
	for {
		if k.holder.IsRenewalDue(k.node.Clock.Now()) {
			request, registry := k.newRequest(), k.holder.GetDesiredState().GetRegistry()
			calls.Go(func() { wakeup.SendUnlessDone(ctx, results, k.sendRenewal(ctx, request, registry)) })
		}
		for _, call := range k.listWitnessCalls() {
			if end, shouldSend := witnessCalls.beginCall(call); shouldSend {
				calls.Go(func() { defer end(); k.sendWitnessCall(ctx, call) })
			}
		}
		for _, call := range k.holder.ListVoterCalls(k.node.Clock.Now()) {
			calls.Go(func() { k.sendVoterCall(ctx, call) })
		}
		select {
		case <-ctx.Done():
			k.relinquishLease(context.WithoutCancel(ctx))
			return nil
		case <-ticks:
			k.status.Store(k.holder.GetStatus(k.node.Clock.Now()))
			if k.published.Load().IsPauseTimed() || k.holder.GetSiteState(k.node.Clock.Now()) != k.desired {
				k.publishLease()
			}
		case task := <-k.tasks:
			task()
		case <-k.reportChanged:
			k.holder.ObserveReport(k.callbacks.SampleReport())
		case update := <-updates:
			k.handleUpdate(update)
		case <-k.release.due:
			k.holder.HandleDesiredState(k.release.state)
			k.publishLease()
		case result := <-results:
			k.handleResult(result)
		}
		k.logLeaseChange()
	}
}

func (k *Keeper) newRequest() *controlv1.RenewRequest {
	request := k.holder.NewRequest(k.node.Clock.Now(), k.callbacks.SampleReport())
	k.publishLease() // An acknowledgement starts the timeout of the pause.
	request.RoundTrip = durationpb.New(k.release.getRoundTrip())
	request.PersistedTtlLimitIndex = k.records.file.GetRecord().GetTtlLimit().GetLogIndex()
	request.DiskError = k.records.describeFault()
	if k.callbacks.GetAccess != nil {
		request.Access = k.callbacks.GetAccess(request.GetRenewal().GetEpochRecord() != nil)
	}
	k.holder.CompressReport(k.node.Clock.Now(), request)
	return request
}

// sendRenewal takes the registry that request names.
func (k *Keeper) sendRenewal(ctx context.Context, request *controlv1.RenewRequest, registry *controlv1.Registry) renewalResult {
	start := time.Now()
	response, err := k.client.Renew(ctx, request)
	if desired := response.GetDesiredState(); desired.GetRegistryDelta() != nil {
		err = registrydelta.Expand(desired, registry)
	}
	if requester := response.GetRecoveryRequester(); requester != nil {
		admin := pki.Identity{Name: core.NodeName(requester.GetName()), Role: core.RoleOperator, Generation: requester.GetGeneration()}
		if revocation := k.node.Credentials.CheckRevocation(admin); revocation != nil {
			// The lease from the other control nodes stays valid. The sender learns of the revocation when it collects this node's.
			response, err = nil, fmt.Errorf("recovery ignored: %w", revocation)
		}
	}
	return renewalResult{response, err, time.Since(start)}
}

func (k *Keeper) handleUpdate(update *controlv1.WatchResponse) {
	if update.GetIsReleaseDelayed() {
		k.holder.RestartPause(k.node.Clock.Now())
	}
	if update.GetLeader() != "" && update.GetTerm() > k.leaderTerm {
		k.leaderTerm = update.GetTerm()
		k.client.SetPreferred(core.NodeName(update.GetLeader()))
		k.holder.HandleNewLeader()
	}
	desired := update.GetDesiredState()
	if isDeferred := k.release.deferState(desired); !isDeferred {
		k.holder.HandleDesiredState(desired)
		k.publishLease()
	}
}

func (k *Keeper) handleResult(result renewalResult) {
	renewalError := result.response.GetRefusal()
	if result.err != nil {
		renewalError = result.err.Error()
	} else {
		k.release.recordRenewal(result.elapsed, result.response)
		k.holder.HandleResponse(k.node.Clock.Now(), result.response)
		k.publishLease()
		if result.response.GetGrant() != nil && k.holder.GetDivergence() == nil {
			k.node.RecordGrant()
		}
	}
	if err := k.holder.GetDivergence(); err != nil && renewalError == "" {
		renewalError = fmt.Sprintf("router %s %v", k.node.Identity.Name, err)
	}
	// The errors of an unavailable group differ each time, and are logged once.
	if renewalError != "" && (k.renewalError == "" || !errors.Is(result.err, client.ErrUnavailable) && renewalError != k.renewalError) {
		k.node.Logger.Warn("lease renewal failed", "error", renewalError)
	}
	k.renewalError = renewalError
}

// publishLease makes the holder's state visible to the router.
func (k *Keeper) publishLease() {
	if desired := k.holder.GetSiteState(k.node.Clock.Now()); desired != k.desired {
		k.desired = desired
		k.callbacks.OnDesiredState(desired)
		k.records.saveRecord(k.holder.GetEpochRecord(), k.getWriteTimeout())
		k.node.Logger.Info("desired state received", "log_index", desired.GetLogIndex(), "epoch", desired.GetEpoch(),
			"phase", controlapi.FormatEnum(desired.GetPhase()), "target", desired.GetTarget().GetName())
	}
	if k.holder.HasHeldLease() || k.holder.GetLease().IsExtended(k.node.Clock.Now()) {
		k.hasHeldLease.Store(true)
	}
	k.holder.ExtendPause(k.published.Load().getStarvation())
	close(k.published.Swap(newPublishedLease(k.holder.GetLease())).replaced)
}

// getWriteTimeout leaves time to renew a lease that is about to expire.
func (k *Keeper) getWriteTimeout() time.Duration {
	if remaining := k.published.Load().GetRemaining(k.node.Clock.Now()); remaining > 0 {
		return min(maxWriteWait, remaining/2)
	}
	return maxWriteWait
}

func (k *Keeper) logLeaseChange() {
	hasLease := k.published.Load().GetRemaining(k.node.Clock.Now()) > 0
	switch {
	case hasLease && !k.hasLease:
		k.node.Logger.Info("lease acquired", "epoch", k.desired.GetEpoch())
	case !hasLease && k.hasLease:
		k.lapseCount.Inc()
		k.node.Logger.Warn("lease lapsed", "epoch", k.desired.GetEpoch(), "error", k.renewalError)
	}
	isExtended := k.published.Load().IsExtended(k.node.Clock.Now())
	if isExtended && !k.isExtended {
		k.node.Logger.Warn("lease extended by witnesses", "epoch", k.desired.GetEpoch(), "error", k.renewalError)
	}
	k.hasLease, k.isExtended = hasLease, isExtended
}

func (k *Keeper) relinquishLease(ctx context.Context) {
	k.holder.Relinquish()
	k.publishLease()
	ctx, cancel := context.WithTimeout(ctx, relinquishTimeout)
	defer cancel()
	if result := k.sendRenewal(ctx, k.newRequest(), k.holder.GetDesiredState().GetRegistry()); result.err != nil {
		k.node.Logger.Warn("lease not relinquished; it will expire", "error", result.err)
	}
}
