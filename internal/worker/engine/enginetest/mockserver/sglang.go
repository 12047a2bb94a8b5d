package mockserver

import (
	"fmt"
	"hash/crc32"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"sync"
	"syscall"

	"github.com/tidwall/gjson"
)

// The memory of the mock's one device, in MiB.
const (
	DeviceCapacityMiB = 80_000
	AwakeMiB          = 72_000
	AsleepMiB         = 5_000
)

// WriteNVIDIASMI creates nvidia-smi in directory. It reports an idle device, and the
// one of all servers that have --device-directory=directory.
func WriteNVIDIASMI(directory string) error {
	script := fmt.Sprintf(`#!/bin/sh
used=0
for file in %[1]q/*.used; do
  if [ -e "$file" ] && kill -0 "$(basename "$file" .used)" 2>/dev/null; then used=$((used + $(cat "$file"))); fi
done
echo "GPU-0, %[2]d, $used"
echo "GPU-1, %[2]d, 1"
`, directory, DeviceCapacityMiB)
	return os.WriteFile(filepath.Join(directory, "nvidia-smi"), []byte(script), 0o700)
}

// sglangMemory follows SGLang's scheduler: a release while it has a request, a request while it is
// released, and a resumption of what was not released each end the process.
type sglangMemory struct {
	deviceDirectory string
	// Without hasSaver, the calls succeed and do nothing. Without hasBackup, a resumption maps memory with other bytes.
	hasSaver, hasBackup bool
	// fault is "no-saver", "no-backup" or empty. It overrides the arguments, as a missing library or a bug would.
	fault string

	mutex        sync.Mutex
	weights      string
	isReleased   bool
	requestCount int
}

func (m *sglangMemory) addRoutes(routes *http.ServeMux, weights string) {
	m.weights, m.hasSaver, m.hasBackup = weights, m.hasSaver && m.fault != "no-saver", m.hasBackup && m.fault != "no-backup"
	m.writeUse(AwakeMiB)
	handle := func(path string, serve func(http.ResponseWriter)) {
		routes.HandleFunc("POST "+path, func(writer http.ResponseWriter, _ *http.Request) {
			m.mutex.Lock()
			defer m.mutex.Unlock()
			serve(writer)
		})
	}
	handle("/flush_cache", func(writer http.ResponseWriter) {
		if m.requestCount > 0 {
			writer.WriteHeader(http.StatusBadRequest)
		}
	})
	handle("/release_memory_occupation", func(http.ResponseWriter) {
		exitUnless(m.requestCount == 0)
		if m.isReleased = true; m.hasSaver {
			m.writeUse(AsleepMiB)
		}
	})
	handle("/resume_memory_occupation", func(http.ResponseWriter) {
		exitUnless(m.isReleased)
		if m.isReleased = false; m.hasSaver && !m.hasBackup {
			m.weights = ""
		}
		m.writeUse(AwakeMiB)
	})
	handle("/weights_checker", func(writer http.ResponseWriter) {
		exitUnless(!m.isReleased)
		fmt.Fprintf(writer, `{"success":true,"message":"Success.","per_engine_checksum":"%08x"}`, crc32.ChecksumIEEE([]byte(m.weights)))
	})
}

// serveGeneration returns logprobs. Each entry is a logprob, a token's ID and its text, and the prompt's first token has no logprob.
func (s *server) serveGeneration(writer http.ResponseWriter, request *http.Request) {
	defer s.memory.beginRequest()()
	body, _ := io.ReadAll(request.Body)
	promptLength, outputLength := int(gjson.GetBytes(body, "input_ids.#").Int()), int(gjson.GetBytes(body, "sampling_params.max_new_tokens").Int())
	entry := fmt.Sprintf(",[-%d.5,1,null]", len(s.memory.weights))
	fmt.Fprintf(writer, `{"text":"","meta_info":{"input_token_logprobs":[[null,1,null]%s],"output_token_logprobs":[%s]}}`,
		strings.Repeat(entry, promptLength-1), strings.Repeat(entry, outputLength)[1:])
}

// beginRequest counts a request until end is called.
func (m *sglangMemory) beginRequest() (end func()) {
	addRequests := func(count int) {
		m.mutex.Lock()
		defer m.mutex.Unlock()
		exitUnless(!m.isReleased)
		m.requestCount += count
	}
	addRequests(1)
	return func() { addRequests(-1) }
}

func (m *sglangMemory) writeUse(usedMiB int) {
	exitUnless(os.WriteFile(filepath.Join(m.deviceDirectory, fmt.Sprint(os.Getpid(), ".used")), []byte(strconv.Itoa(usedMiB)), 0o600) == nil)
}

func exitUnless(condition bool) {
	if !condition {
		syscall.Exit(1)
	}
}
