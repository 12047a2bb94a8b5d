// Package progress shows named byte counters with their rate and remaining
// time: as bars on a terminal, and as plain lines elsewhere.
package progress

import (
	"fmt"
	"io"
	"os"
	"sync"
	"time"

	"golang.org/x/term"
)

// renderer draws samples. Display serializes the calls.
type renderer interface {
	io.Writer
	renderSample(name string, current sample)
	close()
}

// Display is a set of named bars. It is safe for concurrent use.
type Display struct {
	mutex    sync.Mutex
	renderer renderer
	meters   map[string]*meter
}

// New returns a Display that writes to output. The caller must call Close before
// it writes to the same terminal by other means.
func New(output io.Writer) *Display {
	if file, isFile := output.(*os.File); isFile && term.IsTerminal(int(file.Fd())) && os.Getenv("TERM") != "dumb" {
		return newDisplay(newBarRenderer(output))
	}
	return newDisplay(newLineRenderer(output))
}

func newDisplay(r renderer) *Display {
	return &Display{renderer: r, meters: map[string]*meter{}}
}

// UpdateBar sets the bar called name, and creates it on first use. doneBytes may
// decrease. note is a short text that follows the figures.
func (d *Display) UpdateBar(name string, doneBytes, totalBytes int64, note string) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.meters[name] == nil {
		d.meters[name] = &meter{}
	}
	now := time.Now()
	rate := d.meters[name].measureRate(now, doneBytes)
	d.renderer.renderSample(name, sample{time: now, doneBytes: doneBytes, totalBytes: totalBytes, bytesPerSecond: rate, note: note})
}

// Printf prints one line, above the bars on a terminal. It appends the newline.
func (d *Display) Printf(format string, arguments ...any) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	fmt.Fprintf(d.renderer, format+"\n", arguments...)
}

// Close draws the final state. The Display must not be updated afterward.
func (d *Display) Close() {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.renderer.close()
}
