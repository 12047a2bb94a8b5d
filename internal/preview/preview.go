// Package preview lets an operator query the staged version. A Proxy on the
// operator's machine forwards requests over mutual TLS to workers. No router takes
// part, so no API key of the fleet gives access, and no response has an epoch.
package preview

import (
	"errors"
	"fmt"
	"io"
	"net/http"

	"github.com/gulmora/gulmora/internal/net/openaiwire"
	"github.com/gulmora/gulmora/internal/net/streamlink"
)

// PathPrefix precedes the digest and then the API's path in a URL of a worker.
const PathPrefix = "/preview/"

// StatusNotLoaded is a worker's status when the digest is not its loaded, staged version.
const StatusNotLoaded = http.StatusMisdirectedRequest

// WriteError sends an error in the format of the OpenAI API.
func WriteError(writer http.ResponseWriter, status int, code string, err error) {
	body := openaiwire.Error{Message: err.Error(), Type: "invalid_request_error", Code: code}
	if status >= http.StatusInternalServerError {
		body.Type = "server_error"
	}
	WriteJSON(writer, status, body.EncodeBody())
}

// WriteJSON sends a whole response.
func WriteJSON(writer http.ResponseWriter, status int, body []byte) {
	writer.Header().Set("Content-Type", "application/json")
	writer.WriteHeader(status)
	_, _ = writer.Write(body)
}

// ReadBody returns request's body. If ok is false, it has sent the error.
func ReadBody(writer http.ResponseWriter, request *http.Request) (body []byte, ok bool) {
	body, err := io.ReadAll(http.MaxBytesReader(writer, request.Body, streamlink.MaxBodySize))
	if _, isTooLarge := errors.AsType[*http.MaxBytesError](err); isTooLarge {
		WriteError(writer, http.StatusRequestEntityTooLarge, "request_too_large", fmt.Errorf("the body exceeds %d bytes", streamlink.MaxBodySize))
	} else if err != nil {
		WriteError(writer, http.StatusBadRequest, "invalid_request", err)
	}
	return body, err == nil
}
