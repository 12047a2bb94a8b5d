package provision

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/net/pki"
	"github.com/gulmora/gulmora/internal/net/transport"
	"github.com/gulmora/gulmora/internal/provision/clusterfile"
)

var defaultOperator = pki.Identity{Name: "operator", Role: core.RoleOperator}

// certificateHolder is an identity and the directory with its credentials.
type certificateHolder struct {
	identity  pki.Identity
	directory string
}

func getNodeHolder(directory string, member core.Member) certificateHolder {
	holder := certificateHolder{pki.IdentityOf(member), filepath.Join(GetNodeDirectory(directory, member.Name), tlsDirectory)}
	if existing, err := pki.ReadIdentity(pki.FilesIn(holder.directory)); err == nil && existing.Name == member.Name {
		holder.identity.Generation = existing.Generation
	}
	return holder
}

// RaiseNodeGeneration gives member a new key and certificate, unless its certificate has at least generation.
func RaiseNodeGeneration(directory string, member core.Member, generation uint64) error {
	return WithLock(directory, func() error {
		holder := getNodeHolder(directory, member)
		if holder.identity.Generation >= generation {
			return nil
		}
		authority, err := loadAuthority(directory)
		if err != nil {
			return err
		}
		holder.identity.Generation = generation
		if _, err = authority.Issue(holder.directory, holder.identity); errors.Is(err, pki.ErrExternalFiles) {
			return fmt.Errorf("%s is registered, but its removal has revoked its certificate: it needs a new key, and a subject with dnQualifier=%d: %w", holder.identity, generation, err)
		}
		return err
	})
}

func (h certificateHolder) hasCertificate() bool {
	existing, err := pki.Load(pki.FilesIn(h.directory))
	return err == nil && existing.Identity() == h.identity
}

// checkCertificate returns an error if ensureCertificate would have to replace a file of the operator's own.
func (h certificateHolder) checkCertificate(authority *pki.Authority) error {
	files := pki.FilesIn(h.directory)
	err := authority.CheckReplaceable(files)
	if err == nil {
		if err := files.CheckKeyMatches(); err != nil {
			return fmt.Errorf("%w; add that key's certificate, or replace both with `gulmora certificate renew`", err)
		}
		return nil
	}
	if identity, _ := pki.ReadIdentity(files); identity == h.identity {
		return nil
	}
	return fmt.Errorf("%s needs a certificate with CN=%s, OU=%s and L=%s: %w", h.identity, h.identity.Name, h.identity.Role, h.identity.Site, err)
}

// ensureCertificate keeps a valid certificate, and any from an external authority.
func (h certificateHolder) ensureCertificate(authority *pki.Authority) error {
	if h.hasCertificate() {
		return authority.UpdateTrust(pki.FilesIn(h.directory), h.identity.Role)
	}
	if _, err := authority.Issue(h.directory, h.identity); !errors.Is(err, pki.ErrExternalFiles) {
		return err
	}
	return h.checkCertificate(authority)
}

func getOperatorHolder(directory string) certificateHolder {
	operator := certificateHolder{defaultOperator, filepath.Join(directory, operatorDirectory)}
	if identity, err := pki.ReadIdentity(pki.FilesIn(operator.directory)); err == nil {
		operator.identity = identity
	}
	return operator
}

// IsOperatorDirectory reports whether path, which need not exist, is where the fleet directory keeps its own credential.
func IsOperatorDirectory(directory, path string) bool {
	isSameFile := func(firstPath, secondPath string) bool {
		first, firstErr := os.Stat(firstPath)
		second, secondErr := os.Stat(secondPath)
		return cmp.Or(firstErr, secondErr) == nil && os.SameFile(first, second)
	}
	parent, name := filepath.Split(filepath.Clean(path))
	return isSameFile(filepath.Join(directory, operatorDirectory), path) || name == operatorDirectory && isSameFile(directory, parent+".")
}

func (d Description) listHolders(directory string) []certificateHolder {
	holders := []certificateHolder{getOperatorHolder(directory)}
	for _, member := range d.listMembers() {
		holders = append(holders, getNodeHolder(directory, member))
	}
	return holders
}

// loadTrustedAuthority fails if no control node would accept what the authority signs.
func loadTrustedAuthority(directory string) (*pki.Authority, error) {
	description, err := LoadDescription(directory)
	if err != nil {
		return nil, err
	}
	authority, err := loadAuthority(directory)
	if err != nil {
		return nil, err
	}
	var files pki.Files
	for _, control := range description.listControls() {
		if files = pki.FilesIn(getNodeHolder(directory, control).directory); !authority.IsDistrustedBy(files) {
			return authority, nil
		}
	}
	return nil, fmt.Errorf("%s trusts only an external authority, so the fleet would refuse a credential or token from the fleet directory's", files.CA)
}

