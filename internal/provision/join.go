package provision

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"net"
	"os"
	"path/filepath"

	"github.com/gulmora/gulmora/internal/controlapi"
	"github.com/gulmora/gulmora/internal/controlapi/client"
	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/file/disk"
	"github.com/gulmora/gulmora/internal/file/yamlfile"
	"github.com/gulmora/gulmora/internal/gen/controlv1"
	"github.com/gulmora/gulmora/internal/net/pki"
	"github.com/gulmora/gulmora/internal/net/transport"
	"github.com/gulmora/gulmora/internal/node"
	"github.com/gulmora/gulmora/internal/node/launch"
)

const (
	// joinMarkerFile keeps deploy/stage-node from overwriting a replacement's key with that of the provisioned worker.
	joinMarkerFile = "joined"
	// DefaultNodePort is the port of a joining node that names no address.
	DefaultNodePort = "7400"
)

// JoinSettings is the part of a joining node's configuration that machines can share.
type JoinSettings struct {
	LogLevel slog.Level        `yaml:"log_level,omitempty"`
	Router   yamlfile.Settings `yaml:"router,omitempty"`
	Worker   yamlfile.Settings `yaml:"worker,omitempty"`
}

// JoinOptions describes a node that joins, or has joined.
type JoinOptions struct {
	// Directory holds the node's configuration and key.
	Directory string
	// Machine has no role and no site. An empty field keeps its earlier value, or gets its default.
	Machine Node
	// Settings, unless nil, replaces those of the token or the earlier configuration.
	Settings *JoinSettings
	// Region, unless nil, replaces a router's region from the token or the earlier configuration.
	Region      *core.RegionName
	IsEphemeral bool
	// LoadToken is called only if Directory has no configuration, or an expired certificate.
	LoadToken func() (Token, error)
}

// Join gives a directory a valid certificate, and the configuration that options describe. It returns
// the node's role. The private key never leaves that directory. A call that failed can be repeated.
func Join(ctx context.Context, options JoinOptions) (role core.Role, err error) {
	if err := os.MkdirAll(options.Directory, 0o700); err != nil {
		return "", err
	}
	err = WithLock(options.Directory, func() error {
		role, err = options.updateDirectory(ctx)
		return err
	})
	return role, err
}

func (o JoinOptions) getTLSFiles() pki.Files {
	return pki.FilesIn(filepath.Join(o.Directory, tlsDirectory))
}

// updateDirectory writes the configuration last, because its presence means that the node has joined.
func (o JoinOptions) updateDirectory(ctx context.Context) (core.Role, error) {
	configPath, files := filepath.Join(o.Directory, ConfigFile), o.getTLSFiles()
	content, err := os.ReadFile(configPath)
	hasJoined := err == nil
	var fleet Description
	var earlier Node
	if hasJoined {
		fleet, earlier, err = parseNodeConfig(content)
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return "", fmt.Errorf("%s: %w", configPath, err)
	}
	var token *pki.Credentials
	if !hasJoined || pki.HasExpired(files) {
		parsed, err := o.LoadToken()
		if err != nil {
			return "", err
		}
		if token, err = pki.Parse(parsed.Credential); err != nil {
			return "", fmt.Errorf("the join token is not valid: %w", err)
		}
		if !hasJoined {
			fleet = parsed.Fleet
			earlier, err = describeNewMachine(token.Identity())
		} else if !token.TrustsSignerOf(files) { // A rotation of the authority must end every earlier key.
			err = fmt.Errorf("the expired certificate in %s is from another authority than the token: join with an empty --dir, or with a token of that authority", o.Directory)
		}
		if err != nil {
			return "", err
		}
		fleet.Nodes = parsed.Fleet.Nodes
	}
	if hasJoined && cmp.Or(o.Machine.Name, earlier.Name) != earlier.Name {
		return "", fmt.Errorf("%s already describes %s %s: choose another --dir for %s", configPath, earlier.Role, earlier.Name, o.Machine.Name)
	}
	entry, content, err := o.renderConfig(fleet, earlier)
	if err == nil && token != nil {
		err = o.fetchCertificate(ctx, token, fleet.listControls(), entry, hasJoined)
	}
	if err != nil {
		return "", err
	}
	if hasJoined && o.Settings == nil && token == nil && entry.describesSameMachine(earlier) {
		return entry.Role, nil // The file keeps its comments.
	}
	return entry.Role, disk.UpdateFile(configPath, content, 0o644)
}

func (n Node) describesSameMachine(other Node) bool {
	return n.Member == other.Member && n.Listen == other.Listen && n.AdminListen == other.AdminListen && n.ClientListen == other.ClientListen && n.DataDir == other.DataDir
}

// describeNewMachine returns the defaults of a node that joins with token.
func describeNewMachine(token pki.Identity) (Node, error) {
	hostName, err := os.Hostname()
	entry := Node{Member: core.Member{Name: core.NodeName(hostName), Role: token.Role.GetJoiningRole(), Site: token.Site, Address: net.JoinHostPort(hostName, DefaultNodePort)}}
	if entry.Role == core.RoleWorker {
		entry.SlotCount = launch.DefaultConfig().Worker.SlotCount
	}
	return entry, err
}

