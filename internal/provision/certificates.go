package provision

import (
	"fmt"
	"path/filepath"

	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/net/pki"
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

// RenewCertificates issues a new key and certificate for the operator and for every node.
func RenewCertificates(directory string) error {
	description, err := LoadDescription(directory)
	if err != nil {
		return err
	}
	authority, err := pki.LoadAuthority(filepath.Join(directory, authorityDirectory))
	if err != nil {
		return err
	}
	holders := []certificateHolder{{defaultOperator, filepath.Join(directory, operatorDirectory)}}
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
// calls RenewCertificates. Every node needs the new files before the next step.
func RotateAuthority(directory string, step pki.RotationStep) error {
	if err := pki.RotateAuthority(filepath.Join(directory, authorityDirectory), step); err != nil {
		return fmt.Errorf("rotate the certificate authority: %w", err)
	}
	return RenewCertificates(directory)
}

// IssueOperator writes an operator credential with the given name to outputDirectory.
func IssueOperator(directory string, name core.NodeName, outputDirectory string) (pki.Files, error) {
	authority, err := pki.LoadAuthority(filepath.Join(directory, authorityDirectory))
	if err != nil {
		return pki.Files{}, err
	}
	return authority.Issue(outputDirectory, pki.Identity{Name: name, Role: core.RoleOperator})
}
