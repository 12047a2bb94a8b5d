package provision

import (
	"crypto/ed25519"
	"crypto/rand"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/core/bubble"
	"github.com/gulmora/gulmora/internal/core/slowtest"
	"github.com/gulmora/gulmora/internal/net/pki"
)

// externalCertificate is from an authority of the operator's own.
type externalCertificate struct {
	parsed *x509.Certificate
	key    ed25519.PrivateKey
}

// newExternalCertificate returns a root if issuer is nil, and an authority if subject has no role.
func newExternalCertificate(t *testing.T, subject pkix.Name, issuer *externalCertificate, lifetime time.Duration) *externalCertificate {
	publicKey, key, err := ed25519.GenerateKey(nil)
	require.NoError(t, err)
	template := &x509.Certificate{Subject: subject, NotAfter: time.Now().Add(lifetime), BasicConstraintsValid: true, IsCA: subject.OrganizationalUnit == nil}
	template.DNSNames = []string{"node.gulmora.internal"}
	if issuer == nil {
		issuer = &externalCertificate{template, key}
	}
	der, err := x509.CreateCertificate(rand.Reader, template, issuer.parsed, publicKey, issuer.key)
	require.NoError(t, err)
	parsed, err := x509.ParseCertificate(der)
	require.NoError(t, err)
	return &externalCertificate{parsed, key}
}

func (c *externalCertificate) encodePEM() string {
	return string(pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: c.parsed.Raw}))
}

// useExternalAuthority gives every holder a chain through an intermediate. Each PEM block follows prefix.
func (f exampleFleet) useExternalAuthority(t *testing.T, prefix string, lifetime time.Duration) []certificateHolder {
	root := newExternalCertificate(t, pkix.Name{CommonName: "root"}, nil, time.Hour)
	intermediate := newExternalCertificate(t, pkix.Name{CommonName: "intermediate"}, root, time.Hour)
	description, err := LoadDescription(f.directory)
	require.NoError(t, err)
	holders := description.listHolders(f.directory)
	for _, holder := range holders {
		subject := pkix.Name{CommonName: string(holder.identity.Name), OrganizationalUnit: []string{string(holder.identity.Role)}}
		if holder.identity.Site != "" {
			subject.Locality = []string{string(holder.identity.Site)}
		}
		leaf, files := newExternalCertificate(t, subject, intermediate, lifetime), pki.FilesIn(holder.directory)
		key, err := x509.MarshalPKCS8PrivateKey(leaf.key)
		require.NoError(t, err)
		for path, content := range map[string]string{
			files.CA:          root.encodePEM(),
			files.Certificate: leaf.encodePEM() + prefix + intermediate.encodePEM(),
			files.Key:         string(pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: key})),
		} {
			require.NoError(t, os.WriteFile(path, []byte(prefix+content), 0o600))
		}
	}
	return holders
}

func TestChainThroughAnIntermediateLoadsWithOrWithoutByteOrderMarks(t *testing.T) {
	fleet := newExampleFleet(t)
	for _, prefix := range []string{"", "\ufeff"} {
		for _, holder := range fleet.useExternalAuthority(t, prefix, time.Hour) {
			_, err := pki.Load(pki.FilesIn(holder.directory))
			require.NoError(t, err, "prefix %q", prefix)
		}
	}
}

func TestNoCommandReplacesTheFilesOfAnExternalAuthority(t *testing.T) {
	slowtest.SkipIfShort(t)
	fleet := newExampleFleet(t)
	require.NoError(t, fleet.addWorker("added"))
	for _, lifetime := range []time.Duration{time.Hour, -time.Hour} {
		fleet.useExternalAuthority(t, "", lifetime)
		expected := readFiles(t, fleet.directory)
		require.NoError(t, fleet.removeNode("added"))
		_, err := Initialize(fleet.directory, writeEditedExample(t, "role: worker, site: east", "role: worker, site: west"))
		require.ErrorContains(t, err, "CN=east-worker-1, OU=worker and L=west")
		require.NoError(t, fleet.addWorker("added"))
		require.ErrorIs(t, RenewCertificates(fleet.directory), pki.ErrExternalFiles)
		require.ErrorIs(t, RotateAuthority(fleet.directory, pki.RotationPrepare), pki.ErrExternalFiles)
		require.ErrorContains(t, IssueOperator(fleet.loadCluster(t), defaultOperator, t.TempDir()), "trusts only an external authority")
		_, err = CreateToken(fleet.directory, pki.Identity{Name: "token", Role: core.RoleJoiner, Site: "east"}, time.Hour)
		require.ErrorContains(t, err, "trusts only an external authority")
		require.Equal(t, expected, readFiles(t, fleet.directory))
	}
}

