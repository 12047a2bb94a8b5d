package benchmark

import (
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/procfs"
	"github.com/stretchr/testify/require"
	"github.com/tidwall/gjson"

	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/file/yamlfile"
	"github.com/gulmora/gulmora/internal/lab/labtest"
	"github.com/gulmora/gulmora/internal/lab/topology"
	"github.com/gulmora/gulmora/internal/worker/engine/enginetest"
)

// BenchmarkWorkerAdapter measures a worker process, and nginx in its position, in
// front of one engine that decodes 1,000 streams at 20 tokens/s. The engine sends a
// step's events in one burst, or spread evenly over the step. As in
// production, the worker may use every core.
func BenchmarkWorkerAdapter(b *testing.B) {
	for name, burstCount := range map[string]int{"burst": 1, "spread": 500} {
		shape := newConversation()
		shape.workerCount, shape.tokenInterval = burstCount, 50*time.Millisecond
		b.Run(name+"/worker", func(b *testing.B) {
			startExperiment(b, shape, startWorker).measureSteadyState(unsaturatedTokenRate).reportMetrics(b)
		})
		b.Run(name+"/nginx", func(b *testing.B) {
			startExperiment(b, shape, startNginx).measureSteadyState(unsaturatedTokenRate).reportMetrics(b)
		})
	}
}

// startWorker runs a cluster with one worker. Its engine command only reports the
// port and the model name, with which this process then serves.
func startWorker(b *testing.B, tokens *source) proxy {
	reportPath := filepath.Join(b.TempDir(), "engine")
	layout := labtest.NewTopology()
	layout.SiteCount, layout.WorkerCount, layout.SlotCount = 1, 1, 2048
	layout.Settings = topology.Settings{core.RoleWorker: yamlfile.Settings{}.With("engine.type", "openai").
		With("engine.openai.command", []string{"sh", "-c", `echo $PPID {port} {model} >"$0"; exec sleep 3600`, reportPath, "{directory}"})}
	lab := labtest.Start(b, labtest.Options{Topology: layout, KeepEmpty: true})
	lab.Run(b, "model", "push", enginetest.Files{"weights": {1}}.WriteDirectory(b), "--name", "v1")
	lab.Run(b, "rollout", "start", "v1", "--detach")
	started := proxy{baseURL: lab.File.NodesWithRole(core.RoleRouter)[0].URL, secret: lab.File.APIKey}
	var port, modelName string
	require.Eventually(b, func() bool {
		report, _ := os.ReadFile(reportPath)
		_, err := fmt.Sscanln(string(report), &started.processID, &port, &modelName)
		return err == nil
	}, time.Minute, 50*time.Millisecond)
	listener, err := net.Listen("tcp", "127.0.0.1:"+port)
	require.NoError(b, err)
	server := &http.Server{Handler: newEngineHandler(tokens, modelName)}
	b.Cleanup(func() { _ = server.Close() })
	go func() { _ = server.Serve(listener) }()
	started.processID = findWorkerProcess(b, started.processID)
	waitUntilReady(b, started)
	return started
}

// findWorkerProcess returns the worker among processID and its ancestors.
func findWorkerProcess(b *testing.B, processID int) int {
	process, err := procfs.NewProc(processID)
	require.NoError(b, err)
	if arguments, _ := process.CmdLine(); slices.Contains(arguments, "worker") {
		return processID
	}
	stat, err := process.Stat()
	require.NoError(b, err)
	return findWorkerProcess(b, stat.PPID)
}

func newEngineHandler(tokens *source, modelName string) http.HandlerFunc {
	return func(writer http.ResponseWriter, request *http.Request) {
		switch isProbe := strings.HasPrefix(request.Header.Get("X-Request-Id"), "probe"); {
		case request.Method == http.MethodGet:
			fmt.Fprintf(writer, `{"data":[{"id":%q,"owned_by":"vllm","max_model_len":65536}]}`, modelName)
		case isProbe:
			body, _ := io.ReadAll(request.Body)
			response := newHTTPResponse(writer, gjson.GetBytes(body, "stream").Bool(), workerTokenIDs)
			response.sendToken([]byte("probe"))
			_, _ = io.WriteString(writer, response.finish())
		default:
			request.Header.Set("X-Request-Id", string(appendTimestamp(nil)))
			tokens.serveRequest(writer, request, workerTokenIDs)
		}
	}
}
