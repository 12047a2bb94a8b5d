package leader_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/gulmora/gulmora/internal/gen/controlv1"
)

func TestWithdrawalOfTheLastWorkerOfAServingVersionNeedsConfirmation(t *testing.T) {
	t.Parallel()
	f := newLoadedFleet(t, loadOptions{workerCounts: []int{3}, slotCount: 64, utilization: 0.5, loadTime: 30 * time.Second, meanDuration: time.Second})
	f.execute(fmt.Sprintf(startV2WithCanary, ""))
	f.runFor(time.Minute)
	require.Positive(t, f.countMovedCohorts())
	workerNames := map[string][]string{}
	for _, worker := range f.workers {
		version := worker.instances[0].version
		workerNames[version] = append(workerNames[version], worker.name)
	}
	newDrain := func(names []string) *controlv1.Command {
		return &controlv1.Command{Operation: &controlv1.Command_DrainNodes{DrainNodes: &controlv1.DrainNodes{Names: names, Drained: true}}}
	}
	require.NoError(t, f.CheckOutage(newDrain(workerNames["v1"][1:])))
	for _, version := range []string{"v1", "v2"} {
		removal := &controlv1.Command{Operation: &controlv1.Command_RemoveNodes{RemoveNodes: &controlv1.RemoveNodes{Names: workerNames[version]}}}
		for _, command := range []*controlv1.Command{newDrain(workerNames[version]), removal} {
			require.ErrorContains(t, f.CheckOutage(command), "the last worker that serves "+version)
			command.AcceptOutage = true
			require.NoError(t, f.CheckOutage(command))
		}
	}
}

func TestDrainOfTheCurrentVersionsLastWorkerInABakeNeedsConfirmation(t *testing.T) {
	t.Parallel()
	f := newLoadedFleet(t, loadOptions{workerCounts: []int{2}, slotCount: 64, utilization: 0.25, loadTime: 30 * time.Second, meanDuration: time.Second, anonymousShare: 1})
	f.execute(`start_rollout {version: "v2" options {bake {seconds: 600}}}`)
	f.runFor(time.Minute)
	require.Equal(t, 1, f.countLoadedWorkers("v1"))
	for _, worker := range f.workers {
		err := f.CheckOutage(&controlv1.Command{Operation: &controlv1.Command_DrainNodes{DrainNodes: &controlv1.DrainNodes{Names: []string{worker.name}, Drained: true}}})
		require.Equal(t, worker.findReadyInstance("v2") != nil, err != nil, "%s: %v", worker.name, err)
	}
}
