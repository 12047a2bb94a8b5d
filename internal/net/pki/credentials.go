package pki

import (
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"path/filepath"
	"time"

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

// Credentials are a holder's key, certificate and trusted authorities. New
// connections use replaced files without a restart.
type Credentials struct {
	identity Identity // Fixed by the first load.
	material *reload.Value[material]
}

type material struct {
	keyPair     tls.Certificate
	authorities *x509.CertPool
}

// Load reads files and checks that the certificate is trusted and current.
func Load(files Files) (*Credentials, error) {
	credentials := &Credentials{}
	var err error
	if credentials.material, err = reload.Open(credentials.parseMaterial, files.CA, files.Certificate, files.Key); err != nil {
		return nil, fmt.Errorf("load TLS credentials: %w", err)
	}
	return credentials, nil
}

func (c *Credentials) parseMaterial(contents [][]byte) (material, error) {
	authorities := x509.NewCertPool()
	if !authorities.AppendCertsFromPEM(contents[0]) {
		return material{}, errors.New("the CA file has no PEM certificate")
	}
	keyPair, err := tls.X509KeyPair(contents[1], contents[2])
	if err != nil {
		return material{}, err
	}
	if _, err := keyPair.Leaf.Verify(x509.VerifyOptions{Roots: authorities, KeyUsages: []x509.ExtKeyUsage{x509.ExtKeyUsageClientAuth}}); err != nil {
		return material{}, err
	}
	identity, err := ParseIdentity(keyPair.Leaf)
	if err != nil {
		return material{}, err
	}
	if c.identity == (Identity{}) {
		c.identity = identity
	} else if identity != c.identity {
		return material{}, fmt.Errorf("the new certificate is for %s, expected %s", identity, c.identity)
	}
	return material{keyPair: keyPair, authorities: authorities}, nil
}

// Identity returns the holder's Identity.
func (c *Credentials) Identity() Identity { return c.identity }

// Expiry returns the time at which the current certificate expires.
func (c *Credentials) Expiry() time.Time { return c.material.Get().keyPair.Leaf.NotAfter }

// NewTLSConfig returns a mutual TLS 1.3 configuration for either end of one connection.
func (c *Credentials) NewTLSConfig(protocols ...string) *tls.Config {
	current := c.material.Get()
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
