package release

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/gulmora/gulmora/internal/model/manifest"
)

const example = `engine: vllm-0.10
arguments: [--revision, 0123456, --rope-theta, 1.10, --seed=-1]
base_model: true
checks:
  - name: date
    request:
      messages: [&question {role: user, content: 2025-01-01}, *question]
      temperature: 0.50
      logprobs: True
      stop: null
    expect: 1.10
`

func decodeText(content string) (Release, error) {
	return Read([]manifest.File{{Path: FileName, Size: int64(len(content))}}, func(int) ([]byte, error) { return []byte(content), nil })
}

func TestValuesKeepTheirTextAndOrder(t *testing.T) {
	for _, content := range []string{example, "\uFEFF" + strings.ReplaceAll(example, "\n", "\r\n")} {
		decoded, err := decodeText(content)
		require.NoError(t, err)
		require.Equal(t, Arguments{"--revision", "0123456", "--rope-theta", "1.10", "--seed=-1"}, decoded.Arguments)
		message := `{"role":"user","content":"2025-01-01"}`
		require.Equal(t, `{"messages":[`+message+","+message+`],"temperature":0.50,"logprobs":true,"stop":null}`, string(decoded.Checks[0].Request))
		require.Equal(t, "1.10", decoded.Checks[0].Expect.String())
	}
}

func TestInvalidFileNamesTheCause(t *testing.T) {
	for content, expected := range map[string]string{
		"command: [sh]":                    "command",
		"engine: /bin/sh":                  "engine must be a key",
		"format_version: 2":                "format_version is 2",
		"arguments: [run.py]":              `"run.py" does not follow a flag`,
		"arguments: [--a=1, b]":            `"b" does not follow a flag`,
		"arguments: [--max-model-len 10]":  "its own list item",
		"arguments: [--a, '@flags']":       "neither a flag nor a value",
		"checks: [{name: a, expect: b}]":   "checks[0]: request must have either",
		"checks: [{name: a, expect: '('}]": "missing closing )",
		strings.Repeat("#", maxFileSize+1): "above the limit",

		"checks: [{name: a, expect: '', request: {prompt: b}}]":               "empty pattern",
		"checks: [{name: a, expect: b, request: {messages: [{content: c}]}}]": "role is required",
		"checks: [{name: a, request: {prompt: b}}]":                           "expect, forbid or expect_body is required",
		"checks: [{name: a, expect: b, request: &a {prompt: [*a]}}]":          "levels",
		"checks: [{name: a, expect: b, request: {prompt: b, prompt: c}}]":     "occurs once",
		"checks: [{name: a, expect: b, request: {prompt: b, seed: 0x1}}]":     "not a JSON number",
	} {
		_, err := decodeText(content)
		require.ErrorContains(t, err, FileName, expected)
		require.ErrorContains(t, err, expected)
	}
}

func TestAllowlistAdmitsOnlyItsFlagsAndValues(t *testing.T) {
	allowlist := Allowlist{"--length": `-?\d+|\d+k`, "--eager": "", "--name": ".*"}
	require.NoError(t, allowlist.Validate())
	require.NoError(t, allowlist.CheckArguments(strings.Fields("--length 8k --eager --length=8 --length -1 --name a=b c")))
	for arguments, expected := range map[string]string{
		"--trust-remote-code":          "not in the worker's",
		"--len 8":                      "not in the worker's",
		"--name a --trust-remote-code": "not in the worker's",
		"--name --eager":               "requires a value",
		"--eager run.py":               "without a value",
		"--length 8;id":                "does not match",
		"--length=":                    "does not match",
		"--length 8 run.py":            "does not match",
	} {
		require.ErrorContains(t, allowlist.CheckArguments(strings.Fields(arguments)), expected, arguments)
	}
}

func TestEachPatternCanFailACheck(t *testing.T) {
	decoded, err := decodeText("checks: [{name: a, request: {prompt: b}, expect: Paris, forbid: (?i)sorry, expect_body: stop}]")
	require.NoError(t, err)
	check, body := decoded.Checks[0], []byte(`{"choices":["stop"]}`)
	require.NoError(t, check.CheckResponse("It is Paris.", body))
	require.EqualError(t, check.CheckResponse("Lyon", body), "expected `Paris`, got `Lyon`")
	require.ErrorContains(t, check.CheckResponse("Sorry, Paris", body), "matches `Sorry`")
	require.ErrorContains(t, check.CheckResponse("Paris", []byte(`{"choices":["length"]}`)), `["length"]`)
}

func TestSourceWithAMisnamedOrInvalidFileIsRefused(t *testing.T) {
	for name, expected := range map[string]string{"Gulmora-Release.yml": "rename it", FileName: "unknown_key"} {
		directory := t.TempDir()
		require.NoError(t, os.WriteFile(filepath.Join(directory, name), []byte("unknown_key: 1"), 0o600))
		source, err := manifest.ScanDirectory(directory)
		require.NoError(t, err)
		require.ErrorContains(t, ValidateSource(source), expected)
	}
}

func FuzzRead(f *testing.F) {
	f.Add(example)
	f.Fuzz(func(t *testing.T, content string) {
		if decoded, err := decodeText(content); err == nil && len(decoded.Arguments) > 0 {
			require.Error(t, Allowlist{}.CheckArguments(decoded.Arguments))
		}
	})
}

func validateText(t *testing.T, content string) error {
	directory := t.TempDir()
	require.NoError(t, os.WriteFile(filepath.Join(directory, FileName), []byte(content), 0o600))
	source, err := manifest.ScanDirectory(directory)
	require.NoError(t, err)
	return ValidateSource(source)
}

func TestEmptyFileIsRefusedOnlyAtAPush(t *testing.T) {
	for _, content := range []string{"", "\uFEFF\r\n", "# checks\n", "---\n", "null", "{}", "checks:\n"} {
		require.ErrorContains(t, validateText(t, content), "is empty", "%q", content)
		_, err := decodeText(content)
		require.NoError(t, err)
	}
}

func TestDroppedPatternOrCheckIsRefusedOnlyAtAPush(t *testing.T) {
	const check = "checks:\n  - name: a\n    request: {prompt: b, stop: null}\n    forbid: sorry\n"
	require.NoError(t, validateText(t, check+"    expect: '#### 42'\n---\n"))
	require.NoError(t, validateText(t, example))
	for content, expected := range map[string]string{
		check + "    expect:\n":                            "checks[0].expect is empty",
		check + "    expect_body: NULL\n":                  "checks[0].expect_body is empty",
		check + "    expect: #### 42\n":                    "checks[0].expect is empty",
		check + "  - # name: b\n":                          "checks[1] is empty",
		"arguments:\n  - --a\n  - #b\n":                    "arguments[1] is empty",
		"format_version: 1\n---\n# comment\n---\n" + check: "second YAML document",
	} {
		require.ErrorContains(t, validateText(t, content), expected)
		_, err := decodeText(content)
		require.NoError(t, err, content)
	}
}
