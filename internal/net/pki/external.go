package pki

import (
	"crypto/x509"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"strings"
)

// ErrExternalFiles refuses to replace a key or certificate that no fleet authority has issued.
var ErrExternalFiles = errors.New("it is not from the fleet directory's authority, so gulmora does not replace it")

// isExternal is false for the certificates of earlier and later authorities of a rotation too.
func (a *Authority) isExternal(certificate *x509.Certificate) bool {
	issuerName := certificate.Issuer.CommonName
	return !strings.HasPrefix(issuerName, authorityNamePrefix) && issuerName != a.signer.Leaf.Subject.CommonName
}

// CheckReplaceable returns nil if files has no key and no certificate, or ones that Issue wrote.
func (a *Authority) CheckReplaceable(files Files) error {
	chain, err := readCertificates(files.Certificate)
	switch {
	case errors.Is(err, fs.ErrNotExist) && fileExists(files.Key):
		return fmt.Errorf("%s has no certificate: %w; add %s, or move the key away", files.Key, ErrExternalFiles, files.Certificate)
	case errors.Is(err, fs.ErrNotExist):
		return nil
	case err != nil:
		return fmt.Errorf("%w; correct the file, or move it and its key away", err)
	case a.isExternal(chain[0]):
		return fmt.Errorf("%s is signed by %q: %w; get a new one from that authority, or move it and its key away", files.Certificate, chain[0].Issuer, ErrExternalFiles)
	}
	return nil
}

// IsDistrustedBy reports whether files trusts only external authorities.
func (a *Authority) IsDistrustedBy(files Files) bool {
	trusted, _ := readCertificates(files.CA)
	return len(trusted) > 0 && !slices.ContainsFunc(trusted, func(certificate *x509.Certificate) bool { return !a.isExternal(certificate) })
}

// buildTrust returns the bundle, and the external authorities that files already trusts.
func (a *Authority) buildTrust(files Files) []byte {
	bundle := slices.Clone(a.bundle)
	trusted, _ := readCertificates(files.CA)
	for _, certificate := range trusted {
		if a.isExternal(certificate) && !certificate.Equal(a.signer.Leaf) {
			bundle = append(bundle, encodeCertificate(certificate.Raw)...)
		}
	}
	return bundle
}