// parseNodeConfig is the inverse of Description.renderConfig for a worker or a router. It does not
// validate the role's section, which may have keys that this binary no longer accepts.
func parseNodeConfig(content []byte) (Description, Node, error) {
	var config struct {
		Role   core.Role         `yaml:"role"`
		Common node.Config       `yaml:",inline"`
		Router yamlfile.Settings `yaml:"router"`
		Worker yamlfile.Settings `yaml:"worker"`
	}
	if err := yamlfile.Decode(content, &config); err != nil {
		return Description{}, Node{}, err
	}
	machine := config.Common
	entry := Node{
		Member: core.Member{Name: machine.Name, Role: config.Role, Site: machine.Site, Address: machine.Address, SlotCount: getSlotCount(config.Worker), Region: machine.Region},
		Listen: machine.Listen, AdminListen: machine.AdminListen, DataDir: machine.DataDir, Network: machine.Network,
	}
	if config.Role != core.RoleRouter && (config.Role != core.RoleWorker || entry.SlotCount == 0) {
		return Description{}, Node{}, fmt.Errorf("role is %q and worker.slots is %v, expected a file that `gulmora join` wrote", config.Role, config.Worker["slots"].Normalize())
	}
	entry.ClientListen = getClientListen(config.Router)
	return Description{LogLevel: machine.LogLevel, Router: config.Router, Worker: config.Worker, Nodes: listNodes(machine.Controls)}, entry, nil
}

// getSlotCount returns 0 if section has no integer for slots.
func getSlotCount(section yamlfile.Settings) int {
	slotCount, _ := section["slots"].Normalize().(int)
	return slotCount
}

func getClientListen(section yamlfile.Settings) string {
	address, _ := section["client_listen"].Normalize().(string)
	return address
}

// renderConfig applies the options to fleet and earlier.
func (o JoinOptions) renderConfig(fleet Description, earlier Node) (entry Node, content []byte, err error) {
	if o.Settings != nil {
		fleet.LogLevel, fleet.Router, fleet.Worker = o.Settings.LogLevel, o.Settings.Router, o.Settings.Worker
	}
	entry, machine := earlier, o.Machine
	entry.Name, entry.Address = cmp.Or(machine.Name, earlier.Name), cmp.Or(machine.Address, earlier.Address)
	if machine.Listen != "" || earlier.Listen == deriveListenAddress(earlier.Address) {
		entry.Listen = cmp.Or(machine.Listen, deriveListenAddress(entry.Address))
	}
	entry.AdminListen, entry.DataDir = cmp.Or(machine.AdminListen, earlier.AdminListen), cmp.Or(machine.DataDir, earlier.DataDir)
	entry.Member, fleet.Sites = fleet.getMember(entry), nil
	if o.Region != nil {
		entry.Region = *o.Region
	}
	section := fleet.Router
	switch {
	case entry.Role == core.RoleWorker && (machine.ClientListen != "" || entry.Region != ""):
		return entry, nil, errors.New("--client-listen and --region are for a router, but the token or --dir is a worker's")
	case entry.Role == core.RoleWorker:
		section, entry.SlotCount = fleet.Worker, cmp.Or(machine.SlotCount, getSlotCount(fleet.Worker), earlier.SlotCount)
		if machine.SlotCount != 0 {
			fleet.Worker = fleet.Worker.With("slots", machine.SlotCount)
		}
	case o.IsEphemeral || machine.SlotCount != 0:
		return entry, nil, errors.New("--ephemeral and --slots are for a worker, but the token or --dir is a router's")
	default:
		entry.ClientListen = cmp.Or(machine.ClientListen, getClientListen(fleet.Router), earlier.ClientListen)
	}
	if err := entry.Validate(); err != nil {
		return entry, nil, err
	}
	if content, _, err = fleet.renderConfig(entry, fleet.listControls()); err != nil && len(section) == 0 {
		err = fmt.Errorf("%w; pass --settings with a file that has a %s section", err, entry.Role)
	}
	return entry, content, err
}

// fetchCertificate registers entry, unless the registry has it with the directory's key, and saves a certificate for that key.
func (o JoinOptions) fetchCertificate(ctx context.Context, token *pki.Credentials, controls []core.Member, entry Node, hasJoined bool) error {
	files := o.getTLSFiles()
	dialer, err := transport.NewDialer(token, entry.Network)
	if err != nil {
		return err
	}
	defer dialer.Close()
	register := func() (*controlv1.RegisterResponse, error) {
		publicKey, err := pki.EnsureKey(files.Key)
		if err != nil {
			return nil, err
		}
		request := &controlv1.RegisterRequest{Member: controlapi.EncodeMembers([]core.Member{entry.Member})[0], PublicKey: publicKey}
		request.Member.Ephemeral = o.IsEphemeral
		return client.New(dialer, controls).SendRegistration(ctx, request)
	}
	response, err := register()
	if response.GetNeedsNewKey() { // The directory has the key of a removed node.
		if hasJoined { // A service manager repeats the command, which must not undo the removal.
			return fmt.Errorf("%s %s was removed or replaced: to add it again, join with an empty --dir", entry.Role, entry.Name)
		}
		if err = os.Remove(files.Key); err == nil {
			response, err = register()
		}
	}
	if err != nil {
		return err
	}
	if o.IsEphemeral && !response.GetEphemeral() {
		return fmt.Errorf("%s is registered, but not as ephemeral: join without --ephemeral, or run `gulmora node remove %[1]s`", entry.Name)
	}
	if err := files.SaveCertificate(response.GetCertificate(), response.GetAuthorities()); err != nil {
		return err
	}
	return disk.UpdateFile(filepath.Join(o.Directory, joinMarkerFile), []byte(entry.Name+"\n"), 0o644)
}
