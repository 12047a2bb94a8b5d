// Package mockserver turns a test binary into an OpenAI-compatible server with
// the faults of real engines. Every token is the content of the version's TokenFile.
//
// A prompt controls the server with words of the form NAME=VALUE:
//
//	prefill=DURATION  blocks the scheduler, and so all output, before the first token
//	status=CODE       fails this request
//	replay=NAME       sends the version's NAME.json or NAME.sse, with the request in place of "{request}"
//	fault=hang        stops the scheduler; /health still passes, as vLLM's does
//	fault=error       fails every later request with status 500
//	fault=unlisten    closes the listener and all connections, and keeps the process
//	fault=exit        ends the process
package mockserver

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

const (
	// TokenFile is the model.
	TokenFile = "token.txt"

	subcommand        = "mock-engine"
	tokenInterval     = 5 * time.Millisecond
	defaultTokenCount = 4
)

var directivePattern = regexp.MustCompile(`(\w+)=([\w.-]+)`)

// GetCommand returns an engine command that runs the server with flags. The
// test binary's TestMain must call RunIfRequested.
func GetCommand(flags ...string) []string {
	executable, err := os.Executable()
	if err != nil {
		panic(err)
	}
	return append([]string{executable, subcommand, "--directory", "{directory}", "--port", "{port}"}, flags...)
}

// RunIfRequested does not return if GetCommand's command started this process.
func RunIfRequested() {
	if len(os.Args) > 1 && os.Args[1] == subcommand {
		fmt.Fprintln(os.Stderr, run(os.Args[2:]))
		os.Exit(1)
	}
}

// Listen binds a loopback port with SO_REUSEPORT, as vLLM does.
func Listen(port int) (net.Listener, error) { return listen("127.0.0.1", port) }

func listen(host string, port int) (net.Listener, error) {
	config := net.ListenConfig{Control: func(_, _ string, socket syscall.RawConn) error {
		return socket.Control(func(descriptor uintptr) {
			_ = unix.SetsockoptInt(int(descriptor), unix.SOL_SOCKET, unix.SO_REUSEPORT, 1)
		})
	}}
	return config.Listen(context.Background(), "tcp", net.JoinHostPort(host, strconv.Itoa(port)))
}

type server struct {
	http.Server
	directory, modelName, token                string
	healthWaitsForScheduler, lacksChatTemplate bool
	// scheduler is a semaphore that each step holds.
	scheduler chan struct{}
	isFailing atomic.Bool
	memory    sglangMemory
}

func run(arguments []string) error {
	s := &server{scheduler: make(chan struct{}, 1)}
	flags := flag.NewFlagSet(subcommand, flag.ContinueOnError)
	flags.StringVar(&s.directory, "directory", "", "the version's files")
	flags.StringVar(&s.modelName, "model", "mock", "the name in /v1/models")
	flags.BoolVar(&s.healthWaitsForScheduler, "sglang-health", false, "make /health wait for a scheduler step, as SGLang's does")
	flags.BoolVar(&s.lacksChatTemplate, "no-chat-template", false, "refuse chat requests")
	flags.StringVar(&s.memory.deviceDirectory, "device-directory", "", "act as SGLang, on the device of WriteNVIDIASMI")
	flags.BoolVar(&s.memory.hasSaver, "enable-memory-saver", false, "as SGLang's")
	flags.BoolVar(&s.memory.hasBackup, "enable-weights-cpu-backup", false, "as SGLang's")
	flags.StringVar(&s.memory.fault, "memory-fault", "", "no-saver or no-backup")
	host := flags.String("host", "127.0.0.1", "the address to listen on")
	port := flags.Int("port", 0, "the port")
	secondHost := flags.String("second-host", "", "the address of a second listener, which accepts nothing")
	derivesPort := flags.Bool("derive-port", false, "give the second listener the port of SGLang's gRPC API")
	loadDelay := flags.Duration("load-delay", 0, "the time before the server listens")
	tokenSuffix := flags.String("token-suffix", "", "text after each token")
	if err := flags.Parse(arguments); err != nil {
		return err
	}
	token, err := os.ReadFile(filepath.Join(s.directory, TokenFile))
	if err != nil {
		return err
	}
	s.token = string(token) + *tokenSuffix
	time.Sleep(*loadDelay)
	if *secondHost != "" {
		secondPort := 0
		if *derivesPort {
			secondPort = *port + 10000
		}
		second, err := listen(*secondHost, secondPort)
		if err != nil {
			return err
		}
		defer second.Close()
	}
	listener, err := listen(*host, *port)
	if err != nil {
		return err
	}
	routes := http.NewServeMux()
	var owner string
	if s.memory.deviceDirectory != "" {
		owner = "sglang"
		s.memory.addRoutes(routes, s.token)
		routes.HandleFunc("POST /generate", s.serveGeneration)
	}
	routes.HandleFunc("GET /health", func(_ http.ResponseWriter, request *http.Request) {
		defer s.memory.beginRequest()()
		if s.healthWaitsForScheduler {
			s.runStep(request.Context(), 0)
		}
	})
	routes.HandleFunc("GET /v1/models", func(writer http.ResponseWriter, _ *http.Request) {
		fmt.Fprintf(writer, `{"object":"list","data":[{"id":%q,"object":"model","owned_by":%q}]}`, s.modelName, owner)
	})
	routes.HandleFunc("POST /v1/", s.serveCompletion)
	s.Handler = routes
	if err = s.Serve(listener); errors.Is(err, http.ErrServerClosed) {
		time.Sleep(time.Hour)
	}
	return err
}

