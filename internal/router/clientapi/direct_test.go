package clientapi

import (
	"bufio"
	"bytes"
	"io"
	"net/http"
	"regexp"
	"testing"

	"github.com/stretchr/testify/require"
)

var headerNamePattern = regexp.MustCompile(`\n[!-9;-~]+`)

func lowerHeaderNames(request []byte) []byte {
	return headerNamePattern.ReplaceAllFunc(request, bytes.ToLower)
}

// FuzzParseDirectRequest checks that parsing reads only buffered bytes, so that
// http.Server can receive a declined request whole.
func FuzzParseDirectRequest(f *testing.F) {
	for _, header := range []string{"Host: a\r\nContent-Length: 2\r\n\r\n{}", "Host: a\n \r\n\r\n", "\r\n", "Host: a\r\n", "a: b\r\n\r\nc"} {
		f.Add([]byte(header))
	}
	f.Fuzz(func(t *testing.T, header []byte) {
		laterBytes := bytes.NewReader([]byte("later"))
		input := append(bytes.Clone(directRequestLines[0]), header...)
		reader := bufio.NewReaderSize(io.MultiReader(bytes.NewReader(input), laterBytes), maxHeaderSize)
		_, _ = reader.Peek(1)
		received, _ := reader.Peek(reader.Buffered())
		if request := parseDirectRequest(reader, received); request != nil {
			require.Equal(t, http.MethodPost, request.Method)
			require.Empty(t, request.TransferEncoding)
		}
		require.Equal(t, lowerHeaderNames(input[:len(received)]), lowerHeaderNames(received))
		parsedSize := len(received) - reader.Buffered()
		require.Equal(t, input[parsedSize:len(received)], received[parsedSize:])
		require.EqualValues(t, laterBytes.Size(), laterBytes.Len())
	})
}
