package consensus

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync/atomic"
	"time"

	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/node"
)

// ErrStopped reports that Group.Run has returned.
var ErrStopped = errors.New("the control node is stopping")

// maxBatchInputCount bounds the inputs that share one Flush, and so one fsync.
const maxBatchInputCount = 256

// Group runs a Replica on a node's disk, clock and mutual TLS port.
type Group struct {
	// OnOverride, if set before Run, is called on its goroutine when this member accepts an
	// override or a restore. Application.ApplyRecovery follows, unless the override is abandoned.
	OnOverride func(operator core.NodeName, isRestore bool)
	// CheckOverride and CheckBackup, if set before Run, can refuse an operator's call with a Connect error.
	// They run on that call's goroutine. backup is the content of a backup file, or empty.
	CheckOverride func(ctx context.Context, backup []byte) error
	CheckBackup   func(ctx context.Context) error

	config      Config
	replica     *Replica // Only Run's goroutine uses it.
	storage     *boltStorage
	storagePath string
	markers     markerFile // Has no file if the machine has no tmpfs.
	network     *network
	// closeLinks ends the network's outgoing connections.
	closeLinks    context.CancelFunc
	calls         chan func()
	stopped       chan struct{}
	status        atomic.Pointer[Status]
	saveStartedAt atomic.Pointer[time.Time]
	// activeAt is the end of the latest batch or write.
	activeAt atomic.Pointer[time.Time]
}

// Open loads the node's data directory into application, and registers the Raft
// protocol, the quorum service and the metrics. The caller must then call Run.
// wrapStorage, unless nil, intercepts access to the database.
func Open(host *node.Node, config Config, application Application, wrapStorage func(Storage) Storage) (*Group, error) {
	storage, err := openBoltStorage(host.Config.DataDir)
	if err != nil {
		return nil, addCorruptionAdvice(err)
	}
	linkContext, closeLinks := context.WithCancel(context.Background())
	group := &Group{
		config:      config,
		storage:     storage,
		storagePath: storage.database.Path(),
		closeLinks:  closeLinks,
		calls:       make(chan func()),
		stopped:     make(chan struct{}),
		network: &network{
			config:   config,
			address:  host.Config.Address,
			dialer:   host.Dialer,
			logger:   host.Logger,
			received: make(chan Message, messageQueueLength),
			queues:   map[core.Member]chan Message{},
		},
	}
	timed := timedStorage{Storage: storage, saveStartedAt: &group.saveStartedAt, activeAt: &group.activeAt, saveSeconds: newSaveHistogram()}
	if wrapStorage != nil {
		timed.Storage = wrapStorage(storage)
	}
	var markers MarkerStore = &MemoryMarkerStore{}
	if group.markers, err = openMarkerFile(sharedMemoryDirectory, host.Config.DataDir); err == nil {
		markers = group.markers
	} else {
		host.Logger.Warn("no write marker: after a restart, this node needs a leader or every other control node before it votes", "error", err)
	}
	group.replica, err = NewReplica(ReplicaOptions{
		Name:           host.Config.Name,
		Seeds:          host.Config.Controls,
		Config:         config,
		Application:    application,
		Storage:        timed,
		Markers:        markers,
		Clock:          host.Clock,
		Logger:         host.Logger,
		Send:           func(recipient core.Member, message Message) { group.network.send(linkContext, recipient, message) },
		GenerateRandom: rand.Uint64,

		OnGenerationChange: host.NotifyRecovery,
	})
	if err != nil {
		return nil, errors.Join(addCorruptionAdvice(err), group.close())
	}
	group.publishStatus()
	registerMetrics(host.Metrics, group, timed.saveSeconds)
	host.Server.HandleProtocol(protocolName, []core.Role{core.RoleControl}, group.network.handleConnection)
	registerQuorumService(host.Server, group)
	return group, nil
}

func addCorruptionAdvice(err error) error {
	if errors.Is(err, ErrCorrupt) {
		return fmt.Errorf("%w; move %s away and restart, and this node rejoins from the other control nodes", err, databaseFileName)
	}
	return err
}

