package fake

import (
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"time"

	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/file/yamlfile"
	"github.com/gulmora/gulmora/internal/gen/workerv1"
	"github.com/gulmora/gulmora/internal/model/store"
	"github.com/gulmora/gulmora/internal/net/openaiwire"
	"github.com/gulmora/gulmora/internal/worker/engine"
)

// DefectFileName is the file of a version that makes it a bad release. Its
// content is the name of a Defect.
const DefectFileName = "gulmora-fake-defect"

// Defect is a fault of a version. Unless its comment says otherwise, the worker's probes pass.
type Defect string

const (
	// DefectRejectsSystemPrompt returns 400 if a request has a system message.
	DefectRejectsSystemPrompt Defect = "reject_system_prompt"
	// DefectRejectsChat returns 400 for every chat, also for the worker's probe, as a template with a syntax error does.
	DefectRejectsChat Defect = "reject_chat"
	// DefectError returns 500.
	DefectError Defect = "error"
	// DefectCrash ends the instance.
	DefectCrash Defect = "crash"
	// DefectHang never responds.
	DefectHang Defect = "hang"
	// DefectSlow multiplies prefill and decode times by defectSlowdown.
	DefectSlow Defect = "slow"
	// DefectStaleSwap gives wrong tokens after a swap to the version, but not after a start or a reference's load.
	// It also affects the probe. The parameter digest is right in every case.
	DefectStaleSwap Defect = "stale_swap"
	// DefectFixedTemplate keeps an engine that starts on the version from swapping to another chat template or other generation defaults.
	DefectFixedTemplate Defect = "fixed_template"
	// DefectStartFailure fails each start at the end of its load delay.
	DefectStartFailure Defect = "start_failure"
	// DefectSleepFreesNothing lets a sleep succeed, but keeps the device's memory.
	DefectSleepFreesNothing Defect = "sleep_frees_nothing"
	// DefectWakeOutOfMemory fails each wake at the end of its delay.
	DefectWakeOutOfMemory Defect = "wake_out_of_memory"
	// DefectCorruptWake gives wrong tokens after a wake, also to the probe. The parameter digest is right.
	DefectCorruptWake Defect = "corrupt_wake"

	defectSlowdown = 5
)

var defects = []Defect{
	DefectRejectsSystemPrompt, DefectRejectsChat, DefectError, DefectCrash, DefectHang, DefectSlow, DefectStaleSwap,
	DefectFixedTemplate, DefectStartFailure, DefectSleepFreesNothing, DefectWakeOutOfMemory, DefectCorruptWake,
}

// UnmarshalText implements encoding.TextUnmarshaler. It ignores letter case.
func (d *Defect) UnmarshalText(text []byte) error {
	*d = Defect(strings.ToLower(string(text)))
	if !slices.Contains(defects, *d) {
		return fmt.Errorf("defect is %q, expected one of %v", text, defects)
	}
	return nil
}

// readDefect returns "" for a version without a defect.
func readDefect(weights *store.Version) (defect Defect, err error) {
	index, exists := weights.Manifest().FindFile(DefectFileName)
	if !exists {
		return "", nil
	}
	if err := core.CheckRange("size", weights.Manifest().Files()[index].Size, 1, pieceSize); err != nil {
		return "", err
	}
	content, err := weights.ReadFile(DefectFileName)
	if err != nil {
		return "", err
	}
	err = yamlfile.Decode(content, &defect)
	return defect, err
}

func (d Defect) scaleDuration(duration time.Duration) time.Duration {
	if d == DefectSlow {
		return defectSlowdown * duration
	}
	return duration
}

func (d Defect) checkMessages(messages []message) error {
	if d == DefectRejectsChat && len(messages) > 0 {
		return errors.New("the chat template has a syntax error")
	}
	if d == DefectRejectsSystemPrompt && slices.ContainsFunc(messages, func(sent message) bool { return sent.Role == "system" }) {
		return errors.New("the chat template does not support the system role")
	}
	return nil
}

// applyDefect reports whether the defect has replaced the response.
func (i *instance) applyDefect(request *workerv1.Request, sink engine.Sink) bool {
	if engine.IsProbe(request) {
		return false
	}
	switch i.defect {
	case DefectError:
		sink.End(engine.NewEngineError(http.StatusInternalServerError, openaiwire.Error{Message: "the version has the defect error", Type: "server_error", Code: "defect"}.EncodeBody()))
		sink.Flush()
	case DefectCrash:
		select {
		case i.failed <- errors.New("the version has the defect crash"):
		default:
		}
	case DefectHang:
	default:
		return false
	}
	return true
}
