package pki

import (
	"bytes"
	"cmp"
	"crypto"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/gulmora/gulmora/internal/file/disk"
)

// generateKey returns a new private key, and its PEM encoding.
func generateKey() (crypto.Signer, []byte, error) {
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	if err != nil {
		return nil, nil, err
	}
	keyPEM, err := encodeKey(key)
	return key, keyPEM, err
}

// EnsureKey creates the private key at path unless it exists, and returns its PKIX public key.
func EnsureKey(path string) ([]byte, error) {
	keyPEM, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		if _, keyPEM, err = generateKey(); err == nil {
			err = writeSecret(path, keyPEM)
		}
	}
	if err != nil {
		return nil, err
	}
	return encodePublicKey(path, keyPEM)
}

// HasNextKey reports whether a key of EnsureNextKey awaits its certificate.
func (f *Files) HasNextKey() bool {
	_, nextKeyPEM, _ := f.readKeys()
	return len(nextKeyPEM) > 0
}

// EnsureNextKey creates a second private key unless one exists, and returns its PKIX public key. Both
// keys are in one file until SaveCertificate, so that the files are a valid pair after any crash.
func (f *Files) EnsureNextKey() ([]byte, error) {
	keyPEM, nextKeyPEM, err := f.readKeys()
	if err == nil && len(nextKeyPEM) == 0 {
		if _, nextKeyPEM, err = generateKey(); err == nil {
			err = writeSecret(f.Key, append(keyPEM, nextKeyPEM...))
		}
	}
	if err := cmp.Or(err, disk.SyncPath(disk.System{}, filepath.Dir(f.Key))); err != nil {
		return nil, err
	}
	return encodePublicKey(f.Key, nextKeyPEM)
}

// readKeys returns the certificate's key, and the key after it if there is one.
func (f *Files) readKeys() (keyPEM, nextKeyPEM []byte, err error) {
	certificate, certificateError := os.ReadFile(f.Certificate)
	keys, err := os.ReadFile(f.Key)
	if err = errors.Join(certificateError, err); err == nil {
		_, keys, err = findKeyPair(certificate, keys)
	}
	if err != nil {
		return nil, nil, err
	}
	block, rest := pem.Decode(keys)
	return pem.EncodeToMemory(block), bytes.TrimSpace(rest), nil
}

// CheckKeysDiffer compares two PKIX public keys by value, because one key can have several encodings.
func CheckKeysDiffer(publicKey, newPublicKey []byte) error {
	key, keyError := x509.ParsePKIXPublicKey(publicKey)
	newKey, newKeyError := x509.ParsePKIXPublicKey(newPublicKey)
	if err := errors.Join(keyError, newKeyError); err != nil {
		return err
	}
	if comparer, canCompare := key.(interface{ Equal(crypto.PublicKey) bool }); !canCompare || comparer.Equal(newKey) {
		return errors.New("new_public_key must differ from the key of the caller's certificate")
	}
	return nil
}

// encodePublicKey returns the PKIX public key of the first private key in keyPEM, which is from path.
func encodePublicKey(path string, keyPEM []byte) ([]byte, error) {
	block, _ := pem.Decode(keyPEM)
	if block == nil {
		return nil, fmt.Errorf("%s has no PEM private key", path)
	}
	key, err := x509.ParsePKCS8PrivateKey(block.Bytes)
	signer, isSigner := key.(crypto.Signer)
	if !isSigner {
		return nil, errors.Join(fmt.Errorf("%s has no PKCS #8 signing key", path), err)
	}
	return x509.MarshalPKIXPublicKey(signer.Public())
}

func encodeKey(key crypto.Signer) ([]byte, error) {
	der, err := x509.MarshalPKCS8PrivateKey(key)
	return pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: der}), err
}

func encodeCertificate(der []byte) []byte {
	return pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: der})
}

func writeSecret(path string, content []byte) error {
	if err := os.MkdirAll(filepath.Dir(path), 0o700); err != nil {
		return err
	}
	return disk.UpdateFile(path, content, 0o600)
}
