package router_test

import (
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/types/known/durationpb"

	"github.com/gulmora/gulmora/internal/gen/controlv1"
	"github.com/gulmora/gulmora/internal/gen/workerv1"
	"github.com/gulmora/gulmora/internal/router"
	"github.com/gulmora/gulmora/internal/router/routertest"
)

const (
	stateReady     = controlv1.VersionState_VERSION_STATE_READY
	phaseScheduled = controlv1.CutoverPhase_CUTOVER_PHASE_SCHEDULED
	phaseReleasing = controlv1.CutoverPhase_CUTOVER_PHASE_RELEASING
	phaseCanceled  = controlv1.CutoverPhase_CUTOVER_PHASE_RELEASE_CANCELED
	phaseActive    = controlv1.CutoverPhase_CUTOVER_PHASE_ACTIVE
)

// updateControl returns once each of routers has applied the change. From then
// on they ignore any earlier grant that is still in flight.
func (f *testFleet) updateControl(change func(routertest.ControlState), routers ...*testRouter) {
	var logIndex uint64
	f.control.Update(func(state routertest.ControlState) {
		change(state)
		logIndex = state.Desired.GetLogIndex()
	})
	for _, receiver := range routers {
		waitUntil(f.test, "the router has seen the change", func() bool {
			return f.control.GetLastRenewal(receiver.node.Identity.Name).GetRenewal().GetSeenIndex() >= logIndex
		})
	}
}

// commitSecondEpoch commits v2. If grant is not nil, routers get it from then on.
func (f *testFleet) commitSecondEpoch(phase controlv1.CutoverPhase, grant *controlv1.Grant, routers ...*testRouter) {
	f.updateControl(func(state routertest.ControlState) {
		state.Desired.PreviousEpoch, state.Desired.Previous = 1, state.Desired.GetCurrent()
		state.Desired.Epoch, state.Desired.Current, state.Desired.Phase = 2, routertest.NewVersion("v2"), phase
		for _, holder := range routers {
			if grant != nil {
				state.Grants[holder.node.Identity.Name] = grant
			}
		}
	}, routers...)
}

func (f *testFleet) setPhase(phase controlv1.CutoverPhase) {
	f.control.Update(func(state routertest.ControlState) { state.Desired.Phase = phase })
}

func (f *testFleet) expireLease(holder *testRouter) {
	f.updateControl(func(state routertest.ControlState) { state.Grants[holder.node.Identity.Name] = nil }, holder)
	holder.clock.offset.Add(int64(routertest.LeaseTTL))
}

func TestLapsedLeaseRefusesNewRequestsButFinishesOpenOnes(t *testing.T) {
	runWithFleet(t, func(t *testing.T, fleet *testFleet) {
		fleet.addWorker("east", 2)
		fleet.addWorker("west", 2)
		fleet.addRouter("west")
		east := fleet.addRouter("east")
		stream, response := fleet.openStream(east)

		fleet.expireLease(east)
		east.sendChat(streamedChat).requireRefusal(http.StatusServiceUnavailable, "no_lease")
		require.Equal(t, http.StatusServiceUnavailable, east.getStatus("/readyz"))
		finishStream(stream, response)
	})
}

func TestQueuedRequestIsCheckedAgainstLeaseAgain(t *testing.T) {
	runWithFleet(t, func(t *testing.T, fleet *testFleet) {
		fleet.addWorker("east", 1)
		east := fleet.addRouter("east")
		stream, response := fleet.openStream(east)
		queued := east.startChat(streamedChat)
		east.waitForMetric("queued_requests", 1)
		fleet.expireLease(east)
		receiveValue(t, queued).requireRefusal(http.StatusServiceUnavailable, "no_lease")
		finishStream(stream, response)
		require.Equal(t, 1, east.readMetric("attempts_total"))
	})
}

func TestSiteWithoutLeaseServesNoSpilledRequest(t *testing.T) {
	runWithFleet(t, func(t *testing.T, fleet *testFleet) {
		fleet.addWorker("west", 2)
		west, east := fleet.addRouter("west"), fleet.addRouter("east")
		fleet.expireLease(west)
		east.startChat(streamedChat)
		requireNoValue(t, fleet.streams)
		waitUntil(t, "the ingress router is not ready", func() bool { return east.getStatus("/readyz") == http.StatusServiceUnavailable })
	})
}

