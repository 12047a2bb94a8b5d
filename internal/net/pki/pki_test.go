package pki

import (
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"net"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/core/bubble"
	"github.com/gulmora/gulmora/internal/file/reload"
)

var (
	controlIdentity = Identity{Name: "control", Role: core.RoleControl, Site: "east"}
	workerIdentity  = Identity{Name: "worker", Role: core.RoleWorker, Site: "east"}
	adminIdentity   = Identity{Name: "alice", Role: core.RoleOperator}
)

func createAuthority(t *testing.T, directory string) *Authority {
	authority, err := CreateAuthority(directory)
	require.NoError(t, err)
	return authority
}

func issueFiles(t *testing.T, authority *Authority, identity Identity) Files {
	files, err := authority.Issue(t.TempDir(), identity)
	require.NoError(t, err)
	return files
}

func issueCredentials(t *testing.T, authority *Authority, identity Identity) *Credentials {
	credentials, err := Load(issueFiles(t, authority, identity))
	require.NoError(t, err)
	return credentials
}

func loadWorkerIssuer(t *testing.T, authority *Authority) *Authority {
	issuer, err := LoadWorkerIssuer(issueFiles(t, authority, controlIdentity))
	require.NoError(t, err)
	return issuer
}

// runHandshake returns the errors of both ends of one connection.
func runHandshake(t *testing.T, client, server *Credentials) error {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	clientResult := make(chan error)
	go func() {
		connection, err := tls.Dial("tcp", listener.Addr().String(), client.NewTLSConfig())
		clientResult <- err
		if err == nil {
			_ = connection.Close()
		}
	}()
	socket, err := listener.Accept()
	require.NoError(t, err)
	defer socket.Close()
	err = tls.Server(socket, server.NewTLSConfig()).Handshake()
	return errors.Join(err, <-clientResult)
}

func TestCertificateHoldsOnlyAValidIdentity(t *testing.T) {
	authority := createAuthority(t, t.TempDir())
	for _, identity := range []Identity{
		controlIdentity, adminIdentity, {Name: "ci", Role: core.RoleReleaser, Generation: 1 << 60}, {Name: "token", Role: core.RoleJoiner, Site: "east"},
	} {
		require.Equal(t, identity, issueCredentials(t, authority, identity).Identity())
	}
	for _, identity := range []Identity{{Name: "a", Role: "root"}, {Name: "a", Role: core.RoleWorker}, {Name: "a", Role: core.RoleJoiner}, {Name: "../a", Role: core.RoleViewer}} {
		_, err := authority.Issue(t.TempDir(), identity)
		require.Error(t, err, identity)
	}
}

func TestOnlyTheOwnerReadsKeysAndOnlyControlNodesGetTheIssuer(t *testing.T) {
	directory := t.TempDir()
	authority := createAuthority(t, directory)
	files := issueFiles(t, authority, controlIdentity)
	for _, path := range []string{filepath.Join(directory, currentAuthorityFile), files.Key, getWorkerIssuerPath(files)} {
		info, err := os.Stat(path)
		require.NoError(t, err)
		require.EqualValues(t, 0o600, info.Mode().Perm(), path)
	}
	require.NotContains(t, string(authority.GetBundle()), "PRIVATE")
	require.Equal(t, authority.GetBundle(), createAuthority(t, directory).GetBundle())
	for _, identity := range []Identity{workerIdentity, adminIdentity} {
		require.NoFileExists(t, getWorkerIssuerPath(issueFiles(t, authority, identity)))
	}
}

func TestHandshakeNeedsTheSameFleetAndANodeAsServer(t *testing.T) {
	authority := createAuthority(t, t.TempDir())
	control, admin := issueCredentials(t, authority, controlIdentity), issueCredentials(t, authority, adminIdentity)
	require.NoError(t, runHandshake(t, admin, control))
	require.Error(t, runHandshake(t, control, admin))

	other := createAuthority(t, t.TempDir())
	other.bundle = append(other.bundle, authority.bundle...)
	require.ErrorContains(t, runHandshake(t, issueCredentials(t, other, adminIdentity), control), "certificate")
	require.ErrorContains(t, runHandshake(t, admin, issueCredentials(t, other, controlIdentity)), "unknown authority")
}

func TestWorkerIssuerIsTrustedOnlyForNodesThatJoin(t *testing.T) {
	authority := createAuthority(t, t.TempDir())
	issuer := loadWorkerIssuer(t, authority)
	require.True(t, issueCredentials(t, issuer, workerIdentity).IsJoined())
	require.False(t, issueCredentials(t, authority, workerIdentity).IsJoined())
	for _, identity := range []Identity{adminIdentity, controlIdentity, {Name: "a", Role: core.RoleOrigin, Site: "east"}, {Name: "a", Role: core.RoleViewer}} {
		_, err := Load(issueFiles(t, issuer, identity))
		require.ErrorContains(t, err, "issuer for workers")
	}
}

func TestConsecutiveRotationStepsTrustEachOther(t *testing.T) {
	directory := t.TempDir()
	issuePair := func() []*Credentials {
		authority := createAuthority(t, directory)
		return []*Credentials{issueCredentials(t, authority, controlIdentity), issueCredentials(t, loadWorkerIssuer(t, authority), workerIdentity)}
	}
	initial := issuePair()
	require.ErrorContains(t, RotateAuthority(directory, RotationSwitch), `the next step is "prepare"`)
	previous := initial
	for _, step := range []RotationStep{RotationPrepare, RotationPrepare, RotationSwitch, RotationSwitch, RotationFinish} {
		require.NoError(t, RotateAuthority(directory, step))
		current := issuePair()
		for _, client := range previous {
			for _, server := range current {
				require.NoError(t, runHandshake(t, client, server), step)
			}
		}
		previous = current
	}
	for _, client := range initial {
		require.Error(t, runHandshake(t, client, previous[0]))
	}
}

