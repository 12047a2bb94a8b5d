package openai

import (
	"fmt"
	"io"
	"net/http"
	"runtime"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestMillionsOfElementsCostNoMemoryEach(t *testing.T) {
	const elementCount = 1 << 20
	elements := strings.Repeat("0,", elementCount) + "0"
	var members strings.Builder
	for index := range elementCount / 4 {
		fmt.Fprintf(&members, `"%x":0,`, index)
	}
	mock := newMockClient(t, func(writer http.ResponseWriter, request *http.Request) {
		_, _ = io.Copy(io.Discard, request.Body)
		writer.WriteHeader(http.StatusBadRequest)
	})
	mock.model.Owner, mock.defaults.allowsContinuation = llamaOwner, true
	for _, body := range []string{
		`{"messages":[{"content":[` + elements + `]}]}`, `{"tools":[` + elements + `]}`, `{"stop":[` + elements + `]}`, "{" + members.String() + `"n":1}`,
	} {
		request := newStreamedChat(body)
		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		_, end := runStream(t, mock, request)
		runtime.ReadMemStats(&after)
		require.EqualValues(t, http.StatusBadRequest, end.Status, "%.20s", body)
		require.Less(t, after.TotalAlloc-before.TotalAlloc, uint64(8*len(body)), "%.20s", body)
	}
}
