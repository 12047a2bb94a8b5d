package pki

import (
	"bytes"
	"cmp"
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"fmt"
	"io/fs"
	"os"
)

// removeByteOrderMarks covers concatenated files too. encoding/pem skips a block that follows such a mark.
func removeByteOrderMarks(content []byte) []byte {
	return bytes.ReplaceAll(content, []byte("\ufeff"), nil)
}

// ParseKeyPair is tls.X509KeyPair for files that may have byte order marks. Of several keys, it takes the certificate's.
func ParseKeyPair(certificatePEM, keyPEM []byte) (tls.Certificate, error) {
	keyPair, _, err := findKeyPair(certificatePEM, keyPEM)
	return keyPair, err
}

// findKeyPair also returns keyPEM without the blocks before the certificate's key.
func findKeyPair(certificatePEM, keyPEM []byte) (keyPair tls.Certificate, remainingPEM []byte, firstError error) {
	for remainingPEM = removeByteOrderMarks(keyPEM); ; {
		keyPair, err := tls.X509KeyPair(removeByteOrderMarks(certificatePEM), remainingPEM)
		if err == nil {
			return keyPair, remainingPEM, nil
		}
		firstError = cmp.Or(firstError, err)
		var block *pem.Block
		if block, remainingPEM = pem.Decode(remainingPEM); block == nil {
			return tls.Certificate{}, nil, firstError
		}
	}
}

// CheckKeyMatches returns an error if the key and the certificate both exist, and are no pair.
func (f *Files) CheckKeyMatches() error {
	certificate, certificateError := os.ReadFile(f.Certificate)
	key, keyError := os.ReadFile(f.Key)
	if err := errors.Join(certificateError, keyError); errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	if _, err := ParseKeyPair(certificate, key); err != nil {
		return fmt.Errorf("%s: %w", f.Key, err)
	}
	return nil
}

// readCertificates returns at least one certificate, or an error.
func readCertificates(path string) (certificates []*x509.Certificate, err error) {
	content, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	for block, rest := pem.Decode(removeByteOrderMarks(content)); block != nil; block, rest = pem.Decode(rest) {
		if block.Type != "CERTIFICATE" {
			continue
		}
		certificate, err := x509.ParseCertificate(block.Bytes)
		if err != nil {
			return nil, fmt.Errorf("%s: %w", path, err)
		}
		certificates = append(certificates, certificate)
	}
	if len(certificates) == 0 {
		return nil, fmt.Errorf("%s has no PEM certificate", path)
	}
	return certificates, nil
}
