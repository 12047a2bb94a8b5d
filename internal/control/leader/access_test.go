package leader_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/gulmora/gulmora/internal/controlapi"
	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/gen/controlv1"
)

func TestRestoreOfAnOldBackupWithoutOneControlNodeKeepsRevocations(t *testing.T) {
	for _, backupVersion := range []uint32{core.ClusterVersion2, core.ClusterVersion3} {
		f := newFleet(t, true)
		f.execute(`add_nodes {members {name: "missing" role: "control" site: "s1" address: "host:2"}}`)
		f.setClusterVersion(backupVersion)
		f.restoreBackup(f.takeBackup())
		f.runUntilRecovered()

		f.ReportRevocations("s1-w0", "report", &controlv1.Access{Credentials: []*controlv1.Credential{{Name: "bob", Generation: 7}}}, func(err error) { require.NoError(t, err) })
		f.runStep()
		require.EqualValues(t, 7, controlapi.FindCredential(f.GetState().GetAccess(), "bob").GetGeneration())
		f.execute(`revoke_credential {name: "bob"}`)
	}
}
