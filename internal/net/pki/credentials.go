package pki

import (
	"crypto/sha256"
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/gulmora/gulmora/internal/file/disk"
	"github.com/gulmora/gulmora/internal/file/reload"
)

// Files names the PEM files of one holder.
type Files struct {
	CA          string `json:"ca"          yaml:"ca"`
	Certificate string `json:"certificate" yaml:"certificate"`
	Key         string `json:"key"         yaml:"key"`
}

// FilesIn returns the paths that Authority.Issue writes in directory.
func FilesIn(directory string) Files {
	return Files{
		CA:          filepath.Join(directory, "ca.crt"),
		Certificate: filepath.Join(directory, "tls.crt"),
		Key:         filepath.Join(directory, "tls.key"),
	}
}

// GetPaths returns a pointer to each path.
func (f *Files) GetPaths() []*string { return []*string{&f.CA, &f.Certificate, &f.Key} }

// SaveCertificate replaces the certificate and the trusted authorities. If the certificate
// is for the key of EnsureNextKey, it then deletes the earlier key.
func (f *Files) SaveCertificate(certificate, authorities []byte) error {
	keys, err := os.ReadFile(f.Key)
	if err == nil {
		_, keys, err = findKeyPair(certificate, keys)
	}
	if err != nil {
		return fmt.Errorf("the new certificate does not fit %s: %w", f.Key, err)
	}
	if err := disk.UpdateFile(f.CA, authorities, 0o644); err != nil {
		return err
	}
	if err := disk.UpdateFile(f.Certificate, certificate, 0o644); err != nil {
		return err
	}
	if err := disk.SyncPath(disk.System{}, filepath.Dir(f.Certificate)); err != nil {
		return err
	}
	return writeSecret(f.Key, keys)
}

// PEM is the content of a holder's Files.
type PEM struct {
	CA          string `yaml:"ca"`
	Certificate string `yaml:"certificate"`
	Key         string `yaml:"key"`
}

// Credentials are a holder's key, certificate and trusted authorities. New
// connections use replaced files without a restart.
type Credentials struct {
	identity    Identity // Fixed by the first load.
	getMaterial func() material
	revocations atomic.Pointer[Revocations]
	// connections maps a weak.Pointer[tls.Conn] to the Identity of its peer.
	connections sync.Map
}

type material struct {
	keyPair     tls.Certificate
	authorities *x509.CertPool
	roots       []*x509.Certificate // The content of authorities.
	expiry      time.Time
}

// Load reads files and checks that the certificate is trusted and current.
func Load(files Files) (*Credentials, error) {
	credentials := &Credentials{}
	value, err := reload.Open(credentials.parseMaterial, files.CA, files.Certificate, files.Key)
	if err != nil {
		return nil, fmt.Errorf("load TLS credentials: %w", err)
	}
	credentials.getMaterial = value.Get
	return credentials, nil
}

// Parse is Load for credentials that have no files.
func Parse(content PEM) (*Credentials, error) {
	credentials := &Credentials{}
	parsed, err := credentials.parseMaterial([][]byte{[]byte(content.CA), []byte(content.Certificate), []byte(content.Key)})
	if err != nil {
		return nil, err
	}
	credentials.getMaterial = func() material { return parsed }
	return credentials, nil
}

func (c *Credentials) parseMaterial(contents [][]byte) (material, error) {
	authorities := x509.NewCertPool()
	hasCertificate := authorities.AppendCertsFromPEM(removeByteOrderMarks(contents[0]))
	if !hasCertificate {
		return material{}, errors.New("the CA file has no PEM certificate")
	}
	keyPair, err := ParseKeyPair(contents[1], contents[2])
	if err != nil {
		return material{}, err
	}
	options := x509.VerifyOptions{Roots: authorities, Intermediates: x509.NewCertPool(), KeyUsages: []x509.ExtKeyUsage{x509.ExtKeyUsageClientAuth}}
	for _, intermediate := range keyPair.Certificate[1:] {
		options.Intermediates.AppendCertsFromPEM(encodeCertificate(intermediate))
	}
	chains, err := keyPair.Leaf.Verify(options)
	if err != nil {
		return material{}, err
	}
	identity, err := ParseIdentity(keyPair.Leaf)
	if err != nil {
		return material{}, err
	}
	if identity.Role.IsNode() {
		options.DNSName, options.KeyUsages = serverName, []x509.ExtKeyUsage{x509.ExtKeyUsageServerAuth}
		if _, err := keyPair.Leaf.Verify(options); err != nil {
			return material{}, fmt.Errorf("the certificate of %s is not valid for a server: %w", identity, err)
		}
	}
	if c.identity == (Identity{}) {
		c.identity = identity
	} else if !identity.HasSameHolder(c.identity) {
		return material{}, fmt.Errorf("the new certificate is for %s, expected %s", identity, c.identity)
	}
	return material{keyPair: keyPair, authorities: authorities, roots: parseRoots(contents[0]), expiry: computeExpiry(chains)}, nil
}

