package openai

import (
	"bytes"
	"fmt"
	"log/slog"
	"regexp"
	"slices"
	"strings"
	"sync"
	"unicode"

	"github.com/gulmora/gulmora/internal/worker/engine/openai/vllmplugin"
)

const (
	// maxOutputLineSize is the number of bytes of a line that are examined.
	maxOutputLineSize = 600
	// quotedLineCount is the number of lines in an error.
	quotedLineCount = 3
	// outputTailSize bytes of a write are searched again with the next.
	outputTailSize = 64
)

var (
	terminalEscapePattern = regexp.MustCompile(`\x1b\[[0-?]*[ -/]*[@-~]`)
	// exceptionPattern matches the last line of a Python traceback, after any log prefix.
	exceptionPattern = regexp.MustCompile(`(?:^|[ .])(([A-Z]\w*(?:Error|Exception))(?:: .*|$))`)
	// errorLinePattern matches the errors of llama.cpp, of argument parsers and of Pydantic.
	errorLinePattern = regexp.MustCompile(`(?:^[\d.]+ E |\berror: | Value error, )(.+)|(\berror loading model.*)`)
	warningPattern   = regexp.MustCompile(`\b(WARNING|INFO|DEBUG)\b`)
	// parserSettingPattern matches a reasoning parser in the arguments and in the configuration that vLLM logs.
	parserSettingPattern = regexp.MustCompile(`reasoning_(parser|backend)(=|': )'\w`)
)

// outputRecorder finds the cause of a failure in a server's output. The cause is
// the first error, not the last: vLLM's API server ends with "See root cause above".
// It logs the output at debug level until the first request, and then only the types of exceptions, because servers may print prompts.
type outputRecorder struct {
	logger *slog.Logger

	mutex       sync.Mutex
	partialLine []byte
	// errorLines are distinct. lastLines stand in for them if there are none.
	errorLines, lastLines []string
	// isRedacting means that only the types of exceptions are kept.
	isRedacting bool
	// hasParserSetting means that parserSettingPattern has matched the output of the start. outputTail is its end.
	hasParserSetting bool
	outputTail       []byte
	// pluginReports are the distinct lines with vllmplugin.UnsupportedPrefix, from there on.
	pluginReports []string
}

func (o *outputRecorder) Write(data []byte) (int, error) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	if !o.isRedacting {
		o.logger.Debug("engine output", "text", string(data))
		recent := slices.Concat(o.outputTail, data)
		o.hasParserSetting, o.outputTail = o.hasParserSetting || parserSettingPattern.Match(recent), recent[max(len(recent)-outputTailSize, 0):]
	}
	// A progress bar ends each of its states with a carriage return.
	for part := range bytes.Lines(bytes.ReplaceAll(data, []byte("\r"), []byte("\n"))) {
		o.partialLine = append(o.partialLine, part[:min(len(part), maxOutputLineSize-len(o.partialLine))]...)
		if bytes.HasSuffix(part, []byte("\n")) {
			o.endLineLocked()
		}
	}
	return len(data), nil
}

func (o *outputRecorder) endLineLocked() {
	line := terminalEscapePattern.ReplaceAllString(string(o.partialLine), "")
	line = strings.Join(strings.FieldsFunc(line, func(r rune) bool { return r == ' ' || !unicode.IsPrint(r) }), " ")
	o.partialLine = o.partialLine[:0]
	if o.isRedacting {
		if match := exceptionPattern.FindStringSubmatch(line); match != nil {
			o.logger.Debug("engine exception", "type", match[2])
			o.lastLines = appendRecent(o.lastLines, match[2])
		}
		return
	}
	if index := strings.Index(line, vllmplugin.UnsupportedPrefix); index >= 0 && !slices.Contains(o.pluginReports, line[index:]) {
		o.pluginReports = append(o.pluginReports, line[index:])
	}
	o.lastLines = appendRecent(o.lastLines, line)
	if len(o.errorLines) < quotedLineCount && !warningPattern.MatchString(line) {
		o.errorLines = appendRecent(o.errorLines, extractError(line))
	}
}

func extractError(line string) string {
	if match := exceptionPattern.FindStringSubmatch(line); match != nil {
		return match[1]
	}
	if match := errorLinePattern.FindStringSubmatch(line); match != nil {
		return match[1] + match[2]
	}
	return ""
}

// appendRecent keeps the last quotedLineCount distinct lines that are not empty.
func appendRecent(lines []string, line string) []string {
	if line == "" || slices.Contains(lines, line) {
		return lines
	}
	return append(lines[max(0, len(lines)+1-quotedLineCount):], line)
}

// hasLoggedReasoningParser also knows a parser that a configuration file, a wrapper script or the model has selected.
func (o *outputRecorder) hasLoggedReasoningParser() bool {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	return o.hasParserSetting
}

func (o *outputRecorder) listPluginReports() []string {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	return slices.Clone(o.pluginReports)
}

// beginRedaction must precede the first request of a client.
func (o *outputRecorder) beginRedaction() {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	o.isRedacting, o.errorLines, o.lastLines = true, nil, nil
}

// annotateError appends the cause, if the output has one, to err.
func (o *outputRecorder) annotateError(err error) error {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	o.endLineLocked()
	for _, lines := range [][]string{o.errorLines, o.lastLines} {
		if len(lines) > 0 {
			return fmt.Errorf("%w: %s", err, strings.Join(lines, " | "))
		}
	}
	return err
}
