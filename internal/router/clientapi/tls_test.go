package clientapi

import (
	"crypto/ed25519"
	"crypto/rand"
	"crypto/x509"
	"encoding/pem"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"

	"github.com/gulmora/gulmora/internal/core/bubble"
	"github.com/gulmora/gulmora/internal/file/reload"
)

const day = 24 * time.Hour

// writeChain writes a key, and one certificate for each of lifetimes, which start now.
func writeChain(t *testing.T, path string, lifetimes ...time.Duration) {
	publicKey, key, err := ed25519.GenerateKey(nil)
	require.NoError(t, err)
	encoded, err := x509.MarshalPKCS8PrivateKey(key)
	require.NoError(t, err)
	content := pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: encoded})
	for _, lifetime := range lifetimes {
		template := &x509.Certificate{NotBefore: time.Now(), NotAfter: time.Now().Add(lifetime)}
		encoded, err = x509.CreateCertificate(rand.Reader, template, template, publicKey, key)
		require.NoError(t, err)
		content = append(content, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: encoded})...)
	}
	require.NoError(t, os.WriteFile(path, content, 0o600))
}

func TestRenewalIsOverdueBeforeTheFirstExpiryInTheChain(t *testing.T) {
	for _, test := range []struct {
		lifetimes               []time.Duration
		overdueAge, expectedAge time.Duration
	}{
		{[]time.Duration{80 * day}, 60 * day, 80 * day},
		{[]time.Duration{4 * day, 700 * day}, 3 * day, 4 * day},
		{[]time.Duration{700 * day, 400 * day}, 370 * day, 400 * day},
	} {
		bubble.Run(t, func(t *testing.T) {
			path, metrics := filepath.Join(t.TempDir(), "api.pem"), prometheus.NewRegistry()
			writeChain(t, path, test.lifetimes...)
			certificate, err := LoadCertificate(path, path, metrics)
			require.NoError(t, err)
			requireState := func(expectedRemaining time.Duration, expectsOverdue bool) {
				remaining, isOverdue := certificate.GetRemainingTime()
				require.Equal(t, []any{expectedRemaining, expectsOverdue}, []any{remaining, isOverdue}, test.lifetimes)
				families, err := metrics.Gather()
				require.NoError(t, err)
				require.EqualValues(t, time.Now().Add(remaining).Unix(), families[0].GetMetric()[0].GetGauge().GetValue())
			}
			time.Sleep(test.overdueAge - time.Hour)
			requireState(test.expectedAge-test.overdueAge+time.Hour, false)
			time.Sleep(2 * time.Hour)
			requireState(test.expectedAge-test.overdueAge-time.Hour, true)
			time.Sleep(test.expectedAge - test.overdueAge)
			requireState(-time.Hour, true)

			go certificate.PollFiles(t.Context())
			writeChain(t, path, day)
			time.Sleep(2 * reload.CheckInterval)
			requireState(day-2*reload.CheckInterval, false)
		})
	}
}