// computeExpiry returns the time after which each of chains has an expired certificate.
func computeExpiry(chains [][]*x509.Certificate) (expiry time.Time) {
	for _, chain := range chains {
		earliest := slices.MinFunc(chain, func(a, b *x509.Certificate) int { return a.NotAfter.Compare(b.NotAfter) })
		if earliest.NotAfter.After(expiry) {
			expiry = earliest.NotAfter
		}
	}
	return expiry
}

// Identity returns the holder's Identity.
func (c *Credentials) Identity() Identity { return c.identity }

// Expiry returns the time at which the current certificate, or an authority in its chain, expires.
func (c *Credentials) Expiry() time.Time { return c.getMaterial().expiry }

// ListAuthorityIDs identifies the trusted authorities by their public keys.
func (c *Credentials) ListAuthorityIDs() (ids []string) {
	for _, root := range c.listRoots() {
		ids = append(ids, fmt.Sprintf("%x", sha256.Sum256(root.RawSubjectPublicKeyInfo)))
	}
	return ids
}

// PrecedesAuthorities reports whether every trusted authority was created after instant.
// It is false with an external authority, whose key may be older than its certificate.
func (c *Credentials) PrecedesAuthorities(instant time.Time) bool {
	roots := c.listRoots()
	return len(roots) > 0 && !slices.ContainsFunc(roots, func(root *x509.Certificate) bool {
		return !strings.HasPrefix(root.Subject.CommonName, authorityNamePrefix) || !instant.Before(root.NotBefore.Add(backdating))
	})
}

// TrustsSignerOf reports whether a trusted authority signed the certificate in files, which may have expired.
func (c *Credentials) TrustsSignerOf(files Files) bool {
	chain, err := readCertificates(files.Certificate)
	return err == nil && slices.ContainsFunc(c.listRoots(), func(root *x509.Certificate) bool { return chain[len(chain)-1].CheckSignatureFrom(root) == nil })
}

func (c *Credentials) listRoots() []*x509.Certificate {
	if c.getMaterial == nil {
		return nil
	}
	return c.getMaterial().roots
}

func parseRoots(bundle []byte) (roots []*x509.Certificate) {
	for block, rest := pem.Decode(removeByteOrderMarks(bundle)); block != nil; block, rest = pem.Decode(rest) {
		if certificate, err := x509.ParseCertificate(block.Bytes); err == nil {
			roots = append(roots, certificate)
		}
	}
	return roots
}

// IsJoined reports whether the holder is a node that joined with a token.
func (c *Credentials) IsJoined() bool { return IsJoined(c.getMaterial().keyPair.Leaf) }

// NewTLSConfig returns a mutual TLS 1.3 configuration for either end of one connection.
func (c *Credentials) NewTLSConfig(protocols ...string) *tls.Config {
	current := c.getMaterial()
	return &tls.Config{
		MinVersion:                  tls.VersionTLS13,
		Certificates:                []tls.Certificate{current.keyPair},
		RootCAs:                     current.authorities,
		ClientCAs:                   current.authorities,
		ClientAuth:                  tls.RequireAndVerifyClientCert,
		ServerName:                  serverName,
		NextProtos:                  protocols,
		SessionTicketsDisabled:      true,
		DynamicRecordSizingDisabled: true,
	}
}
