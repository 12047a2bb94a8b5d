// Package pki issues and loads the certificates with which nodes and operators
// authenticate each other.
package pki

import (
	"crypto/x509"
	"crypto/x509/pkix"
	"fmt"

	"github.com/gulmora/gulmora/internal/core"
)

// Identity is what a certificate says about its holder. The subject holds it:
// Name is the common name, Role the organizational unit and Site the locality.
type Identity struct {
	Name core.NodeName
	Role core.Role
	// Site is empty for an operator.
	Site core.SiteName
}

// IdentityOf returns the Identity that member's certificate has.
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
	return identity, identity.validate()
}

// String returns the role and the name.
func (i Identity) String() string { return fmt.Sprintf("%s %s", i.Role, i.Name) }

func (i Identity) validate() error {
	if i.Role.IsNode() {
		if err := core.ValidateName(i.Site); err != nil {
			return fmt.Errorf("site of %s: %w", i, err)
		}
	} else if i.Role != core.RoleOperator {
		return fmt.Errorf("unknown role %q for %q", i.Role, i.Name)
	}
	return core.ValidateName(i.Name)
}

func (i Identity) buildSubject() pkix.Name {
	subject := pkix.Name{CommonName: string(i.Name), OrganizationalUnit: []string{string(i.Role)}}
	if i.Site != "" {
		subject.Locality = []string{string(i.Site)}
	}
	return subject
}
