package pki

import (
	"bytes"
	"cmp"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/file/disk"
)

const (
	// CertificateLifetime is how long a node or operator certificate is valid.
	CertificateLifetime = 2 * 365 * 24 * time.Hour
	// AuthorityLifetime is how long an authority is valid, and so the longest that any certificate is.
	AuthorityLifetime = 10 * CertificateLifetime
	// backdating lets a machine whose wall clock is behind accept a new certificate.
	backdating = 30 * 24 * time.Hour
	// serverName is the DNS name of every node certificate. Dialers compare the
	// peer's Identity, so a certificate does not depend on an address.
	serverName = "node.gulmora.internal"

	// authorityNamePrefix starts the common name of every authority and worker issuer that this package creates.
	authorityNamePrefix = "gulmora fleet authority "

	currentAuthorityFile  = "current.pem"
	nextAuthorityFile     = "next.pem"
	previousAuthorityFile = "previous.pem"
)

// Authority is a fleet's certificate authority.
//
// Its directory has one PEM file, of certificate and key, for each trusted
// authority: current.pem signs, and the others exist only during a rotation.
type Authority struct {
	signer tls.Certificate
	bundle []byte // The PEM certificates of every trusted authority, and of their worker issuers.
}

// CreateAuthority writes a new authority to directory, unless it already has one, and loads it.
func CreateAuthority(directory string) (*Authority, error) {
	if err := createAuthorityFile(filepath.Join(directory, currentAuthorityFile)); err != nil {
		return nil, fmt.Errorf("create certificate authority: %w", err)
	}
	return LoadAuthority(directory)
}

func createAuthorityFile(path string) error {
	if fileExists(path) {
		return nil
	}
	key, keyPEM, err := generateKey()
	if err != nil {
		return err
	}
	template := newAuthorityTemplate(pkix.Name{CommonName: authorityNamePrefix + rand.Text()[:8]})
	certificate, err := x509.CreateCertificate(rand.Reader, template, template, key.Public(), key)
	if err != nil {
		return err
	}
	return writeAuthorityFile(path, append(encodeCertificate(certificate), keyPEM...))
}

// writeAuthorityFile is durable when it returns, because nodes may then get certificates that only its key can renew.
func writeAuthorityFile(path string, content []byte) error {
	return cmp.Or(writeSecret(path, content), disk.SyncPath(disk.System{}, filepath.Dir(path)))
}

func newAuthorityTemplate(subject pkix.Name) *x509.Certificate {
	return &x509.Certificate{
		Subject:               subject,
		NotBefore:             time.Now().Add(-backdating),
		NotAfter:              time.Now().Add(AuthorityLifetime),
		KeyUsage:              x509.KeyUsageCertSign,
		IsCA:                  true,
		BasicConstraintsValid: true,
		MaxPathLenZero:        true,
	}
}

// LoadAuthority reads the authority in directory.
func LoadAuthority(directory string) (*Authority, error) {
	return loadAuthorityFiles(directory, currentAuthorityFile, nextAuthorityFile, previousAuthorityFile)
}

// loadAuthorityFiles signs with the first of names. The others are trusted if they exist.
func loadAuthorityFiles(directory string, names ...string) (*Authority, error) {
	authority := &Authority{}
	for index, name := range names {
		path := filepath.Join(directory, name)
		keyPair, err := tls.LoadX509KeyPair(path, path)
		if index == 0 {
			authority.signer = keyPair
		} else if errors.Is(err, fs.ErrNotExist) {
			continue
		}
		if err != nil {
			return nil, fmt.Errorf("load certificate authority: %w", err)
		}
		issuer, _, err := deriveWorkerIssuer(keyPair)
		if err != nil {
			return nil, fmt.Errorf("derive the worker issuer of %s: %w", path, err)
		}
		authority.bundle = slices.Concat(authority.bundle, encodeCertificate(keyPair.Leaf.Raw), issuer)
	}
	return authority, nil
}

// GetBundle returns the PEM certificates that the fleet trusts.
func (a *Authority) GetBundle() []byte { return a.bundle }

