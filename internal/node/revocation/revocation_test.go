package revocation_test

import (
	"context"
	"errors"
	"log/slog"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/core/bubble"
	"github.com/gulmora/gulmora/internal/file/statefile"
	"github.com/gulmora/gulmora/internal/gen/controlv1"
	"github.com/gulmora/gulmora/internal/net/pki"
	"github.com/gulmora/gulmora/internal/node/revocation"
)

var revoked = &controlv1.Access{
	Credentials: []*controlv1.Credential{{Name: "alice", Generation: 7}},
	ApiKeys:     &controlv1.ApiKeySet{RevokedSha256: [][]byte{[]byte("digest")}},
}

// startStore returns a running store whose first report fails.
func startStore(t *testing.T, directory string, credentials *pki.Credentials) (*revocation.Store, <-chan *controlv1.Access) {
	store, err := revocation.Open(directory, credentials, slog.New(slog.DiscardHandler))
	require.NoError(t, err)
	reports, hasFailed := make(chan *controlv1.Access, 10), false
	go func() {
		_ = store.Run(t.Context(), func(_ context.Context, report *controlv1.Access) error {
			if !hasFailed {
				hasFailed = true
				return errors.New("no leader")
			}
			reports <- report
			return nil
		})
	}()
	return store, reports
}

func TestRevocationOutlastsAFailedWriteAndARestartAndReturnsToAnOlderRegistry(t *testing.T) {
	bubble.Run(t, func(t *testing.T) {
		directory := filepath.Join(t.TempDir(), "absent")
		store, reports := startStore(t, directory, &pki.Credentials{})
		store.ApplyRegistry(&controlv1.Registry{Access: revoked})
		time.Sleep(time.Minute)
		require.NoError(t, os.Mkdir(directory, 0o700))
		time.Sleep(time.Minute)
		require.Empty(t, reports)

		credentials := &pki.Credentials{}
		store, reports = startStore(t, directory, credentials)
		for range 3 {
			require.ErrorContains(t, credentials.CheckRevocation(pki.Identity{Name: "alice", Role: core.RoleOperator}), "revoked")
			store.ApplyRegistry(&controlv1.Registry{})
			time.Sleep(time.Minute)
		}
		require.Len(t, reports, 1)
		require.True(t, proto.Equal(revoked, <-reports))

		store.ApplyRegistry(&controlv1.Registry{Access: revoked})
		store.ApplyRegistry(&controlv1.Registry{})
		require.True(t, proto.Equal(revoked, <-reports), "a second restore")
	})
}

// Binaries up to v0.4.0 store no authority beside the revocations.
func TestRevocationsWithoutAnAuthorityHoldOnlyIfTheyAreNewerThanIt(t *testing.T) {
	authority, err := pki.CreateAuthority(t.TempDir())
	require.NoError(t, err)
	files, err := authority.Issue(t.TempDir(), pki.Identity{Name: "worker", Role: core.RoleWorker, Site: "east"})
	require.NoError(t, err)
	for age, isKept := range map[time.Duration]bool{0: true, time.Hour: false} {
		directory := t.TempDir()
		path := filepath.Join(directory, "revocations.json")
		require.NoError(t, statefile.Write(path, 1, pki.Revocations{"operator": 1}))
		require.NoError(t, os.Chtimes(path, time.Time{}, time.Now().Add(-age)))
		credentials, err := pki.Load(files)
		require.NoError(t, err)
		store, err := revocation.Open(directory, credentials, slog.New(slog.DiscardHandler))
		require.NoError(t, err)
		require.Equal(t, isKept, credentials.CheckRevocation(pki.Identity{Name: "operator", Role: core.RoleOperator}) != nil, age)
		require.Equal(t, !isKept, store.HasOtherAuthority(), age)
	}
}

func TestCredentialRevocationsHoldOnlyUnderTheirAuthority(t *testing.T) {
	bubble.Run(t, func(t *testing.T) {
		var files [2]pki.Files
		for index := range files {
			authority, err := pki.CreateAuthority(t.TempDir())
			require.NoError(t, err)
			files[index], err = authority.Issue(t.TempDir(), pki.Identity{Name: "worker", Role: core.RoleWorker, Site: "east"})
			require.NoError(t, err)
		}
		directory := t.TempDir()
		restart := func(files pki.Files) *revocation.Store {
			credentials, err := pki.Load(files)
			require.NoError(t, err)
			store, _ := startStore(t, directory, credentials)
			return store
		}
		restart(files[0]).Add(revoked)
		time.Sleep(time.Second)
		require.True(t, proto.Equal(revoked, restart(files[0]).GetKnown()))
		for range 2 {
			known := restart(files[1]).GetKnown()
			require.Empty(t, known.GetCredentials())
			require.Len(t, known.GetApiKeys().GetRevokedSha256(), 1)
			time.Sleep(time.Second)
		}
	})
}

func TestRevocationOfAJoinTokenEndsWithTheTokenAlsoAfterARestart(t *testing.T) {
	bubble.Run(t, func(t *testing.T) {
		token := &controlv1.Access{Credentials: []*controlv1.Credential{{Name: "token", Generation: 7, Expiry: timestamppb.New(time.Now().Add(time.Hour))}}}
		directory := t.TempDir()
		store, _ := startStore(t, directory, &pki.Credentials{})
		store.ApplyRegistry(&controlv1.Registry{Access: token})
		time.Sleep(time.Minute)

		store, reports := startStore(t, directory, &pki.Credentials{})
		store.ApplyRegistry(&controlv1.Registry{})
		require.True(t, proto.Equal(token, <-reports), "a restore before the expiry")

		time.Sleep(time.Hour)
		store, reports = startStore(t, directory, &pki.Credentials{})
		store.ApplyRegistry(&controlv1.Registry{Access: revoked})
		time.Sleep(time.Minute)
		require.Empty(t, reports)
		store, _ = startStore(t, directory, &pki.Credentials{})
		time.Sleep(time.Minute)
		require.True(t, proto.Equal(revoked, store.GetKnown()))
	})
}