func loadAuthority(directory string) (*pki.Authority, error) {
	return pki.LoadAuthority(filepath.Join(directory, authorityDirectory))
}

// RenewCertificates issues a new key and certificate for the operator and for every node.
func RenewCertificates(directory string) error {
	return WithLock(directory, func() error {
		return renewCertificates(directory, func() (*pki.Authority, error) {
			authority, err := loadAuthority(directory)
			if err == nil && time.Now().After(authority.GetExpiry()) {
				return nil, fmt.Errorf("the certificate authority expired at %s: replace it with `gulmora certificate rotate-ca`", authority.GetExpiry().Format(time.RFC3339))
			}
			return authority, err
		})
	})
}

// renewCertificates calls getSigner and writes files only if every certificate may be replaced.
func renewCertificates(directory string, getSigner func() (*pki.Authority, error)) error {
	description, err := LoadDescription(directory)
	if err != nil {
		return err
	}
	authority, err := loadAuthority(directory)
	if err != nil {
		return err
	}
	holders := description.listHolders(directory)
	for _, holder := range holders {
		if err := authority.CheckReplaceable(pki.FilesIn(holder.directory)); err != nil {
			return err
		}
	}
	if authority, err = getSigner(); err != nil {
		return err
	}
	for _, holder := range holders {
		if _, err := authority.Issue(holder.directory, holder.identity); err != nil {
			return err
		}
	}
	return nil
}

// CheckRotationStep returns an error if RotateAuthority would refuse step as out of order.
func CheckRotationStep(directory string, step pki.RotationStep) error {
	isRepeated, err := pki.CheckRotationStep(filepath.Join(directory, authorityDirectory), step)
	// The success of RotationFinish must mean that an authority has been replaced.
	if isRepeated && step == pki.RotationFinish {
		return fmt.Errorf("no rotation is in progress: the next step is %q", pki.RotationPrepare)
	}
	return err
}

// RotateAuthority applies one step of replacing the certificate authority, and
// renews the certificates. Every node needs the new files before the next step.
func RotateAuthority(directory string, step pki.RotationStep) error {
	authorityPath := filepath.Join(directory, authorityDirectory)
	return WithLock(directory, func() error {
		if err := CheckRotationStep(directory, step); err != nil {
			return err
		}
		err := renewCertificates(directory, func() (*pki.Authority, error) {
			if step == pki.RotationFinish {
				return pki.PreviewRotation(authorityPath, step)
			}
			if err := pki.RotateAuthority(authorityPath, step); err != nil {
				return nil, fmt.Errorf("rotate the certificate authority: %w", err)
			}
			return loadAuthority(directory)
		})
		if err != nil || step != pki.RotationFinish {
			return err
		}
		// The rotation ends last, so that an interrupted RotationFinish can be repeated.
		return pki.RotateAuthority(authorityPath, step)
	})
}

// NewRotatedDialer returns a dialer that reaches only the nodes which are ready for step.
func NewRotatedDialer(directory string, step pki.RotationStep) (*transport.Dialer, error) {
	authority, err := pki.PreviewRotation(filepath.Join(directory, authorityDirectory), step)
	if err != nil {
		return nil, err
	}
	generated, err := authority.Generate(pki.Identity{Name: "rotation-check", Role: core.RoleViewer}, time.Hour)
	if err != nil {
		return nil, err
	}
	credentials, err := pki.Parse(generated)
	if err != nil {
		return nil, err
	}
	return transport.NewDialer(credentials, transport.NetworkConfig{})
}

// IssueOperator writes a credential for identity to outputDirectory, with a
// cluster file that has the nodes of fleet and none of its secrets.
func IssueOperator(fleet *clusterfile.File, identity pki.Identity, outputDirectory string) error {
	clusterPath := filepath.Join(outputDirectory, clusterfile.Name)
	if existing, err := clusterfile.Load(clusterPath); err == nil && existing.FleetDirectory != "" {
		return fmt.Errorf("%s belongs to a fleet directory: choose another directory for the credential", clusterPath)
	}
	return WithLock(fleet.FleetDirectory, func() error {
		authority, err := loadTrustedAuthority(fleet.FleetDirectory)
		if err != nil {
			return err
		}
		personal := clusterfile.File{Nodes: fleet.Nodes}
		if personal.Operator, err = authority.Issue(outputDirectory, identity); err != nil {
			return err
		}
		return personal.Save(clusterPath)
	})
}
