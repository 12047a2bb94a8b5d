package pki

import (
	"crypto/ed25519"
	"crypto/hkdf"
	"crypto/rand"
	"crypto/sha256"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"math/big"
	"os"
	"path/filepath"
	"slices"

	"github.com/gulmora/gulmora/internal/core"
)

// workerIssuerFile is beside a control node's private key.
const workerIssuerFile = "worker-issuer.pem"

// joinedRoles are those that a worker issuer may sign. A node of cluster version 5 accepts only the first.
var joinedRoles = []core.Role{core.RoleWorker, core.RoleRouter, core.RoleJoiner, core.RoleRouterJoiner}

// deriveWorkerIssuer returns the certificate and key, as PEM, with which control
// nodes sign the certificates of joining nodes, and of join tokens.
//
// The issuer is a second root, because authority has a path length of 0. It is a
// function of authority, so it needs no storage and is replaced by a rotation.
// Ed25519 signatures are deterministic, which keeps the certificate identical too.
func deriveWorkerIssuer(authority tls.Certificate) (certificatePEM, keyPEM []byte, err error) {
	secret, err := x509.MarshalPKCS8PrivateKey(authority.PrivateKey)
	if err != nil {
		return nil, nil, err
	}
	seed, err := hkdf.Key(sha256.New, secret, nil, "gulmora worker issuer", ed25519.SeedSize)
	if err != nil {
		return nil, nil, err
	}
	key := ed25519.NewKeyFromSeed(seed)
	template := newAuthorityTemplate(pkix.Name{CommonName: authority.Leaf.Subject.CommonName, OrganizationalUnit: []string{string(core.RoleWorker)}})
	template.SerialNumber, template.NotBefore, template.NotAfter = big.NewInt(1), authority.Leaf.NotBefore, authority.Leaf.NotAfter
	certificate, err := x509.CreateCertificate(rand.Reader, template, template, key.Public(), key)
	if err != nil {
		return nil, nil, err
	}
	keyPEM, err = encodeKey(key)
	return encodeCertificate(certificate), keyPEM, err
}

func getWorkerIssuerPath(files Files) string {
	return filepath.Join(filepath.Dir(files.Key), workerIssuerFile)
}

// LoadWorkerIssuer reads the issuer that belongs to a control node's files. Nodes
// refuse its signature on a certificate of a control node, an origin or an operator.
func LoadWorkerIssuer(files Files) (*Authority, error) {
	path := getWorkerIssuerPath(files)
	signer, err := tls.LoadX509KeyPair(path, path)
	if err != nil {
		return nil, err
	}
	bundle, err := os.ReadFile(files.CA)
	return &Authority{signer: signer, bundle: bundle}, err
}

// HasName reports whether the authority's signatures have the DER-encoded name as their issuer.
func (a *Authority) HasName(name []byte) bool { return slices.Equal(a.signer.Leaf.RawSubject, name) }

// IsJoined reports whether a worker issuer signed a certificate that is already verified.
func IsJoined(certificate *x509.Certificate) bool {
	return slices.Contains(certificate.Issuer.OrganizationalUnit, string(core.RoleWorker))
}