// Run drives the member until ctx ends or its disk or application fails. A leader
// transfers leadership before Run returns, so the node's port must stay open
// until then.
func (g *Group) Run(ctx context.Context) error {
	err := g.runUntil(func() bool { return ctx.Err() != nil })
	if err != nil {
		return errors.Join(addCorruptionAdvice(err), g.close())
	}
	if isTransferring := g.replica.TransferLeadership(); isTransferring {
		term, deadline := g.GetStatus().Term, time.Now().Add(g.config.ElectionTimeout)
		err = g.runUntil(func() bool {
			status := g.GetStatus()
			return (status.Term > term && status.Leader != "") || time.Now().After(deadline)
		})
	}
	return errors.Join(err, g.close())
}

func (g *Group) close() error {
	close(g.stopped)
	g.closeLinks()
	g.network.links.Wait()
	_ = g.markers.Close() // It fails only if there is no file.
	return g.storage.Close()
}

func (g *Group) runUntil(isDone func() bool) error {
	ticker := time.NewTicker(TickInterval)
	defer ticker.Stop()
	for !isDone() {
		if err := g.processBatch(ticker.C); err != nil {
			return err
		}
		if err := g.replica.Flush(); err != nil {
			return err
		}
		g.publishStatus()
	}
	return nil
}

// processBatch waits for one input, then takes the others that are waiting.
func (g *Group) processBatch(ticks <-chan time.Time) error {
	var err error
	select {
	case <-ticks:
		err = g.replica.Tick()
	case message := <-g.network.received:
		err = g.replica.Step(message)
	case call := <-g.calls:
		call()
	}
	for inputCount := 1; err == nil && inputCount < maxBatchInputCount; inputCount++ {
		select {
		case message := <-g.network.received:
			err = g.replica.Step(message)
		case call := <-g.calls:
			call()
		default:
			return nil
		}
	}
	return err
}

func (g *Group) publishStatus() {
	g.status.Store(new(g.replica.GetStatus()))
	g.network.loggedControls.Store(g.replica.loggedControls)
	g.activeAt.Store(new(time.Now()))
}

// Do runs call on the goroutine that calls the Application; Advance follows. It
// returns nil after call has returned, and an error only if call never runs.
func (g *Group) Do(ctx context.Context, call func()) error {
	done := make(chan struct{})
	select {
	case g.calls <- func() { call(); close(done) }:
		<-done
		return nil
	case <-g.stopped:
		return ErrStopped
	case <-ctx.Done():
		return ctx.Err()
	}
}

// GetStatus returns the status after the latest batch. While Run's goroutine is blocked, normally
// by a hung disk, the member neither votes nor knows a leader. Any goroutine may call it.
func (g *Group) GetStatus() Status {
	status := *g.status.Load()
	if blocked := time.Since(*g.activeAt.Load()); blocked >= g.config.getBlockedDuration() {
		status.Leadership, status.Phase = Leadership{Term: status.Term}, PhaseUnreachable
		status.Reason = fmt.Sprintf("the node has been blocked for %v: check the disk of %s", blocked.Round(time.Second), g.storagePath)
	}
	return status
}

// IsInSlowWrite reports whether a write to disk has blocked this member for two heartbeat intervals. Any goroutine may call it.
func (g *Group) IsInSlowWrite() bool {
	startedAt := g.saveStartedAt.Load()
	return startedAt != nil && time.Since(*startedAt) >= g.config.getSlowSaveDuration()
}

// FindControl returns the control node called name with the address at which this member last connected to it. The registry
// can have an old address, or lack a node that still leads. Any goroutine may call it.
func (g *Group) FindControl(name core.NodeName) (control core.Member, exists bool) {
	value, _ := g.network.connectedControls.Load(name)
	control, exists = value.(core.Member)
	return control, exists
}

// CheckReady fails until this member votes, has caught up and knows a leader.
func (g *Group) CheckReady() error {
	if reason := g.GetStatus().Reason; reason != "" {
		return errors.New(reason)
	}
	return nil
}