func TestRequestWaitsForFirstEpochUntilQueueTimeout(t *testing.T) {
	runWithFleet(t, func(t *testing.T, fleet *testFleet) {
		fleet.control.Update(func(state routertest.ControlState) {
			state.Desired.Epoch, state.Desired.Current, state.Desired.Phase = 0, nil, 0
		})
		fleet.addWorker("east", 1)
		refusing := fleet.startRouter("east", func(config *router.Config) { config.Routing.QueueTimeout = quietPeriod })
		waiting := fleet.startRouter("east")
		waitUntil(t, "both routers have a lease", func() bool {
			return refusing.readMetric("lease_remaining_seconds") > 0 && waiting.readMetric("lease_remaining_seconds") > 0
		})
		pending := waiting.startChat(streamedChat)
		refusing.sendChat(streamedChat).requireRefusal(http.StatusServiceUnavailable, "no_version")

		fleet.control.Update(func(state routertest.ControlState) {
			state.Desired.Epoch, state.Desired.Current, state.Desired.Phase = 1, routertest.NewVersion("v1"), phaseActive
		})
		sendGreeting(fleet.receiveStream())
		receiveValue(t, pending).requireGreeting()
	})
}

func TestFirstByteIsHeldUntilFence(t *testing.T) {
	runWithFleet(t, func(t *testing.T, fleet *testFleet) {
		fleet.addWorker("west", 8).SetVersions(stateReady, "v1", "v2")
		west, east := fleet.addRouter("west"), fleet.addRouter("east")
		distant := durationpb.New(10 * routertest.LeaseTTL)
		fleet.commitSecondEpoch(phaseScheduled, &controlv1.Grant{Expiry: distant, NotBefore: distant}, west)
		oldStream, oldResponse := fleet.openStream(west)
		oldResponse.requireLabel("1", "v1", "west")
		waitUntil(t, "west has the new grant", func() bool { return west.readMetric("lease_remaining_seconds") > int(routertest.LeaseTTL.Seconds()) })
		// West passes its earliest estimate of the fence. East still admits at epoch 1.
		west.clock.offset.Add(int64(routertest.LeaseTTL))

		var complete []<-chan *testResponse
		for _, body := range []string{streamedChat, unstreamedChat} {
			complete = append(complete, west.startChat(body), east.startChat(body))
			sendGreeting(fleet.receiveStream())
			sendGreeting(fleet.receiveStream())
		}
		partial, partialStream := west.startChat(streamedChat), fleet.receiveStream()
		requireAssignment(t, partialStream, 2, "v2", 0)
		partialStream.SendTokens("hello ")
		requireNoValue(t, partial)
		for _, pending := range complete {
			require.Empty(t, pending)
		}

		fleet.setPhase(phaseActive)
		for _, pending := range complete {
			response := receiveValue(t, pending)
			response.requireLabel("2", "v2", "west")
			response.requireGreeting()
		}
		partialResponse := receiveValue(t, partial)
		partialStream.SendTokens("world")
		partialStream.Finish()
		partialResponse.requireGreeting()
		finishStream(oldStream, oldResponse)
	})
}

func TestEarlyActivationQueuesRequestsUntilItsOutcome(t *testing.T) {
	for outcome, epoch := range map[controlv1.CutoverPhase]string{phaseActive: "2", phaseCanceled: "1"} {
		t.Run(outcome.String(), func(t *testing.T) {
			runWithFleet(t, func(t *testing.T, fleet *testFleet) {
				worker := fleet.addWorker("east", 8)
				east := fleet.addRouter("east", limitQueueToOne)
				fleet.commitSecondEpoch(phaseReleasing, nil, east)
				queued := []<-chan *testResponse{east.startChat(streamedChat), east.startChat(streamedChat), east.startChat(unstreamedChat)}
				east.waitForMetric("queued_requests", len(queued))
				require.Zero(t, east.readMetric("attempts_total"))
				require.Equal(t, http.StatusOK, east.getStatus("/readyz"))

				fleet.serveStreams(sendGreeting)
				fleet.updateControl(func(state routertest.ControlState) { state.Desired.Phase = outcome }, east)
				worker.SetVersions(stateReady, "v1", "v2")
				for _, pending := range queued {
					response := receiveValue(t, pending)
					response.requireLabel(epoch, "v"+epoch, "east")
					response.requireGreeting()
				}
			})
		})
	}
}

