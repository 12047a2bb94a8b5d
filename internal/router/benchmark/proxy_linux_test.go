package benchmark

import (
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"testing"
	"text/template"
	"time"

	"github.com/prometheus/procfs"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/core/apikey"
	"github.com/gulmora/gulmora/internal/file/yamlfile"
	"github.com/gulmora/gulmora/internal/lab/labtest"
	"github.com/gulmora/gulmora/internal/net/pki"
	"github.com/gulmora/gulmora/internal/net/streamlink"
	"github.com/gulmora/gulmora/internal/node/launch"
	"github.com/gulmora/gulmora/internal/node/nodetest"
	"github.com/gulmora/gulmora/internal/router"
	"github.com/gulmora/gulmora/internal/router/routertest"
)

// proxy is the process under measurement.
type proxy struct {
	// At most one is set. threadID is a thread of this process.
	processID, threadID int
	baseURL, secret     string
}

func startUpstream(b *testing.B, tokens *source) *httptest.Server {
	upstream := httptest.NewServer(tokens)
	b.Cleanup(upstream.Close)
	return upstream
}

// connectDirectly measures the latency of the benchmark itself.
func connectDirectly(b *testing.B, tokens *source) proxy {
	return proxy{baseURL: startUpstream(b, tokens).URL}
}

func startNginx(b *testing.B, tokens *source) proxy {
	directory, address := b.TempDir(), nodetest.ReserveAddresses(b, 1)[0]
	config, err := os.Create(filepath.Join(directory, "nginx.conf"))
	require.NoError(b, err)
	defer config.Close()
	require.NoError(b, template.Must(template.ParseFiles("testdata/nginx.conf")).Execute(config, map[string]any{
		"Address":  address,
		"Upstream": startUpstream(b, tokens).Listener.Addr(),
		"Files":    nodetest.NewFleet(b).Issue(pki.Identity{Name: "nginx", Role: core.RoleRouter, Site: "site"}),
		"IsTLS":    tokens.shape.isTLS,
		"IsHTTP2":  tokens.shape.isHTTP2,
	}))
	return startProcess(b, tokens.shape, address, "nginx", "-p", directory, "-c", config.Name())
}

func startRouter(b *testing.B, tokens *source) proxy {
	nodes := nodetest.NewFleet(b)
	control := routertest.StartControl(b, nodes)
	for index := range tokens.decoders {
		member := core.Member{Name: core.NodeName(fmt.Sprint("worker-", index)), Site: "site", SlotCount: 1024}
		worker := routertest.StartWorker(b, nodes, member, func(stream *routertest.Stream) { tokens.serveRouter(index, stream) })
		worker.ClaimHandler.Store(new(func(session *streamlink.Session) { tokens.decoders[index].prompts.AddRouter(session) }))
		tokens.decoders[index].worker.Store(worker)
		control.AddMember(worker.Member)
	}
	self, member := nodes.NewNode("router", core.RoleRouter, "site")
	self.Close()
	control.AddMember(member)

	directory := b.TempDir()
	config := launch.DefaultConfig()
	config.Role, config.Node = core.RoleRouter, self.Config
	config.Node.Controls, config.Node.LogLevel = []core.Member{control.Member}, slog.LevelError
	config.Router.ClientListen, config.Router.APIKeysFile = nodetest.ReserveAddresses(b, 1)[0], filepath.Join(directory, "keys.yaml")
	if tokens.shape.isTLS {
		config.Router.ClientTLS = router.ClientTLS{Certificate: self.Config.TLS.Certificate, Key: self.Config.TLS.Key}
	}
	secret, key := apikey.Generate("benchmark")
	require.NoError(b, apikey.Save(config.Router.APIKeysFile, key))
	configPath := filepath.Join(directory, "router.yaml")
	require.NoError(b, yamlfile.Save(configPath, config))
	started := startProcess(b, tokens.shape, config.Router.ClientListen, labtest.BuildExecutable(b), "router", "--config", configPath)
	started.secret = secret
	return started
}

// startProcess runs a proxy on the reserved cores, and waits until it is ready.
func startProcess(b *testing.B, shape workload, address string, arguments ...string) proxy {
	var coreList []string
	for _, index := range reserveCores(b, max(shape.coreCount, 1)) {
		coreList = append(coreList, strconv.Itoa(index))
	}
	command := exec.CommandContext(b.Context(), "taskset", append([]string{"--cpu-list", strings.Join(coreList, ",")}, arguments...)...)
	command.Stderr, command.SysProcAttr = os.Stderr, &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	require.NoError(b, command.Start())
	b.Cleanup(func() { _ = command.Wait() })

	started := proxy{processID: command.Process.Pid, baseURL: "http://" + address}
	if shape.isTLS {
		started.baseURL = "https://" + address
	}
	waitUntilReady(b, started)
	return started
}

func waitUntilReady(b *testing.B, started proxy) {
	client := http.Client{Transport: &http.Transport{DisableKeepAlives: true, TLSClientConfig: &tls.Config{InsecureSkipVerify: true}}}
	require.Eventually(b, func() bool {
		response, err := client.Head(started.baseURL + "/readyz")
		return err == nil && response.StatusCode == http.StatusOK
	}, time.Minute, 250*time.Millisecond)
}

// listUsableCores returns the affinity with which this process started.
var listUsableCores = sync.OnceValues(func() (coreIndexes []int, err error) {
	var cores unix.CPUSet
	err = unix.SchedGetaffinity(0, &cores)
	for index := 0; len(coreIndexes) < cores.Count(); index++ {
		if cores.IsSet(index) {
			coreIndexes = append(coreIndexes, index)
		}
	}
	return coreIndexes, err
})

// reserveCores moves this process's threads off coreCount cores, and returns their indexes.
func reserveCores(b *testing.B, coreCount int) []int {
	coreIndexes, err := listUsableCores()
	require.NoError(b, err)
	if len(coreIndexes) < 2*coreCount {
		b.Skipf("this case needs at least %d cores", 2*coreCount)
	}
	var remaining unix.CPUSet
	for _, index := range coreIndexes[coreCount:] {
		remaining.Set(index)
	}
	runtime.GOMAXPROCS(remaining.Count())
	threads, err := procfs.AllThreads(os.Getpid())
	require.NoError(b, err)
	for _, thread := range threads {
		if err := unix.SchedSetaffinity(thread.PID, &remaining); !errors.Is(err, unix.ESRCH) {
			require.NoError(b, err)
		}
	}
	return coreIndexes[:coreCount]
}
