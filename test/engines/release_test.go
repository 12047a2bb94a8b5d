package engines

import (
	"encoding/json"
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/openai/openai-go/v3"
	"github.com/openai/openai-go/v3/option"
	"github.com/stretchr/testify/require"

	"github.com/gulmora/gulmora/internal/file/yamlfile"
	"github.com/gulmora/gulmora/internal/lab/labtest"
	"github.com/gulmora/gulmora/internal/model/release"
	"github.com/gulmora/gulmora/internal/worker/engine/enginetest"
	"github.com/gulmora/gulmora/internal/worker/engine/enginetest/mockserver"
)

func newMockRelease(seed uint64, releaseFile string) enginetest.Files {
	files := enginetest.GetMockServer().GenerateModel(seed)
	files[release.FileName] = []byte(releaseFile)
	return files
}

func TestReleaseFile(t *testing.T) {
	t.Parallel()
	for _, limit := range []int{1, 2} {
		t.Run(fmt.Sprint("resident_version_limit=", limit), func(t *testing.T) {
			t.Parallel()
			lab := startFleet(t, fleetOptions{
				server: enginetest.GetMockServer(), residentVersionLimit: limit, sites: newSites(3),
				workerSettings: yamlfile.Settings{}.
					With("engine.openai.commands.next", mockserver.GetCommand("--token-suffix=-next")).
					With("engine.openai.allowed_arguments", release.Allowlist{"--token-suffix": `\w+`, "--no-chat-template": ""}),
			})
			checkRefusedReleases(t, lab)
			checkSettingsFollowTheEpoch(t, lab)
		})
	}
}

func checkRefusedReleases(t *testing.T, lab *fleet) {
	output, err := lab.NewCommand(t.Context(), "model", "push", newMockRelease(3, "command: [sh]").WriteDirectory(t), "--name", "invalid").CombinedOutput()
	require.Error(t, err)
	require.Contains(t, string(output), release.FileName)

	for index, test := range []struct{ content, expected string }{
		{"engine: other", "engine other is not among the worker's commands [next]"},
		{"arguments: [--load-delay, 1s]", "--load-delay is not in the worker's allowed_arguments"},
		{"arguments: [--no-chat-template]", "you must provide a chat template"},
		{"checks: [{name: seed, request: {prompt: Hi, max_tokens: 1}, expect: m9}]", "check `seed`: expected `m9`, got ` m3w0`"},
	} {
		name := fmt.Sprint("refused", index)
		lab.pushVersion(t, name, newMockRelease(3, test.content))
		lab.requireBlockedRollout(t, name, test.expected)
	}
}

func (f *fleet) requireToken(t *testing.T, expected string) {
	completion, err := f.clients[0].Completions.New(t.Context(), openai.CompletionNewParams{
		Model: "gulmora", Prompt: openai.CompletionNewParamsPromptUnion{OfString: openai.String("Hi")}, MaxTokens: openai.Int(1),
	})
	require.NoError(t, err)
	require.Equal(t, expected, completion.Choices[0].Text)
}

func checkSettingsFollowTheEpoch(t *testing.T, lab *fleet) {
	lab.pushVersion(t, "next", newMockRelease(1, "engine: next\nchecks: [{name: chat, request: {messages: [{role: user, content: Hi}]}, expect: m1w0-next}]"))
	lab.pushVersion(t, "base", newMockRelease(1, "arguments: [--token-suffix, base, --no-chat-template]\nbase_model: true"))
	lab.Run(t, "rollout", "start", "next")
	lab.requireToken(t, " m1w0-next")
	lab.Run(t, "rollout", "start", "base")
	lab.requireToken(t, " m1w0base")
	lab.Run(t, "rollout", "undo")
	lab.requireToken(t, " m1w0-next")
}

func TestNoFlagSkipsTheChecks(t *testing.T) {
	t.Parallel()
	lab := startFleet(t, fleetOptions{server: enginetest.GetMockServer(), sites: newSites(1)})
	lab.pushVersion(t, "wrong", newMockRelease(3, "checks: [{name: seed, request: {prompt: Hi}, expect: m9}]"))
	for _, flag := range []string{"--accept-shedding", "--urgent"} {
		lab.requireBlockedRollout(t, "wrong", "expected `m9`", flag)
	}
}

type previewAddress struct {
	URL    string `json:"url"`
	APIKey string `json:"api_key"`
}

func (f *fleet) startPreview(t *testing.T) (address previewAddress) {
	command := f.NewCommand(t.Context(), "rollout", "preview", "--json")
	command.Stderr = t.Output()
	output, err := command.StdoutPipe()
	require.NoError(t, err)
	require.NoError(t, command.Start())
	t.Cleanup(func() { _ = command.Wait() })
	defer time.AfterFunc(labtest.Timeout, func() { _ = command.Process.Kill() }).Stop()
	require.NoError(t, json.NewDecoder(output).Decode(&address))
	return address
}

func TestPreviewServesOnlyTheOperatorAndHasNoEpoch(t *testing.T) {
	t.Parallel()
	for _, limit := range []int{1, 2} {
		t.Run(fmt.Sprint("resident_version_limit=", limit), func(t *testing.T) {
			t.Parallel()
			lab := startFleet(t, fleetOptions{server: enginetest.GetMockServer(), residentVersionLimit: limit, sites: newSites(2)})
			output, err := lab.NewCommand(t.Context(), "rollout", "preview").CombinedOutput()
			require.Error(t, err)
			require.Contains(t, string(output), "no version is staged")

			lab.Run(t, "rollout", "start", "v2", "--stage-only")
			address := lab.startPreview(t)
			operator := newClient(address.URL, address.APIKey)
			for _, request := range newCalls("chat", chatPath, greeting) {
				encoded := fmt.Sprint(callWithGoSDK(t, target{BaseURL: address.URL, APIKey: address.APIKey, Model: "gulmora"}, request))
				require.Equal(t, 12, strings.Count(encoded, "m2w0"), encoded)
				require.NotContains(t, encoded, "epoch")
			}
			var response *http.Response
			_, err = sendChat(t, operator, "status=422", option.WithResponseInto(&response))
			require.ErrorContains(t, err, "422")
			require.Equal(t, "v2", response.Header.Get("Gulmora-Preview"))
			require.Empty(t, response.Header.Values("Gulmora-Epoch"))

			_, err = sendChat(t, newClient(address.URL, lab.File.APIKey), "Hi")
			require.ErrorContains(t, err, "401")
			_, err = sendChat(t, lab.clients[0], "Hi", option.WithAPIKey(address.APIKey))
			require.ErrorContains(t, err, "401")
			text, err := sendChat(t, lab.clients[0], "Hi")
			require.NoError(t, err)
			require.Equal(t, " m1w0", text)

			lab.Run(t, "rollout", "promote")
			// The router sends the commit to its workers before this request.
			text, err = sendChat(t, lab.clients[0], "Hi")
			require.NoError(t, err)
			require.Equal(t, " m2w0", text)
			_, err = sendChat(t, operator, "Hi")
			require.ErrorContains(t, err, "503")
		})
	}
}