func TestInitializeKeepsAKeyThatAwaitsItsCertificate(t *testing.T) {
	fleet := newExampleFleet(t)
	files := pki.FilesIn(filepath.Join(GetNodeDirectory(fleet.directory, "east-origin"), tlsDirectory))
	require.NoError(t, os.Remove(files.Key))
	_, err := pki.EnsureKey(files.Key)
	require.NoError(t, err)
	for range 2 {
		expected := readFiles(t, fleet.directory)
		_, err = Initialize(fleet.directory, examplePath)
		require.ErrorContains(t, err, files.Key)
		require.Equal(t, expected, readFiles(t, fleet.directory))
		require.NoError(t, os.RemoveAll(files.Certificate))
	}
}

func TestRenewalKeepsAnAdditionalTrustedAuthority(t *testing.T) {
	fleet := newExampleFleet(t)
	const path = "nodes/east-origin/tls/ca.crt"
	expected := readFiles(t, fleet.directory)[path] + newExternalCertificate(t, pkix.Name{CommonName: "root"}, nil, time.Hour).encodePEM()
	require.NoError(t, os.WriteFile(filepath.Join(fleet.directory, path), []byte(expected), 0o600))
	require.NoError(t, RenewCertificates(fleet.directory))
	require.Equal(t, expected, readFiles(t, fleet.directory)[path])
}

func TestFinishSucceedsOnlyAsTheEndOfARotation(t *testing.T) {
	slowtest.SkipIfShort(t)
	fleet := newExampleFleet(t)
	require.ErrorContains(t, RotateAuthority(fleet.directory, pki.RotationFinish), `the next step is "prepare"`)
	require.NoError(t, RotateAuthority(fleet.directory, pki.RotationPrepare))
	require.NoError(t, RotateAuthority(fleet.directory, pki.RotationSwitch))
	obstacle := filepath.Join(GetNodeDirectory(fleet.directory, "east-origin"), tlsDirectory, "ca.crt")
	require.NoError(t, os.Remove(obstacle))
	require.NoError(t, os.Mkdir(obstacle, 0o700))
	require.Error(t, RotateAuthority(fleet.directory, pki.RotationFinish))
	require.NoError(t, os.Remove(obstacle))
	require.NoError(t, RotateAuthority(fleet.directory, pki.RotationFinish))
	authority, err := loadAuthority(fleet.directory)
	require.NoError(t, err)
	require.Equal(t, string(authority.GetBundle()), readFiles(t, fleet.directory)["nodes/west-worker-1/tls/ca.crt"])
	require.ErrorContains(t, RotateAuthority(fleet.directory, pki.RotationFinish), `the next step is "prepare"`)
}

func TestExpiryIsThatOfTheFirstCertificateOfTheChainToExpire(t *testing.T) {
	for _, holder := range newExampleFleet(t).useExternalAuthority(t, "", pki.CertificateLifetime) {
		credentials, err := pki.Load(pki.FilesIn(holder.directory))
		require.NoError(t, err)
		require.LessOrEqual(t, time.Until(credentials.Expiry()), time.Hour)
		require.Positive(t, time.Until(credentials.Expiry()))
	}
}

func TestExpiredAuthorityRenewsNothingButCanBeReplaced(t *testing.T) {
	slowtest.SkipIfShort(t)
	fleet, afterExpiry := newExampleFleet(t), time.Now().AddDate(21, 0, 0).Round(0)
	expected := readFiles(t, fleet.directory)
	bubble.Run(t, func(t *testing.T) {
		time.Sleep(time.Until(afterExpiry))
		require.ErrorContains(t, RenewCertificates(fleet.directory), "rotate-ca")
		require.Equal(t, expected, readFiles(t, fleet.directory))
		for _, step := range []pki.RotationStep{pki.RotationPrepare, pki.RotationSwitch, pki.RotationFinish} {
			require.NoError(t, RotateAuthority(fleet.directory, step))
		}
		require.NoError(t, RenewCertificates(fleet.directory))
		require.True(t, getOperatorHolder(fleet.directory).hasCertificate())
	})
}
