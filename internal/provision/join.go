package provision

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"github.com/gulmora/gulmora/internal/controlapi"
	"github.com/gulmora/gulmora/internal/controlapi/client"
	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/file/disk"
	"github.com/gulmora/gulmora/internal/gen/controlv1"
	"github.com/gulmora/gulmora/internal/net/pki"
	"github.com/gulmora/gulmora/internal/net/transport"
)

// joinMarkerFile keeps deploy/stage-node from overwriting a replacement's key with that of the provisioned worker.
const joinMarkerFile = "joined"

// Join registers entry as a worker of the token's site, and writes its certificate
// and configuration file to nodeDirectory. The private key never leaves that
// directory. A call that failed can be repeated.
func Join(ctx context.Context, token Token, entry Node, isEphemeral bool, nodeDirectory string) error {
	credentials, err := pki.Parse(token.Credential)
	if err != nil {
		return fmt.Errorf("the join token is not valid: %w", err)
	}
	entry.Role, entry.Site = core.RoleWorker, credentials.Identity().Site
	if err := entry.Validate(); err != nil {
		return err
	}
	controls := token.Fleet.listControls()
	configContent, _, err := token.Fleet.renderConfig(entry, controls)
	if err != nil {
		return err
	}
	dialer, err := transport.NewDialer(credentials, entry.Network)
	if err != nil {
		return err
	}
	defer dialer.Close()
	if err := os.MkdirAll(nodeDirectory, 0o700); err != nil {
		return err
	}
	return WithLock(nodeDirectory, func() error {
		files := pki.FilesIn(filepath.Join(nodeDirectory, tlsDirectory))
		register := func() (*controlv1.RegisterResponse, error) {
			publicKey, err := pki.EnsureKey(files.Key)
			if err != nil {
				return nil, err
			}
			request := &controlv1.RegisterRequest{Member: controlapi.EncodeMembers([]core.Member{entry.Member})[0], PublicKey: publicKey}
			request.Member.Ephemeral = isEphemeral
			return client.New(dialer, controls).SendRegistration(ctx, request)
		}
		response, err := register()
		if response.GetNeedsNewKey() { // The directory has the key of a removed worker.
			if err = errors.Join(os.RemoveAll(files.Certificate), os.Remove(files.Key)); err == nil {
				response, err = register()
			}
		}
		if err != nil {
			return err
		}
		if isEphemeral && !response.GetEphemeral() {
			return fmt.Errorf("%s is registered, but not as ephemeral: join without --ephemeral, or run `gulmora node remove %[1]s`", entry.Name)
		}
		if err := files.SaveCertificate(response.GetCertificate(), response.GetAuthorities()); err != nil {
			return err
		}
		if err := disk.UpdateFile(filepath.Join(nodeDirectory, joinMarkerFile), []byte(entry.Name+"\n"), 0o644); err != nil {
			return err
		}
		return disk.UpdateFile(filepath.Join(nodeDirectory, ConfigFile), configContent, 0o644)
	})
}
