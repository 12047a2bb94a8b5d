package clientapi

import (
	"crypto/tls"

	"github.com/gulmora/gulmora/internal/file/reload"
	"github.com/gulmora/gulmora/internal/net/pki"
)

// LoadTLSConfig returns the value for Options.TLS. New connections use changed
// files without a restart.
func LoadTLSConfig(certificatePath, keyPath string) (*tls.Config, error) {
	certificate, err := reload.Open(func(contents [][]byte) (*tls.Certificate, error) {
		pair, err := pki.ParseKeyPair(contents[0], contents[1])
		return &pair, err
	}, certificatePath, keyPath)
	if err != nil {
		return nil, err
	}
	return &tls.Config{
		MinVersion:     tls.VersionTLS12,
		NextProtos:     []string{"h2", "http/1.1"},
		GetCertificate: func(*tls.ClientHelloInfo) (*tls.Certificate, error) { return certificate.Get(), nil },
		// Each record is one write, and coalesced tokens must not be split into several.
		DynamicRecordSizingDisabled: true,
	}, nil
}
