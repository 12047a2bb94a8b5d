package router_test

import (
	"net/http"
	"sync/atomic"
	"testing"

	"github.com/openai/openai-go/v3"
	"github.com/openai/openai-go/v3/option"
	"github.com/stretchr/testify/require"

	"github.com/gulmora/gulmora/internal/gen/workerv1"
	"github.com/gulmora/gulmora/internal/router/routertest"
)

var sdkChat = openai.ChatCompletionNewParams{
	Model:               "gulmora",
	Messages:            []openai.ChatCompletionMessageParamUnion{openai.SystemMessage("be brief"), openai.UserMessage("hi")},
	MaxCompletionTokens: openai.Int(2),
}

func (c *testClient) newSDKClient() openai.Client {
	return openai.NewClient(option.WithBaseURL(c.scheme+"://"+c.address+"/v1"), option.WithAPIKey(c.secret), option.WithHTTPClient(c.getHTTPClient()))
}

func TestSDKChatCompletion(t *testing.T) {
	const firstToken, secondToken = "\"quoted\"\n\ndata: ", "naïve \\ 世界"
	runForEachProtocol(t, nil, func(t *testing.T, fleet *testFleet, east *testRouter) {
		fleet.serveStreams(func(stream *routertest.Stream) {
			stream.SendTokens(firstToken, secondToken)
			stream.Finish()
		})
		client := east.newSDKClient()
		var response *http.Response
		unstreamed, err := client.Chat.Completions.New(t.Context(), sdkChat, option.WithResponseInto(&response))
		require.NoError(t, err)
		require.Equal(t, east.transport.Protocols.HTTP2(), response.ProtoMajor == 2)
		(&testResponse{Response: response, test: t}).requireLabel("1", "v1", "east")
		require.Equal(t, "1", unstreamed.JSON.ExtraFields["epoch"].Raw())

		withUsage := sdkChat
		withUsage.StreamOptions.IncludeUsage = openai.Bool(true)
		stream := client.Chat.Completions.NewStreaming(t.Context(), withUsage)
		var streamed openai.ChatCompletionAccumulator
		for stream.Next() {
			require.True(t, streamed.AddChunk(stream.Current()))
			require.Equal(t, "1", stream.Current().JSON.ExtraFields["epoch"].Raw())
		}
		require.NoError(t, stream.Err())

		require.NotEqual(t, unstreamed.ID, streamed.ID)
		for _, completion := range []openai.ChatCompletion{*unstreamed, streamed.ChatCompletion} {
			require.Equal(t, firstToken+secondToken, completion.Choices[0].Message.Content)
			require.EqualValues(t, "assistant", completion.Choices[0].Message.Role)
			require.Equal(t, "length", completion.Choices[0].FinishReason)
			require.EqualValues(t, 2, completion.Usage.CompletionTokens)
			require.EqualValues(t, 5, completion.Usage.TotalTokens)
		}
	})
}

func TestSDKTextCompletionAndModels(t *testing.T) {
	runForEachProtocol(t, nil, func(t *testing.T, fleet *testFleet, east *testRouter) {
		fleet.serveStreams(sendGreeting)
		client := east.newSDKClient()
		parameters := openai.CompletionNewParams{Model: "gulmora", Prompt: openai.CompletionNewParamsPromptUnion{OfString: openai.String("hi")}}
		completion, err := client.Completions.New(t.Context(), parameters)
		require.NoError(t, err)
		require.Equal(t, "hello world", completion.Choices[0].Text)

		stream, text := client.Completions.NewStreaming(t.Context(), parameters), ""
		for stream.Next() {
			text += stream.Current().Choices[0].Text
		}
		require.NoError(t, stream.Err())
		require.Equal(t, "hello world", text)
		require.EqualValues(t, "length", stream.Current().Choices[0].FinishReason)

		models, err := client.Models.List(t.Context())
		require.NoError(t, err)
		require.Len(t, models.Data, 1)
		model, err := client.Models.Get(t.Context(), models.Data[0].ID)
		require.NoError(t, err)
		require.Equal(t, "gulmora", model.ID)
	})
}

func TestSDKReportsTruncatedStreamAsError(t *testing.T) {
	runForEachProtocol(t, nil, func(t *testing.T, fleet *testFleet, east *testRouter) {
		fleet.serveStreams(func(stream *routertest.Stream) {
			stream.SendTokens("hello ")
			stream.Fail(workerv1.ErrorCode_ERROR_CODE_NOT_RESUMABLE)
		})
		client := east.newSDKClient()
		stream := client.Chat.Completions.NewStreaming(t.Context(), sdkChat)
		require.True(t, stream.Next(), "the role")
		require.True(t, stream.Next())
		require.Empty(t, stream.Current().Choices[0].FinishReason)
		require.False(t, stream.Next())
		require.ErrorContains(t, stream.Err(), "not_resumable")
	})
}

func TestSDKRetriesFailedUnstreamedRequest(t *testing.T) {
	runForEachProtocol(t, nil, func(t *testing.T, fleet *testFleet, east *testRouter) {
		var hasFailed atomic.Bool
		fleet.serveStreams(func(stream *routertest.Stream) {
			if hasFailed.Swap(true) {
				sendGreeting(stream)
				return
			}
			stream.SendTokens("discarded ")
			stream.Fail(workerv1.ErrorCode_ERROR_CODE_NOT_RESUMABLE)
		})
		client := east.newSDKClient()
		completion, err := client.Chat.Completions.New(t.Context(), sdkChat)
		require.NoError(t, err)
		require.Equal(t, "hello world", completion.Choices[0].Message.Content)
		require.Equal(t, 1, east.readMetric("errors_total"))
	})
}
