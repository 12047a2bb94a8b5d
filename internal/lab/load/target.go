package load

import (
	"crypto/tls"

	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/provision/clusterfile"
)

// DefaultModelName is the name that routers serve unless configured otherwise.
const DefaultModelName = "gulmora"

// Router is one client address of a site.
type Router struct {
	Site core.SiteName
	URL  string
}

// Target is the cluster under load.
type Target struct {
	APIKey string
	// ClientIDAPIKey is a key created with --client-ids.
	ClientIDAPIKey string
	Routers        []Router
	// TLS applies to https URLs; nil uses the system's roots.
	TLS *tls.Config
	// Model is the served model's name; empty means DefaultModelName.
	Model string
}

// NewTarget returns the routers and the API key of a cluster file.
func NewTarget(file *clusterfile.File) Target {
	target := Target{APIKey: file.APIKey, ClientIDAPIKey: file.ClientIDAPIKey}
	for _, router := range file.NodesWithRole(core.RoleRouter) {
		target.Routers = append(target.Routers, Router{Site: router.Site, URL: router.URL})
	}
	return target
}
