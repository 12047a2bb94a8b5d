// Package registration keeps a node's registry entry equal to its configuration,
// renews the certificate and key of a node that joined with a token, and removes
// the entry of an ephemeral worker that stops.
package registration

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"time"

	"github.com/gulmora/gulmora/internal/controlapi"
	"github.com/gulmora/gulmora/internal/controlapi/client"
	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/core/backoff"
	"github.com/gulmora/gulmora/internal/file/disk"
	"github.com/gulmora/gulmora/internal/file/reload"
	"github.com/gulmora/gulmora/internal/gen/controlv1"
	"github.com/gulmora/gulmora/internal/net/transport"
	"github.com/gulmora/gulmora/internal/node"
)

const (
	// renewalInterval is short beside a certificate's lifetime, because a renewal
	// also delivers each step of a rotation of the authority.
	renewalInterval = 4 * time.Minute
	// recoveryInterval limits the calls during a recovery, and is shorter than one at the default lease TTL.
	recoveryInterval     = 5 * time.Second
	registryPollInterval = 100 * time.Millisecond
	// entryCheckInterval is how soon an ephemeral worker returns if the leader has taken it for dead, as after a pause or a partition.
	entryCheckInterval = 2 * time.Second
	// announcementDelay lets an idle worker leave in one change of the registry.
	announcementDelay = time.Second
	// leaveTimeout covers an election.
	leaveTimeout = 10 * time.Second
	// ephemeralMarkerFile exists in the data directory of an ephemeral worker. A control group that
	// was restored while the worker was stopped learns the flag only from the worker.
	ephemeralMarkerFile = "ephemeral"
	// engineBuildVariable is set by a container image, so that it changes with the image's engine and not with a setting.
	engineBuildVariable = "GULMORA_ENGINE_BUILD"
)

// registrar calls the control group for one node.
type registrar struct {
	self   *node.Node
	member core.Member
	// mayBeEphemeral is true for a joined worker until a response says otherwise.
	mayBeEphemeral bool
	// hasSeenEntry is true once a registry has had member.
	hasSeenEntry bool
}

// Maintain keeps member registered while serve runs, and returns serve's result.
// An ephemeral worker leaves the gate when ctx ends, and the registry when serve succeeds.
func Maintain(ctx context.Context, self *node.Node, member core.Member, serve func() error) error {
	r := &registrar{self: self, member: member, mayBeEphemeral: self.Credentials.IsJoined() && member.Role == core.RoleWorker}
	renewalContext, cancelRenewal := context.WithCancel(ctx)
	serveContext, cancelAnnouncement := context.WithCancel(context.WithoutCancel(ctx))
	stopped := make(chan struct{})
	go func() {
		defer close(stopped)
		r.renewPeriodically(renewalContext)
		if r.mayBeEphemeral {
			r.announceShutdown(serveContext)
		}
	}()
	err := serve()
	cancelAnnouncement()
	cancelRenewal()
	<-stopped
	if err == nil && r.mayBeEphemeral {
		r.leave(context.WithoutCancel(ctx))
	}
	return err
}

// renewPeriodically repeats the call, which returns a joined worker's new certificate
// and reveals another machine with this identity.
func (r *registrar) renewPeriodically(ctx context.Context) {
	retry := backoff.Backoff{Min: time.Second, Max: time.Minute}
	for isRegistered := false; ctx.Err() == nil; {
		var err error
		// After its start, a provisioned node does not undo an operator's change to its entry.
		if !isRegistered || r.self.Credentials.IsJoined() || r.self.IsRegisteredAs(r.member) {
			err = r.register(ctx)
		}
		switch {
		case errors.Is(ctx.Err(), context.Canceled):
		case err != nil:
			r.logFailure(err)
			if !isRegistered && errors.Is(err, client.ErrUnavailable) && !transport.IsCertificateRefusal(err) {
				retry.Reset() // The registry may lack the node, which must correct that as soon as the group answers.
			}
			_ = retry.Wait(ctx)
		default:
			retry.Reset()
			isRegistered = !r.waitForRenewal(ctx)
		}
	}
}

