package router_test

import (
	"encoding/json"
	"fmt"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"github.com/tidwall/gjson"

	"github.com/gulmora/gulmora/internal/net/openaiwire"
)

func TestEachAuthenticatedRequestHasOneUsageRecordWithoutContent(t *testing.T) {
	runWithFleet(t, func(t *testing.T, fleet *testFleet) {
		fleet.addWorker("east", 4)
		east := fleet.addRouter("east")
		for requestID, body := range map[string]string{"streamed": streamedChat, `"unstreamed"\`: unstreamedChat} {
			responses := east.startChat(strings.Replace(body, `"hi"`, `"secret prompt"`, 1), "X-Request-Id", requestID)
			sendGreeting(fleet.receiveStream())
			receiveValue(t, responses).requireGreeting()
		}
		responses := east.startChat(streamedChat, "X-Request-Id", "canceled")
		unresumable := fleet.receiveStream()
		unresumable.WriteOutput(openaiwire.Output{Kind: openaiwire.OutputPrelude, TokenCount: 7})
		sendLiteral(unresumable, `data: {"epoch":1,"choices":[{"delta":{"content":"hello "}}]}`+"\n\n")
		canceled := receiveValue(t, responses)
		for text := ""; text == ""; {
			text, _ = canceled.readEvent()
		}
		require.NoError(t, canceled.Body.Close())
		east.sendChat(`{"model":"secret model","messages":[{"role":"user","content":"hi"}]}`, "X-Request-Id", "refused").requireRefusal(http.StatusNotFound, "model_not_found")
		east.sendChat(streamedChat, "Authorization", "Bearer secret").requireRefusal(http.StatusUnauthorized, "invalid_api_key")
		east.waitForMetric("requests_total", 5)
		east.stop()
		require.Equal(t, 2, east.readMetric("rejections_total"))

		content, err := os.ReadFile(filepath.Join(east.node.Config.DataDir, "usage", "usage.jsonl"))
		require.NoError(t, err)
		require.NotRegexp(t, "secret|hello|"+east.secret, string(content))
		var records []string
		for line := range strings.Lines(string(content)) {
			require.True(t, json.Valid([]byte(line)), line)
			records = append(records, gjson.Get(line, "[request_id,key,epoch,site,outcome,prompt_tokens,cached_tokens,output_tokens]").Raw)
		}
		require.ElementsMatch(t, []string{
			`["streamed","test",1,"east","ok",3,null,2]`,
			`["\"unstreamed\"\\","test",1,"east","ok",3,null,2]`,
			`["canceled","test",1,"east","canceled",7,null,1]`,
			`["refused","test",null,null,"model_not_found",null,null,0]`,
		}, records)
	})
}

func TestRequestCanceledBeforeAnyOutputHasItsSizeInTheUsageRecord(t *testing.T) {
	for _, body := range []string{streamedChat, unstreamedChat} {
		t.Run(body, func(t *testing.T) {
			runWithFleet(t, func(t *testing.T, fleet *testFleet) {
				fleet.addWorker("east", 4)
				east := fleet.addRouter("east")
				conn := east.openConnection().Conn
				_, err := fmt.Fprintf(conn, "POST /v1/chat/completions HTTP/1.1\r\nHost: a\r\nAuthorization: Bearer %s\r\nContent-Length: %d\r\n\r\n%s", east.secret, len(body), body)
				require.NoError(t, err)
				fleet.receiveStream()
				require.NoError(t, conn.Close())
				east.waitForMetric("requests_total", 1)
				east.stop()

				record, err := os.ReadFile(filepath.Join(east.node.Config.DataDir, "usage", "usage.jsonl"))
				require.NoError(t, err)
				require.Equal(t, fmt.Sprintf(`["canceled",%d,null]`, len(body)), gjson.GetBytes(record, "[outcome,request_bytes,prompt_tokens]").Raw)
			})
		})
	}
}

func TestCanceledPromptsAreCountedByTheirWorkerUpToARateLimit(t *testing.T) {
	const largePromptSize, largeRequestCount = 7 << 20, 3 // The limit of 16 MiB admits two.
	large := strings.Replace(unstreamedChat, "hi", strings.Repeat("a", largePromptSize), 1)
	runWithFleet(t, func(t *testing.T, fleet *testFleet) {
		fleet.addWorker("east", 8).PromptTokenCount.Store(11)
		east := fleet.addRouter("east")
		var connections []net.Conn
		for _, body := range append(slices.Repeat([]string{large}, largeRequestCount), streamedChat, unstreamedChat) {
			conn := east.openConnection().Conn
			_, err := fmt.Fprintf(conn, "POST /v1/chat/completions HTTP/1.1\r\nHost: a\r\nAuthorization: Bearer %s\r\nContent-Length: %d\r\n\r\n%s", east.secret, len(body), body)
			require.NoError(t, err)
			fleet.receiveStream()
			connections = append(connections, conn)
		}
		for _, conn := range connections {
			require.NoError(t, conn.Close())
		}
		east.waitForMetric("requests_total", len(connections))
		require.Equal(t, 4*11, east.readMetric("usage_tokens_total"))
		east.stop()

		records, err := os.ReadFile(filepath.Join(east.node.Config.DataDir, "usage", "usage.jsonl"))
		require.NoError(t, err)
		var counts []string
		for line := range strings.Lines(string(records)) {
			counts = append(counts, fmt.Sprint(gjson.Get(line, "request_bytes").Int() > largePromptSize, " ", gjson.Get(line, "prompt_tokens").Raw))
		}
		require.ElementsMatch(t, []string{"true 11", "true 11", "true null", "false 11", "false 11"}, counts)
	})
}

func TestUsageRecordIsInTheFileBeforeItsResponseEnds(t *testing.T) {
	runForEachProtocol(t, nil, func(t *testing.T, fleet *testFleet, east *testRouter) {
		fleet.serveStreams(sendGreeting)
		for index := range 30 {
			requestID := fmt.Sprint("request-", index)
			east.sendChat([]string{streamedChat, unstreamedChat, "invalid"}[index%3], "X-Request-Id", requestID).readBody()
			records, err := os.ReadFile(filepath.Join(east.node.Config.DataDir, "usage", "usage.jsonl"))
			require.NoError(t, err)
			require.Contains(t, string(records), `"`+requestID+`"`)
		}
	})
}

func TestUsageRecordsOutlastAFailingDisk(t *testing.T) {
	runWithFleet(t, func(t *testing.T, fleet *testFleet) {
		fleet.addWorker("east", 4)
		fleet.serveStreams(sendGreeting)
		east := fleet.addRouter("east")
		directory := filepath.Join(east.node.Config.DataDir, "usage")
		require.NoError(t, os.WriteFile(directory, nil, 0o600))
		for range 3 {
			east.sendChat(streamedChat).requireGreeting()
			time.Sleep(time.Second)
		}
		waitUntil(t, "the router reports the records", func() bool {
			return fleet.control.GetLastRenewal(east.node.Identity.Name).GetReport().GetTraffic().GetDelayedUsageRecordCount() == 3
		})
		require.NoError(t, os.Remove(directory))
		require.Equal(t, []string{"ok", "ok", "ok"}, east.stopAndListOutcomes())
	})
}
