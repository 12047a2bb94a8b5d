package leader_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/encoding/prototext"

	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/gen/controlv1"
)

func TestRemovalThatLeavesNoRedundancyNeedsConfirmation(t *testing.T) {
	for _, test := range []struct {
		controlCount, runningCount int
		command                    string
		isRefused                  bool
	}{
		{3, 3, `remove_site {name: "s2"}`, true},
		{3, 3, `remove_node {name: "control2"}`, true},
		{5, 5, `remove_nodes {names: ["control1", "control2", "control3"]}`, true},
		{5, 3, `remove_node {name: "control1"}`, true},
		{5, 4, `remove_node {name: "control1"}`, true},
		{3, 2, `remove_node {name: "control1"}`, true},
		{3, 3, `remove_site {name: "s2"} accept_outage: true`, false},
		{3, 3, `remove_site {name: "s3"}`, false},
		{3, 2, `remove_site {name: "s2"}`, false},
		{4, 4, `remove_site {name: "s2"}`, false},
	} {
		f := newFleet(t, true)
		voters := []core.NodeName{"control"}
		for index := 1; index < test.controlCount; index++ {
			voters = append(voters, core.NodeName(fmt.Sprint("control", index)))
			f.SetVoters(voters)
			f.execute(fmt.Sprintf(`add_nodes {members {name: "control%d" role: "control" site: "s%[1]d" address: "host:2"}}`, index))
			if index < test.runningCount {
				f.RecordBinary(core.NodeName(fmt.Sprint("control", index)), core.GetBinary())
			}
		}
		command := &controlv1.Command{}
		require.NoError(t, prototext.Unmarshal([]byte(test.command), command))
		if err := f.CheckOutage(command); test.isRefused {
			require.ErrorContains(t, err, "tolerate no failure", "%+v", test)
		} else {
			require.NoError(t, err, "%+v", test)
		}
	}
}

func TestUnstartedControlNodeDoesNotPermitARemoval(t *testing.T) {
	for _, voters := range [][]core.NodeName{{"control"}, {"control", "control1", "control2"}} {
		f := newFleet(t, true)
		f.SetVoters(voters)
		f.execute(`add_nodes {members {name: "unstarted" role: "control" site: "s3" address: "host:2"}}`)
		for _, name := range voters[1:] {
			f.execute(fmt.Sprintf(`add_nodes {members {name: %q role: "control" site: "s1" address: "host:2"}}`, name))
			f.RecordBinary(name, core.GetBinary())
		}
		newRemoval := func(name string) *controlv1.Command {
			return &controlv1.Command{Operation: &controlv1.Command_RemoveNode{RemoveNode: &controlv1.RemoveNode{Name: name}}}
		}
		require.ErrorContains(t, f.CheckOutage(newRemoval("control")), "tolerate no failure")
		require.NoError(t, f.CheckOutage(newRemoval("unstarted")))
	}
}

func TestRemovalOfTheLastOriginNeedsConfirmation(t *testing.T) {
	f := newFleet(t, true)
	f.execute(`add_nodes {members {name: "o1" role: "origin" site: "storage" address: "o1:1"} members {name: "o2" role: "origin" site: "storage" address: "o2:1"}}`)
	ready := []core.Member{{Name: "o2", Role: core.RoleOrigin, Site: "storage", Address: "o2:1"}}
	for text, isRefused := range map[string]bool{
		`remove_nodes {names: ["o2"]}`:                           true,
		`remove_nodes {names: ["o1"]}`:                           false,
		`remove_nodes {names: ["o1", "o2"]}`:                     true,
		`remove_site {name: "storage"}`:                          true,
		`remove_nodes {names: ["o1", "o2"]} accept_outage: true`: false,
	} {
		command := &controlv1.Command{}
		require.NoError(t, prototext.Unmarshal([]byte(text), command))
		if err := f.CheckOriginRemoval(command, ready); isRefused {
			require.ErrorContains(t, err, "last origin", text)
		} else {
			require.NoError(t, err, text)
		}
	}
}