// runStep occupies the scheduler for duration. It aborts the handler if ctx ends first.
func (s *server) runStep(ctx context.Context, duration time.Duration) {
	select {
	case s.scheduler <- struct{}{}:
		time.Sleep(duration)
		<-s.scheduler
	case <-ctx.Done():
		panic(http.ErrAbortHandler)
	}
}

// applyDirectives returns the response's status.
func (s *server) applyDirectives(ctx context.Context, directives map[string]string) int {
	switch directives["fault"] {
	case "hang":
		s.scheduler <- struct{}{}
	case "error":
		s.isFailing.Store(true)
	case "unlisten":
		_ = s.Close()
	case "exit":
		syscall.Exit(1)
	}
	if status, err := strconv.Atoi(directives["status"]); err == nil {
		return status
	}
	if s.isFailing.Load() {
		return http.StatusInternalServerError
	}
	prefillDuration, _ := time.ParseDuration(directives["prefill"])
	s.runStep(ctx, prefillDuration)
	return http.StatusOK
}

func (s *server) serveCompletion(writer http.ResponseWriter, request *http.Request) {
	defer s.memory.beginRequest()()
	body, _ := io.ReadAll(request.Body)
	directives := map[string]string{}
	for _, match := range directivePattern.FindAllStringSubmatch(string(body), -1) {
		directives[match[1]] = match[2]
	}
	writer.Header().Set("Content-Type", "application/json")
	if status := s.applyDirectives(request.Context(), directives); status != http.StatusOK {
		writeError(writer, status, "mock failure")
		return
	}
	var parameters struct {
		Stream    bool `json:"stream"`
		MaxTokens int  `json:"max_tokens"`
	}
	_ = json.Unmarshal(body, &parameters)
	format := completionFormat{s.modelName, strings.Contains(request.URL.Path, "chat"), parameters.Stream}
	if format.isChat && s.lacksChatTemplate {
		writeError(writer, http.StatusBadRequest, "you must provide a chat template if the tokenizer does not define one.")
		return
	}
	extension := ".json"
	if parameters.Stream {
		extension = ".sse"
		writer.Header().Set("Content-Type", "text/event-stream; charset=utf-8")
	}
	if name := directives["replay"]; name != "" {
		replayFile(writer, filepath.Join(s.directory, name+extension), body)
	} else {
		s.generateTokens(request.Context(), writer, format, cmp.Or(parameters.MaxTokens, defaultTokenCount))
	}
}

func writeError(writer http.ResponseWriter, status int, message string) {
	writer.WriteHeader(status)
	fmt.Fprintf(writer, `{"error":{"message":%q,"type":%q,"param":null,"code":%d}}`, message, http.StatusText(status), status)
}

func replayFile(writer http.ResponseWriter, path string, requestBody []byte) {
	content, err := os.ReadFile(path)
	if err != nil {
		writeError(writer, http.StatusNotFound, err.Error())
		return
	}
	var fields map[string]any
	_ = json.Unmarshal(requestBody, &fields)
	received, _ := json.Marshal(fields)
	_, _ = writer.Write(bytes.ReplaceAll(content, []byte(`"{request}"`), received))
}

func (s *server) generateTokens(ctx context.Context, writer http.ResponseWriter, format completionFormat, tokenCount int) {
	usage := fmt.Sprintf(`{"prompt_tokens":1,"completion_tokens":%d,"total_tokens":%d}`, tokenCount, tokenCount+1)
	for range tokenCount {
		s.runStep(ctx, 0)
		time.Sleep(tokenInterval)
		if format.isStreamed {
			fmt.Fprintf(writer, "data: %s\n\n", format.formatBody(format.formatChoice(s.token, "null"), "null"))
			_ = http.NewResponseController(writer).Flush()
		}
	}
	if format.isStreamed {
		fmt.Fprintf(writer, "data: %s\n\ndata: %s\n\ndata: [DONE]\n\n", format.formatBody(format.formatChoice("", `"length"`), "null"), format.formatBody("", usage))
	} else {
		fmt.Fprint(writer, format.formatBody(format.formatChoice(strings.Repeat(s.token, tokenCount), `"length"`), usage))
	}
}

type completionFormat struct {
	modelName          string
	isChat, isStreamed bool
}

func (f completionFormat) selectTemplates() (object, content string) {
	switch {
	case !f.isChat:
		return "text_completion", `"text":%q`
	case f.isStreamed:
		return "chat.completion.chunk", `"delta":{"content":%q}`
	default:
		return "chat.completion", `"message":{"role":"assistant","content":%q}`
	}
}

func (f completionFormat) formatChoice(text, finishReason string) string {
	_, content := f.selectTemplates()
	return fmt.Sprintf(`{"index":0,%s,"logprobs":null,"finish_reason":%s}`, fmt.Sprintf(content, text), finishReason)
}

func (f completionFormat) formatBody(choice, usage string) string {
	object, _ := f.selectTemplates()
	return fmt.Sprintf(`{"id":"mock","object":%q,"created":1,"model":%q,"choices":[%s],"usage":%s}`, object, f.modelName, choice, usage)
}
