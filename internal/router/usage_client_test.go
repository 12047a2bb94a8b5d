package router_test

import (
	"crypto/sha256"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"github.com/tidwall/gjson"

	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/core/apikey"
)

func TestAUsageRecordHasTheWorkerTheQueueTimeAndAPseudonym(t *testing.T) {
	runWithFleet(t, func(t *testing.T, fleet *testFleet) {
		fleet.addWorker("east", 1)
		east := fleet.addRouter("east")
		first := east.startChat(streamedChat)
		occupying := fleet.receiveStream()
		second := east.startChat(streamedChat, "Gulmora-Client-Id", "alice@example.com")
		time.Sleep(300 * time.Millisecond)
		sendGreeting(occupying)
		receiveValue(t, first).requireGreeting()
		sendGreeting(fleet.receiveStream())
		receiveValue(t, second).requireGreeting()
		east.stop()

		content, err := os.ReadFile(filepath.Join(east.node.Config.DataDir, "usage", "usage.jsonl"))
		require.NoError(t, err)
		require.NotContains(t, string(content), "alice")
		anonymous, identified, _ := strings.Cut(string(content), "\n")
		require.Equal(t, `[null,0]`, gjson.Get(anonymous, "[client,queue_seconds]").Raw)
		key := apikey.Key{SHA256: sha256.Sum256([]byte(east.secret))}
		require.Equal(t, key.ComputePseudonym(core.HashClientID("alice@example.com")).String(), gjson.Get(identified, "client").String())
		require.NotEqual(t, key.ComputePseudonym(1), key.ComputePseudonym(2))
		require.NotEqual(t, key.ComputePseudonym(1), apikey.Key{}.ComputePseudonym(1))
		require.Contains(t, gjson.Get(identified, "worker").String(), "worker")
		require.InDelta(t, 0.3, gjson.Get(identified, "queue_seconds").Float(), 0.05)
	})
}
