package openai

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/gulmora/gulmora/internal/core/slowtest"
	"github.com/gulmora/gulmora/internal/gen/workerv1"
	"github.com/gulmora/gulmora/internal/worker/engine/conformance"
	"github.com/gulmora/gulmora/internal/worker/engine/enginetest"
)

func TestChatResumesOnlyWithTheDateOfItsPromptOnRealServers(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	enginetest.RunOnRealServers(t, func(t *testing.T, server enginetest.Server) {
		// The test's variable stands for midnight. It leaves the number of tokens equal.
		const template = `{{ strftime_now('%Y') | length }} {{ day }} {% for message in messages %}{{ message.content }} {% endfor %}`
		if slices.Contains(server.Command, "--alias") {
			server = withArguments(server, "--jinja", "--chat-template", template)
		} else {
			server = withFiles(server, enginetest.Files{enginetest.VLLMChatTemplateFile: []byte(template)})
		}
		newRequest := func(day string) *workerv1.Request {
			request := newStreamedChat(`{` + chatPrompt + `,"temperature":0,"chat_template_kwargs":{"day":"` + day + `"}}`)
			request.MaxTokens = 64
			return request
		}
		variants := listVariants(loadRealServer(t, server))
		for _, source := range variants {
			outputs, end := runStream(t, source, newRequest("m1w1"))
			for _, target := range variants {
				require.Equal(t, describeResponse(outputs, end), describeResponse(resumeStream(t, target, newRequest("m1w1"), cutOutputs(outputs, 1))))
				rest, refusal := runStream(t, target, conformance.NewResumption(newRequest("m1w2"), cutOutputs(outputs, 1)))
				require.Empty(t, rest)
				require.Contains(t, refusal.ErrorMessage, "another prompt")
			}
		}
	})
}

func TestEnginesOfAllSitesHaveOneTimeZone(t *testing.T) {
	t.Setenv("TZ", "Asia/Tokyo")
	_, err := newTestEngine(t, "sh", "-c", `date +%z; exit 1`).Load(t.Context(), stageMockModel(t, "a"))
	require.ErrorContains(t, err, "+0000")
}