func TestRequestThatStartsDuringAnEarlyActivationIsHeldUntilItsOutcome(t *testing.T) {
	for outcome, epoch := range map[controlv1.CutoverPhase]string{phaseActive: "2", phaseCanceled: "1"} {
		t.Run(outcome.String(), func(t *testing.T) {
			runWithFleet(t, func(t *testing.T, fleet *testFleet) {
				fleet.addWorker("east", 8).SetVersions(stateReady, "v1", "v2")
				east := fleet.addRouter("east", limitQueueToOne)
				fleet.pauseRouters(east)
				var held []<-chan *testResponse
				for _, body := range []string{streamedChat, unstreamedChat} {
					held = append(held, east.startChat(body))
					sendGreeting(fleet.receiveStream())
				}
				held = append(held, east.startChat(streamedChat))
				partial := fleet.receiveStream()
				requireAssignment(t, partial, 2, "v2", 0)
				partial.SendTokens("hello ")
				requireNoValue(t, held[0])
				require.Empty(t, held[1])
				require.Empty(t, held[2])

				fleet.serveStreams(sendGreeting)
				fleet.setPhase(outcome)
				if outcome == phaseActive {
					partial.SendTokens("world")
					partial.Finish()
				}
				for _, pending := range held {
					response := receiveValue(t, pending)
					response.requireLabel(epoch, "v"+epoch, "east")
					response.requireGreeting()
				}
				require.Equal(t, map[string]int{"1": 6, "2": 3}[epoch], east.readMetric("attempts_total"))
			})
		})
	}
}

func TestSiteReportCountsOnlyResponsiveWorkers(t *testing.T) {
	runWithFleet(t, func(t *testing.T, fleet *testFleet) {
		fleet.addWorker("east", 1)
		frozen, crashed := fleet.addWorker("east", 10), fleet.addWorker("east", 100)
		east := fleet.addRouter("east")
		waitForReport := func(verifiedSlots, activeStreams int64) {
			t.Helper()
			waitUntil(t, "the report has the expected counts", func() bool {
				renewal := fleet.control.GetLastRenewal(east.node.Identity.Name)
				return renewal.GetRenewal().GetCapacity().GetVerifiedSlots() == verifiedSlots && renewal.GetReport().GetActiveStreams() == activeStreams
			})
		}
		crashed.SetLoad(7)
		waitForReport(111, 7)
		frozen.IsFrozen.Store(true)
		waitForReport(101, 7)
		crashed.Stop()
		waitForReport(1, 0)
	})
}

func TestWorkerCannotReportUnderAnotherName(t *testing.T) {
	runWithFleet(t, func(_ *testing.T, fleet *testFleet) {
		honest, misnamed := fleet.addWorker("east", 1), fleet.addWorker("east", 10)
		east := fleet.addRouter("east")
		misnamed.UpdateStatus(func(status *workerv1.Status) { status.Report.Name = string(honest.Member.Name) })
		east.waitForMetric("ready_slots", 1)
	})
}

func TestDesiredStateReachesWorkersWithRegistryOnlyWhenChanged(t *testing.T) {
	runWithFleet(t, func(t *testing.T, fleet *testFleet) {
		worker := fleet.addWorker("east", 1)
		fleet.addRouter("east")
		countMembers := func() int { return len(worker.LastDesiredState.Load().GetRegistry().GetMembers()) }
		waitUntil(t, "the worker has the registry", func() bool { return countMembers() == 3 })

		fleet.control.Update(func(state routertest.ControlState) { state.Desired.Target = routertest.NewVersion("v2") })
		waitUntil(t, "the worker has the target", func() bool { return worker.LastDesiredState.Load().GetTarget().GetName() == "v2" })
		require.Zero(t, countMembers())

		fleet.addWorker("west", 1)
		waitUntil(t, "the worker has the new member alone", func() bool {
			return len(worker.LastDesiredState.Load().GetRegistryDelta().GetChanges().GetMembers()) == 1
		})
		require.Zero(t, countMembers())
	})
}
