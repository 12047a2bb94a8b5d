package openaiwire

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/gulmora/gulmora/internal/gen/workerv1"
)

func TestConversationsWithOneOpeningHaveTheirOwnAffinityKeys(t *testing.T) {
	getKey := func(members, laterTurns string, clientHash uint64) uint64 {
		body := fmt.Sprintf(`{%s"messages":[{"role":"user","content":"hi"}%s]}`, members, laterTurns)
		request, err := ParseRequest(workerv1.Endpoint_ENDPOINT_CHAT_COMPLETIONS, []byte(body), 1)
		require.Nil(t, err)
		return request.GetAffinityKey(clientHash)
	}
	keys := map[uint64]bool{}
	for _, conversation := range []struct {
		members    string
		clientHash uint64
	}{{"", 0}, {"", 1}, {"", 2}, {`"prompt_cache_key":"a",`, 1}, {`"prompt_cache_key":"b",`, 1}, {`"user":"c",`, 0}, {`"safety_identifier":"d",`, 0}} {
		key := getKey(conversation.members, "", conversation.clientHash)
		require.NotContains(t, keys, key, conversation)
		require.Equal(t, key, getKey(conversation.members, `,{"role":"assistant","content":"hello"},{"role":"user","content":"more"}`, conversation.clientHash))
		keys[key] = true
	}
	require.Equal(t, getKey(`"prompt_cache_key":"a","user":"c",`, "", 1), getKey(`"prompt_cache_key":"a",`, "", 2), "users can share a cache key")
}