func TestCredentialsFollowRenewalsOfTheSameIdentity(t *testing.T) {
	bubble.Run(t, func(t *testing.T) {
		authority := createAuthority(t, t.TempDir())
		files := issueFiles(t, authority, workerIdentity)
		credentials, err := Load(files)
		require.NoError(t, err)
		publicKey, err := EnsureKey(files.Key)
		require.NoError(t, err)
		renewCertificate := func(identity Identity, lifetime time.Duration) {
			certificate, err := authority.Sign(identity, publicKey, lifetime)
			require.NoError(t, err)
			require.NoError(t, files.SaveCertificate(certificate, authority.GetBundle()))
			time.Sleep(reload.CheckInterval)
		}
		expiry := time.Now().Add(time.Hour)
		renewCertificate(workerIdentity, time.Hour)
		require.WithinDuration(t, expiry, credentials.Expiry(), 0)
		renewCertificate(controlIdentity, 2*time.Hour)
		require.WithinDuration(t, expiry, credentials.Expiry(), 0)

		time.Sleep(3 * time.Hour)
		_, err = Load(files)
		require.ErrorContains(t, err, "expired")
		identity, err := ReadIdentity(files)
		require.NoError(t, err)
		require.Equal(t, controlIdentity, identity)
	})
}

// replaceCertificate signs the certificate in files again after edit, and returns its expiry.
func replaceCertificate(t *testing.T, authority *Authority, files Files, edit func(*x509.Certificate)) time.Time {
	chain, err := readCertificates(files.Certificate)
	require.NoError(t, err)
	template := chain[0]
	template.NotAfter = template.NotAfter.Add(time.Hour)
	edit(template)
	certificate, err := x509.CreateCertificate(rand.Reader, template, authority.signer.Leaf, template.PublicKey, authority.signer.PrivateKey)
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(files.Certificate, encodeCertificate(certificate), 0o600))
	return template.NotAfter
}

func TestCertificateThatIsNotYetValidIsUsedOnceItIs(t *testing.T) {
	bubble.Run(t, func(t *testing.T) {
		authority := createAuthority(t, t.TempDir())
		files := issueFiles(t, authority, workerIdentity)
		credentials, err := Load(files)
		require.NoError(t, err)
		oldExpiry := credentials.Expiry()
		newExpiry := replaceCertificate(t, authority, files, func(template *x509.Certificate) { template.NotBefore = time.Now().Add(time.Minute) })
		time.Sleep(time.Minute - time.Second)
		require.Equal(t, oldExpiry, credentials.Expiry())
		time.Sleep(10 * time.Second)
		require.Equal(t, newExpiry, credentials.Expiry())
	})
}

func TestNodeRefusesACertificateThatNoDialerAccepts(t *testing.T) {
	for expectedError, edit := range map[string]func(*x509.Certificate){
		serverName: func(template *x509.Certificate) { template.DNSNames = nil },
		"key usage": func(template *x509.Certificate) {
			template.ExtKeyUsage = []x509.ExtKeyUsage{x509.ExtKeyUsageClientAuth}
		},
	} {
		bubble.Run(t, func(t *testing.T) {
			authority := createAuthority(t, t.TempDir())
			files := issueFiles(t, authority, workerIdentity)
			credentials, err := Load(files)
			require.NoError(t, err)
			oldExpiry := credentials.Expiry()
			replaceCertificate(t, authority, files, edit)
			time.Sleep(reload.CheckInterval)
			require.Equal(t, oldExpiry, credentials.Expiry())
			_, err = Load(files)
			require.ErrorContains(t, err, expectedError)
		})
	}
}

func TestRevocationCoversEarlierGenerationsOfOneOperatorName(t *testing.T) {
	var credentials Credentials
	require.NoError(t, credentials.CheckRevocation(adminIdentity))
	credentials.SetRevocations(Revocations{"alice": 7, "worker": 7})
	require.Error(t, credentials.CheckRevocation(adminIdentity))
	require.Error(t, credentials.CheckRevocation(Identity{Name: "alice", Role: core.RoleViewer, Generation: 6}))
	require.NoError(t, credentials.CheckRevocation(Identity{Name: "alice", Role: core.RoleOperator, Generation: 7}))
	require.NoError(t, credentials.CheckRevocation(workerIdentity))
}

func TestUpdateTrustAddsTheWorkerIssuerButKeepsAnotherAuthority(t *testing.T) {
	authority := createAuthority(t, t.TempDir())
	own, foreign := issueFiles(t, authority, controlIdentity), issueFiles(t, createAuthority(t, t.TempDir()), controlIdentity)
	require.NoError(t, os.WriteFile(own.CA, encodeCertificate(authority.signer.Leaf.Raw), 0o600))
	require.NoError(t, os.Remove(getWorkerIssuerPath(own)))
	for _, files := range []Files{own, foreign} {
		require.NoError(t, authority.UpdateTrust(files, core.RoleControl))
		_, err := Load(files)
		require.NoError(t, err)
	}
	issuer, err := LoadWorkerIssuer(own)
	require.NoError(t, err)
	require.Equal(t, authority.GetBundle(), issuer.GetBundle())
}
