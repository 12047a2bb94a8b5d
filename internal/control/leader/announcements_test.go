package leader_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/gulmora/gulmora/internal/core"
)

func TestOnlyRoutersThatHaveStoppedRenewingGetAnnouncements(t *testing.T) {
	f := newFleet(t, true)
	listRouterSites := func() (sites []core.SiteName) {
		for _, recipient := range f.ListAnnouncementRecipients() {
			if recipient.Role == core.RoleRouter {
				sites = append(sites, recipient.Site)
			}
		}
		return sites
	}
	f.runFor(2 * time.Second)
	require.Empty(t, listRouterSites())

	f.sites[1].isPartitioned = true
	f.runFor(4 * time.Second)
	require.Equal(t, []core.SiteName{f.sites[1].name}, listRouterSites())
}
