package pki_test

import (
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/asn1"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/gulmora/gulmora/internal/net/pki"
)

func TestOnlyANumericQualifierIsTheGenerationOfANode(t *testing.T) {
	for qualifier, expectedGeneration := range map[string]uint64{"17": 17, "Zm9v": 0, "99999999999999999999": 0} {
		names := []pkix.AttributeTypeAndValue{{Type: asn1.ObjectIdentifier{2, 5, 4, 46}, Value: qualifier}}
		subject := pkix.Name{CommonName: "east-worker", OrganizationalUnit: []string{"worker"}, Locality: []string{"east"}, Names: names}
		identity, err := pki.ParseIdentity(&x509.Certificate{Subject: subject})
		require.NoError(t, err, qualifier)
		require.Equal(t, expectedGeneration, identity.Generation, qualifier)
	}
}
