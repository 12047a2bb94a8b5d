// Package registration keeps a node's registry entry equal to its configuration,
// and renews the certificate of a worker that joined with a token.
package registration

import (
	"context"
	"errors"
	"time"

	"github.com/gulmora/gulmora/internal/controlapi/client"
	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/core/backoff"
	"github.com/gulmora/gulmora/internal/node"
)

// renewalInterval is short beside a certificate's lifetime, because a renewal
// also delivers each step of a rotation of the authority.
const renewalInterval = 4 * time.Minute

// Maintain registers member, with retries. For a joined worker it then repeats
// the call, which returns a new certificate, until ctx ends.
func Maintain(ctx context.Context, self *node.Node, member core.Member) {
	retry := backoff.Backoff{Min: time.Second, Max: time.Minute}
	for ctx.Err() == nil {
		err := register(ctx, self, member)
		switch {
		case errors.Is(ctx.Err(), context.Canceled), err == nil && !self.Credentials.IsJoined():
			return
		case err != nil:
			self.Logger.Warn("registration failed", "error", err)
			_ = retry.Wait(ctx)
		default:
			retry.Reset()
			_ = backoff.Sleep(ctx, backoff.Jitter(min(renewalInterval, max(time.Until(self.Credentials.Expiry())/4, time.Second))))
		}
	}
}

func register(ctx context.Context, self *node.Node, member core.Member) error {
	return self.CallControl(func(control *client.Client) error {
		response, err := control.Register(ctx, member, nil)
		if err != nil || len(response.GetCertificate()) == 0 {
			return err
		}
		return self.Config.TLS.SaveCertificate(response.GetCertificate(), response.GetAuthorities())
	})
}