// waitForRenewal returns early, with true, if the group may have lost the node's entry. That includes an entry
// that no registry has shown yet, because a node refuses the registries of a group that has lost its history.
func (r *registrar) waitForRenewal(ctx context.Context) (mayBeLost bool) {
	for deadline := time.Now().Add(backoff.Jitter(recoveryInterval)); !r.hasSeenEntry && !r.self.IsRegisteredAs(r.member); {
		if backoff.Sleep(ctx, registryPollInterval) != nil || time.Now().After(deadline) {
			return true
		}
	}
	r.hasSeenEntry = true
	ctx, cancel := context.WithTimeout(ctx, backoff.Jitter(min(renewalInterval, max(time.Until(r.self.Credentials.Expiry())/4, time.Second))))
	defer cancel()
	var entryChecks <-chan time.Time
	if r.mayBeEphemeral {
		entryChecks = time.Tick(entryCheckInterval)
	}
	for {
		select {
		case <-ctx.Done():
			return false
		case <-entryChecks:
			if !r.self.IsRegisteredAs(r.member) || r.self.IsLeaving() {
				return true
			}
		case <-r.self.Recovering:
			if r.self.WasRegisteredAs(r.member) {
				_ = backoff.Sleep(ctx, backoff.Jitter(recoveryInterval))
				return true
			}
		}
	}
}

func (r *registrar) logFailure(err error) {
	if !transport.IsCertificateRefusal(err) {
		r.self.Logger.Warn("registration failed", "error", err)
		return
	}
	advice := "install this node's files from the fleet directory again"
	if r.self.Credentials.IsJoined() {
		advice = "stop this node, and join again with an empty --dir and a new token"
	}
	r.self.Logger.Error("registration failed, because this node and a control node do not accept each other's certificates", "error", err,
		"advice", "if this node missed a step of `gulmora certificate rotate-ca`, or its certificate has expired, "+advice)
}

func (r *registrar) sendRequest(ctx context.Context, request *controlv1.RegisterRequest) (response *controlv1.RegisterResponse, err error) {
	isLeaving := request.GetMember().GetLeaving()
	request.Member, request.Incarnation = controlapi.EncodeMembers([]core.Member{r.member})[0], uint64(r.self.Incarnation)
	_, markerErr := os.Stat(r.getMarkerPath())
	request.Member.Ephemeral, request.Member.Leaving = markerErr == nil, isLeaving
	if r.member.Role == core.RoleWorker {
		request.Member.EngineBuild = os.Getenv(engineBuildVariable)
	}
	err = r.self.CallControl(func(control *client.Client) error {
		response, err = control.SendRegistration(ctx, request)
		return err
	})
	return response, err
}

func (r *registrar) register(ctx context.Context) error {
	response, err := r.sendRequest(ctx, &controlv1.RegisterRequest{})
	// The group refuses the earlier key if it has registered the next one, and that reply was lost.
	if response.GetNeedsNewKey() || err != nil && r.self.Config.TLS.HasNextKey() {
		return r.replaceKey(ctx)
	}
	if err != nil || len(response.GetCertificate()) == 0 {
		return err
	}
	r.mayBeEphemeral = response.GetEphemeral()
	return errors.Join(r.self.Config.TLS.SaveCertificate(response.GetCertificate(), response.GetAuthorities()), r.updateMarker())
}

func (r *registrar) getMarkerPath() string {
	return filepath.Join(r.self.Config.DataDir, ephemeralMarkerFile)
}

func (r *registrar) updateMarker() error {
	if r.mayBeEphemeral {
		return disk.UpdateFile(r.getMarkerPath(), []byte(r.member.Name+"\n"), 0o644)
	}
	return os.RemoveAll(r.getMarkerPath())
}

// replaceKey returns once new connections use the new key.
func (r *registrar) replaceKey(ctx context.Context) error {
	publicKey, err := r.self.Config.TLS.EnsureNextKey()
	if err != nil {
		return err
	}
	// A stop does not cancel the call, because an ephemeral worker can leave only with the registered key.
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), leaveTimeout)
	defer cancel()
	response, err := r.sendRequest(ctx, &controlv1.RegisterRequest{NewPublicKey: publicKey})
	if err != nil {
		return err
	}
	r.mayBeEphemeral = response.GetEphemeral()
	defer time.Sleep(reload.CheckInterval)
	return r.self.Config.TLS.SaveCertificate(response.GetCertificate(), response.GetAuthorities())
}

// announceShutdown keeps a worker that waits for its open streams from blocking a commit meanwhile.
func (r *registrar) announceShutdown(ctx context.Context) {
	if backoff.Sleep(ctx, announcementDelay) != nil {
		return
	}
	if _, err := r.sendRequest(ctx, &controlv1.RegisterRequest{Member: &controlv1.Member{Leaving: true}}); err != nil && ctx.Err() == nil {
		r.self.Logger.Warn("shutdown not announced", "error", err)
	}
}

func (r *registrar) leave(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, leaveTimeout)
	defer cancel()
	if _, err := r.sendRequest(ctx, &controlv1.RegisterRequest{Leave: true}); err != nil {
		r.self.Logger.Warn("cannot leave the registry: the leader unregisters an ephemeral worker once it is dead and replaced", "error", err)
	}
}
