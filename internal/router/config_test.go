package router_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/gulmora/gulmora/internal/file/yamlfile"
	"github.com/gulmora/gulmora/internal/router"
)

func TestConfigValidation(t *testing.T) {
	for text, expectedError := range map[string]string{
		`client_listen: "[::1]:80"`:                                     "",
		`{client_listen: ":80", allow_plaintext: true}`:                 "",
		`{client_listen: ":443", client_tls: {certificate: a, key: b}}`: "",
		`routing: {affinity_load_factor: 0}`:                            "",
		`client_listen: ":80"`:                                          "set client_tls",
		`client_listen: "10.0.0.1:80"`:                                  "set client_tls",
		`client_tls: {certificate: a}`:                                  "both certificate and key",
		`limits: {request_size: 1GB}`:                                   "limits: request_size",
		`limits: {request_memory: 1MB}`:                                 "limits: request_memory",
		`routing: {ejection_factor: .nan}`:                              "routing: ejection_factor",
		`routing: {silence_margin: -1s}`:                                "routing: silence_margin",
		`routing: {queue_timeout: 0s}`:                                  "routing: queue_timeout",
	} {
		config := router.DefaultConfig()
		config.ClientListen, config.APIKeysFile = "127.0.0.1:80", "keys.yaml"
		if err := yamlfile.Decode([]byte(text), &config); expectedError == "" {
			require.NoError(t, err, text)
		} else {
			require.ErrorContains(t, err, expectedError, text)
		}
	}
}
