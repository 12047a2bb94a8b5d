package health

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/encoding/prototext"

	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/gen/controlv1"
)

func TestDescribeOutage(t *testing.T) {
	const (
		state    = `control_silence {seconds: 9} state {log_index: 5 epoch: 7 current {name: "v2"} target {name: "v3"} fencing {witnesses {name: "a1"} witnesses {name: "b1"} witnesses {name: "c1"}}} `
		extended = state + `is_voting: true is_extended: true remaining {seconds: 6} `
	)
	for expected, texts := range map[string][3]string{
		"No router answers this machine.": {},
		"2 of 3 witnesses vote, and extend leases for another 1h0m0s, until 1970-01-01 01:00:00 UTC. 2 of 3 sites serve, with v2 at epoch 7. " +
			"These sites refuse requests, or do not answer: c. The rollout of v3 waits.": {
			extended + `extension_remaining {seconds: 3601}`, extended + `extension_remaining {seconds: 3600}`,
		},
		"Only 1 of 3 witnesses vote, so every site refuses requests once its lease lapses. " +
			"These sites refuse requests, or do not answer: a, b, c. The rollout of v3 waits.": {state + `is_voting: true`, state, state},
		"2 of 3 witnesses vote, so a site that reaches them keeps its lease. " +
			"These sites refuse requests, or do not answer: a, b, c. The rollout of v3 waits.": {state + `is_voting: true`, state + `is_voting: true`, state},
		"The fleet has no witnesses, so every site refuses requests once its lease lapses. " +
			"These sites refuse requests, or do not answer: a, b, c.": {`control_silence {seconds: 20}`},
	} {
		statuses := make([]*controlv1.LeaseStatus, len(texts))
		for index, text := range texts {
			if text != "" {
				statuses[index] = &controlv1.LeaseStatus{}
				require.NoError(t, prototext.Unmarshal([]byte(text), statuses[index]))
			}
		}
		require.Equal(t, expected, DescribeOutage(SummarizeOutage([]core.Member{{Name: "a1", Site: "a"}, {Name: "b1", Site: "b"}, {Name: "c1", Site: "c"}}, statuses), time.Unix(0, 0)))
	}
}
