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
		for index := 1; index < test.controlCount; index++ {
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
