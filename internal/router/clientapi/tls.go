package clientapi

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"slices"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/gulmora/gulmora/internal/core/backoff"
	"github.com/gulmora/gulmora/internal/file/reload"
	"github.com/gulmora/gulmora/internal/net/pki"
)

// A renewal is overdue in the last quarter of a certificate's lifetime, and at most maxOverduePeriod
// before its expiry. certbot and cert-manager renew when a third is left.
const (
	overdueLifetimeDivisor = 4
	maxOverduePeriod       = 30 * 24 * time.Hour
)

// Certificate is what a router shows to clients. New connections use changed files without a restart.
type Certificate struct {
	pair *reload.Value[*tls.Certificate]
	// firstToExpire is in the chain of pair. Reading it never waits for a disk.
	firstToExpire atomic.Pointer[x509.Certificate]
}

// LoadCertificate reads two PEM files, and registers the metric of their expiry.
func LoadCertificate(certificatePath, keyPath string, metrics prometheus.Registerer) (_ *Certificate, err error) {
	loaded := &Certificate{}
	if loaded.pair, err = reload.Open(loaded.parsePair, certificatePath, keyPath); err != nil {
		return nil, err
	}
	promauto.With(metrics).NewGaugeFunc(prometheus.GaugeOpts{
		Name: "gulmora_router_client_certificate_expiry_timestamp_seconds",
		Help: "Unix time at which the certificate of client_tls, or another in its chain, expires.",
	}, func() float64 { return float64(loaded.firstToExpire.Load().NotAfter.Unix()) })
	return loaded, nil
}

func (c *Certificate) parsePair(contents [][]byte) (*tls.Certificate, error) {
	pair, err := pki.ParseKeyPair(contents[0], contents[1])
	if err != nil {
		return nil, err
	}
	chain := []*x509.Certificate{pair.Leaf}
	for _, encoded := range pair.Certificate[1:] {
		// Clients may accept what package x509 does not, such as a negative serial number.
		if authority, err := x509.ParseCertificate(encoded); err == nil {
			chain = append(chain, authority)
		}
	}
	c.firstToExpire.Store(slices.MinFunc(chain, func(a, b *x509.Certificate) int { return a.NotAfter.Compare(b.NotAfter) }))
	return &pair, nil
}

// PollFiles notices a renewal at a router that has no handshakes, until ctx ends. A hung disk can block it.
func (c *Certificate) PollFiles(ctx context.Context) {
	for backoff.Sleep(ctx, reload.CheckInterval) == nil {
		c.pair.Get()
	}
}

// GetRemainingTime returns the time until the expiry, which is negative afterwards.
func (c *Certificate) GetRemainingTime() (remaining time.Duration, isRenewalOverdue bool) {
	first := c.firstToExpire.Load()
	remaining = time.Until(first.NotAfter)
	return remaining, remaining < min(first.NotAfter.Sub(first.NotBefore)/overdueLifetimeDivisor, maxOverduePeriod)
}

// NewTLSConfig returns the value for Options.TLS.
func (c *Certificate) NewTLSConfig() *tls.Config {
	return &tls.Config{
		MinVersion:     tls.VersionTLS12,
		NextProtos:     []string{"h2", "http/1.1"},
		GetCertificate: func(*tls.ClientHelloInfo) (*tls.Certificate, error) { return c.pair.Get(), nil },
		// Each record is one write, and coalesced tokens must not be split into several.
		DynamicRecordSizingDisabled: true,
	}
}
