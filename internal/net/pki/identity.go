// Package pki issues and loads the certificates with which nodes and operators
// authenticate each other.
package pki

import (
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/asn1"
	"fmt"
	"slices"
	"strconv"
	"time"

	"github.com/gulmora/gulmora/internal/core"
)

// Identity is what a certificate says about its holder. The subject holds it:
// Name is the common name, Role the organizational unit, Site the locality and
// Generation the attribute serialNumber, or dnQualifier for a node.
type Identity struct {
	Name core.NodeName
	Role core.Role
	// Site is empty for an operator.
	Site core.SiteName
	// Generation is 0, unless Name was revoked before the certificate was issued. See Revocations.
	Generation uint64
}

// IdentityOf returns the Identity that member's certificate has, without the generation.
func IdentityOf(member core.Member) Identity {
	return Identity{Name: member.Name, Role: member.Role, Site: member.Site}
}

// ParseIdentity reads the Identity from a certificate that is already verified.
func ParseIdentity(certificate *x509.Certificate) (Identity, error) {
	subject := certificate.Subject
	if len(subject.OrganizationalUnit) != 1 || len(subject.Locality) > 1 {
		return Identity{}, fmt.Errorf("certificate subject %q needs one role (OU) and at most one site (L)", subject)
	}
	identity := Identity{Name: core.NodeName(subject.CommonName), Role: core.Role(subject.OrganizationalUnit[0])}
	if len(subject.Locality) == 1 {
		identity.Site = core.SiteName(subject.Locality[0])
	}
	for _, attribute := range subject.Names {
		if !attribute.Type.Equal(identity.getGenerationAttribute()) {
			continue
		}
		// An external authority may put other text in a node's dnQualifier, which then has generation 0.
		if generation, err := strconv.ParseUint(fmt.Sprint(attribute.Value), 10, 64); err == nil {
			identity.Generation = generation
		} else if !identity.Role.IsNode() {
			return Identity{}, fmt.Errorf("generation of %s: %w", identity, err)
		}
	}
	if IsJoined(certificate) && !slices.Contains(joinedRoles, identity.Role) {
		return Identity{}, fmt.Errorf("the certificate of %s is signed by the issuer for workers, routers and join tokens", identity)
	}
	return identity, identity.validate()
}

// ReadIdentity returns the Identity in files, even if the certificate has expired or its key is missing.
func ReadIdentity(files Files) (Identity, error) {
	chain, err := readCertificates(files.Certificate)
	if err != nil {
		return Identity{}, err
	}
	return ParseIdentity(chain[0])
}

// HasExpired reports whether files has a certificate that is no longer valid.
func HasExpired(files Files) bool {
	chain, err := readCertificates(files.Certificate)
	return err == nil && time.Now().After(chain[0].NotAfter)
}

// HasSameHolder reports whether other differs at most in its generation.
func (i Identity) HasSameHolder(other Identity) bool {
	i.Generation = other.Generation
	return i == other
}

// String returns the role and the name.
func (i Identity) String() string { return fmt.Sprintf("%s %s", i.Role.GetDisplayName(), i.Name) }

func (i Identity) validate() error {
	if i.Role.IsNode() || i.Role.GetJoiningRole() != "" {
		if err := core.ValidateName(i.Site); err != nil {
			return fmt.Errorf("site of %s: %w", i, err)
		}
	} else if !slices.Contains(core.ListViewerRoles(), i.Role) {
		return fmt.Errorf("unknown role %q for %q", i.Role, i.Name)
	}
	return core.ValidateName(i.Name)
}

func (i Identity) buildSubject() pkix.Name {
	subject := pkix.Name{CommonName: string(i.Name), OrganizationalUnit: []string{string(i.Role)}}
	if i.Site != "" {
		subject.Locality = []string{string(i.Site)}
	}
	if i.Generation != 0 {
		subject.ExtraNames = []pkix.AttributeTypeAndValue{{Type: i.getGenerationAttribute(), Value: strconv.FormatUint(i.Generation, 10)}}
	}
	return subject
}

var (
	serialNumberAttribute = asn1.ObjectIdentifier{2, 5, 4, 5}
	dnQualifierAttribute  = asn1.ObjectIdentifier{2, 5, 4, 46}
)

// getGenerationAttribute differs for a node, because one of cluster version 5 does not start with a serialNumber.
func (i Identity) getGenerationAttribute() asn1.ObjectIdentifier {
	if i.Role.IsNode() {
		return dnQualifierAttribute
	}
	return serialNumberAttribute
}
