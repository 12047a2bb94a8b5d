package load

import (
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"os"

	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/provision/clusterfile"
)

// DefaultModelName is the name that routers serve unless configured otherwise.
const DefaultModelName = "gulmora"

// Router is one client address of a site.
type Router struct {
	// Name is optional. A report has figures for each named router.
	Name   core.NodeName
	Site   core.SiteName
	Region core.RegionName
	URL    string
}

// Target is the cluster under load.
type Target struct {
	APIKey string
	// ClientIDAPIKey is a key created with --client-ids.
	ClientIDAPIKey string
	// GroupKeys maps the name of a Group to the key that replaces both.
	GroupKeys map[string]string
	// RegionalKeys has a key that was created with --region for each region.
	RegionalKeys map[core.RegionName]string
	Routers      []Router
	// TLS applies to https URLs; nil uses the system's roots.
	TLS *tls.Config
	// Model is the served model's name; empty means DefaultModelName.
	Model string
}

// NewTarget returns the routers and the API key of a cluster file.
func NewTarget(file *clusterfile.File) Target {
	target := Target{APIKey: file.APIKey, ClientIDAPIKey: file.ClientIDAPIKey, RegionalKeys: file.RegionalAPIKeys}
	for _, router := range file.NodesWithRole(core.RoleRouter) {
		target.Routers = append(target.Routers, Router{Name: router.Name, Site: router.Site, Region: router.Region, URL: router.URL})
	}
	return target
}

// TrustAuthority makes the certificates in the PEM file at path the only roots. An empty path changes nothing.
func (t *Target) TrustAuthority(path string) error {
	if path == "" {
		return nil
	}
	certificates, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	t.TLS = &tls.Config{RootCAs: x509.NewCertPool(), MinVersion: tls.VersionTLS12}
	if hasCertificate := t.TLS.RootCAs.AppendCertsFromPEM(certificates); !hasCertificate {
		return fmt.Errorf("%s has no PEM certificate", path)
	}
	return nil
}
