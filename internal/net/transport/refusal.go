package transport

import (
	"crypto/tls"
	"errors"
	"regexp"
)

// IsCertificateRefusal reports whether err includes a TLS handshake in which one side refused the other's certificate.
func IsCertificateRefusal(err error) bool {
	_, isLocal := errors.AsType[*tls.CertificateVerificationError](err)
	// The type of a peer's alert is not exported.
	return isLocal || err != nil && certificateAlertPattern.MatchString(err.Error())
}

var certificateAlertPattern = regexp.MustCompile(`remote error: tls: [a-z ]*certificate`)
