package cluster

import (
	"crypto"
	"crypto/rand"
	"crypto/rsa"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"fmt"
	"net"
	"os"
	"time"

	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/lab/process"
)

const (
	clientCertificateFile = "client-tls.crt"
	clientKeyFile         = "client-tls.key"
	// clientKeyBitCount is that of most public certificates. Its signature is most of a handshake's cost.
	clientKeyBitCount         = 2048
	clientCertificateLifetime = 365 * 24 * time.Hour
)

// GetClientCAPath returns the file with the routers' certificate, or "" without the topology's client_tls.
func (c *Cluster) GetClientCAPath() string {
	if !c.topology.HasClientTLS {
		return ""
	}
	return c.getPath(clientCertificateFile)
}

func (c *Cluster) saveClientCertificate(addresses []string) error {
	key, err := rsa.GenerateKey(rand.Reader, clientKeyBitCount)
	if err != nil {
		return err
	}
	return SaveClientCertificate(c.getPath(clientCertificateFile), c.getPath(clientKeyFile), key, addresses)
}

// SaveClientCertificate writes key, and one self-signed certificate for the client addresses of all routers.
func SaveClientCertificate(certificatePath, keyPath string, key crypto.Signer, addresses []string) error {
	template := &x509.Certificate{NotBefore: time.Now().Add(-time.Hour), NotAfter: time.Now().Add(clientCertificateLifetime), DNSNames: []string{"localhost"}}
	for _, address := range addresses {
		host, _, _ := net.SplitHostPort(address)
		template.IPAddresses = append(template.IPAddresses, net.ParseIP(host))
	}
	certificate, err := x509.CreateCertificate(rand.Reader, template, template, key.Public(), key)
	if err != nil {
		return fmt.Errorf("create the routers' certificate: %w", err)
	}
	encodedKey, err := x509.MarshalPKCS8PrivateKey(key)
	if err != nil {
		return fmt.Errorf("encode the routers' key: %w", err)
	}
	save := func(path, blockType string, content []byte) error {
		return os.WriteFile(path, pem.EncodeToMemory(&pem.Block{Type: blockType, Bytes: content}), 0o600)
	}
	return errors.Join(save(certificatePath, "CERTIFICATE", certificate), save(keyPath, "PRIVATE KEY", encodedKey))
}

// reserveRouterCores must precede the start of any process.
func (c *Cluster) reserveRouterCores() error {
	for _, node := range c.topology.Nodes() {
		if node.Role != core.RoleRouter || c.topology.RouterCoreCount == 0 {
			continue
		}
		cores, release, err := process.ReserveCores(c.topology.RouterCoreCount)
		if err != nil {
			return fmt.Errorf("router_cores of %s: %w", node.Name, err)
		}
		c.reservedCores[node.Name], c.cleanups = cores, append(c.cleanups, release)
	}
	return nil
}
