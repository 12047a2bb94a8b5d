package provision

import (
	"fmt"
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
	return certificateHolder{pki.IdentityOf(member), filepath.Join(GetNodeDirectory(directory, member.Name), tlsDirectory)}
}

func (h certificateHolder) hasCertificate() bool {
	existing, err := pki.Load(pki.FilesIn(h.directory))
	return err == nil && existing.Identity() == h.identity
}

func loadAuthority(directory string) (*pki.Authority, error) {
	return pki.LoadAuthority(filepath.Join(directory, authorityDirectory))
}

// RenewCertificates issues a new key and certificate for the operator and for every node.
func RenewCertificates(directory string) error {
	return WithLock(directory, func() error { return renewCertificates(directory) })
}

func renewCertificates(directory string) error {
	description, err := LoadDescription(directory)
	if err != nil {
		return err
	}
	authority, err := loadAuthority(directory)
	if err != nil {
		return err
	}
	operator := certificateHolder{defaultOperator, filepath.Join(directory, operatorDirectory)}
	if identity, err := pki.ReadIdentity(pki.FilesIn(operator.directory)); err == nil {
		operator.identity = identity
	}
	holders := []certificateHolder{operator}
	for _, member := range description.listMembers() {
		holders = append(holders, getNodeHolder(directory, member))
	}
	for _, holder := range holders {
		if _, err := authority.Issue(holder.directory, holder.identity); err != nil {
			return err
		}
	}
	return nil
}

// RotateAuthority applies one step of replacing the certificate authority, then
// renews the certificates. Every node needs the new files before the next step.
func RotateAuthority(directory string, step pki.RotationStep) error {
	return WithLock(directory, func() error {
		if err := pki.RotateAuthority(filepath.Join(directory, authorityDirectory), step); err != nil {
			return fmt.Errorf("rotate the certificate authority: %w", err)
		}
		return renewCertificates(directory)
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
		authority, err := loadAuthority(fleet.FleetDirectory)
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
