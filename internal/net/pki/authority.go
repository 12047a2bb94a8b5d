package pki

import (
	"crypto/ecdsa"
	"crypto/elliptic"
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
	"time"

	"github.com/google/renameio/v2"
)

const (
	// CertificateLifetime is how long a node or operator certificate is valid.
	CertificateLifetime = 2 * 365 * 24 * time.Hour
	authorityLifetime   = 10 * CertificateLifetime
	// backdating lets a machine whose wall clock is behind accept a new certificate.
	backdating = 30 * 24 * time.Hour
	// serverName is the DNS name of every node certificate. Dialers compare the
	// peer's Identity, so a certificate does not depend on an address.
	serverName = "node.gulmora.internal"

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
	bundle []byte // The PEM certificates of every trusted authority.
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
	certificate, key, err := generateKeyPair(&x509.Certificate{
		Subject:               pkix.Name{CommonName: "gulmora fleet authority " + rand.Text()[:8]},
		NotAfter:              time.Now().Add(authorityLifetime),
		KeyUsage:              x509.KeyUsageCertSign,
		IsCA:                  true,
		BasicConstraintsValid: true,
		MaxPathLenZero:        true,
	}, nil)
	if err != nil {
		return err
	}
	return writeSecret(path, append(certificate, key...))
}

// LoadAuthority reads the authority in directory.
func LoadAuthority(directory string) (*Authority, error) {
	authority := &Authority{}
	for _, name := range []string{currentAuthorityFile, nextAuthorityFile, previousAuthorityFile} {
		path := filepath.Join(directory, name)
		keyPair, err := tls.LoadX509KeyPair(path, path)
		if name == currentAuthorityFile {
			authority.signer = keyPair
		} else if errors.Is(err, fs.ErrNotExist) {
			continue
		}
		if err != nil {
			return nil, fmt.Errorf("load certificate authority: %w", err)
		}
		authority.bundle = append(authority.bundle, encodeCertificate(keyPair.Leaf.Raw)...)
	}
	return authority, nil
}

// Issue writes a new key and certificate for identity, and the trusted
// authorities, to FilesIn(directory).
func (a *Authority) Issue(directory string, identity Identity) (Files, error) {
	if err := identity.validate(); err != nil {
		return Files{}, err
	}
	template := &x509.Certificate{
		Subject:     identity.buildSubject(),
		NotAfter:    time.Now().Add(CertificateLifetime),
		KeyUsage:    x509.KeyUsageDigitalSignature,
		ExtKeyUsage: []x509.ExtKeyUsage{x509.ExtKeyUsageClientAuth},
	}
	if identity.Role.IsNode() {
		template.DNSNames = []string{serverName}
		template.ExtKeyUsage = append(template.ExtKeyUsage, x509.ExtKeyUsageServerAuth)
	}
	certificate, key, err := generateKeyPair(template, &a.signer)
	if err != nil {
		return Files{}, fmt.Errorf("issue certificate for %s: %w", identity, err)
	}
	files := FilesIn(directory)
	return files, errors.Join(
		writeSecret(files.Key, key),
		renameio.WriteFile(files.Certificate, certificate, 0o644),
		renameio.WriteFile(files.CA, a.bundle, 0o644),
	)
}

// generateKeyPair returns template's certificate and its new key as PEM. A nil signer makes it self-signed.
func generateKeyPair(template *x509.Certificate, signer *tls.Certificate) (certificatePEM, keyPEM []byte, err error) {
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	if err != nil {
		return nil, nil, err
	}
	if signer == nil {
		signer = &tls.Certificate{Leaf: template, PrivateKey: key}
	}
	template.NotBefore = time.Now().Add(-backdating)
	certificateDER, err := x509.CreateCertificate(rand.Reader, template, signer.Leaf, key.Public(), signer.PrivateKey)
	if err != nil {
		return nil, nil, err
	}
	keyDER, err := x509.MarshalPKCS8PrivateKey(key)
	return encodeCertificate(certificateDER), pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: keyDER}), err
}

func encodeCertificate(der []byte) []byte {
	return pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: der})
}

func writeSecret(path string, content []byte) error {
	if err := os.MkdirAll(filepath.Dir(path), 0o700); err != nil {
		return err
	}
	return renameio.WriteFile(path, content, 0o600)
}