// GetExpiry returns the time after which no certificate that the authority has signed is valid.
func (a *Authority) GetExpiry() time.Time { return a.signer.Leaf.NotAfter }

// Issue writes a new key and certificate for identity to FilesIn(directory), with the trusted authorities.
// It changes nothing if CheckReplaceable fails.
func (a *Authority) Issue(directory string, identity Identity) (Files, error) {
	files := FilesIn(directory)
	issued, err := a.Generate(identity, CertificateLifetime)
	if err := cmp.Or(err, a.CheckReplaceable(files)); err != nil {
		return Files{}, err
	}
	// The certificate is first, because CheckReplaceable takes a key without one for the operator's own.
	if err := cmp.Or(os.MkdirAll(directory, 0o700), disk.UpdateFile(files.Certificate, []byte(issued.Certificate), 0o644)); err != nil {
		return Files{}, err
	}
	return files, errors.Join(writeSecret(files.Key, []byte(issued.Key)), a.saveTrust(files, identity.Role))
}

// UpdateTrust adds what is missing to the files of an existing certificate. It changes
// nothing if they trust another authority, as those from an operator's own authority do.
func (a *Authority) UpdateTrust(files Files, role core.Role) error {
	trusted, err := os.ReadFile(files.CA)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	for block, rest := pem.Decode(removeByteOrderMarks(trusted)); block != nil; block, rest = pem.Decode(rest) {
		if !bytes.Contains(a.bundle, encodeCertificate(block.Bytes)) {
			return nil
		}
	}
	return a.saveTrust(files, role)
}

// saveTrust writes the trusted authorities and, for a control node, the worker issuer.
func (a *Authority) saveTrust(files Files, role core.Role) error {
	if err := disk.UpdateFile(files.CA, a.buildTrust(files), 0o644); err != nil || role != core.RoleControl {
		return err
	}
	certificate, key, err := deriveWorkerIssuer(a.signer)
	if err != nil {
		return err
	}
	return writeSecret(getWorkerIssuerPath(files), append(certificate, key...))
}

// Generate returns a new key, and its certificate for identity.
func (a *Authority) Generate(identity Identity, lifetime time.Duration) (PEM, error) {
	return GenerateWith(func(publicKey []byte) (certificate, authorities []byte, err error) {
		certificate, err = a.Sign(identity, publicKey, lifetime)
		return certificate, a.bundle, err
	})
}

// GenerateWith returns a new key, and the PEM certificate and authorities that sign returns for its PKIX public key.
func GenerateWith(sign func(publicKey []byte) (certificate, authorities []byte, err error)) (PEM, error) {
	key, keyPEM, err := generateKey()
	if err != nil {
		return PEM{}, err
	}
	publicKey, err := x509.MarshalPKIXPublicKey(key.Public())
	if err != nil {
		return PEM{}, err
	}
	certificate, authorities, err := sign(publicKey)
	return PEM{CA: string(authorities), Certificate: string(certificate), Key: string(keyPEM)}, err
}

// Sign returns a PEM certificate that binds identity to a PKIX public key.
func (a *Authority) Sign(identity Identity, publicKey []byte, lifetime time.Duration) ([]byte, error) {
	key, err := x509.ParsePKIXPublicKey(publicKey)
	if err := errors.Join(identity.validate(), err); err != nil {
		return nil, err
	}
	template := &x509.Certificate{
		Subject:     identity.buildSubject(),
		NotBefore:   time.Now().Add(-backdating),
		NotAfter:    time.Now().Add(lifetime),
		KeyUsage:    x509.KeyUsageDigitalSignature,
		ExtKeyUsage: []x509.ExtKeyUsage{x509.ExtKeyUsageClientAuth},
	}
	if identity.Role.IsNode() {
		template.DNSNames = []string{serverName}
		template.ExtKeyUsage = append(template.ExtKeyUsage, x509.ExtKeyUsageServerAuth)
	}
	certificate, err := x509.CreateCertificate(rand.Reader, template, a.signer.Leaf, key, a.signer.PrivateKey)
	if err != nil {
		return nil, fmt.Errorf("issue certificate for %s: %w", identity, err)
	}
	return encodeCertificate(certificate), nil
}
