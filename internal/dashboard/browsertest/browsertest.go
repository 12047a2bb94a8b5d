// Package browsertest gives a Go test a page in headless Chromium.
package browsertest

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	"github.com/chromedp/chromedp"
	"github.com/stretchr/testify/require"

	"github.com/gulmora/gulmora/internal/core/slowtest"
)

// timeout is generous, so that a busy machine fails no test.
const timeout = 2 * time.Minute

// Page is a browser tab that closes when its test ends.
type Page struct {
	t   *testing.T
	ctx context.Context
}

// NewPage skips the test if chromium is not on PATH.
func NewPage(t *testing.T, width int64) *Page {
	slowtest.SkipIfShort(t)
	executable, err := exec.LookPath("chromium")
	if err != nil {
		t.Skip("chromium is not on PATH")
	}
	allocator, cancel := chromedp.NewExecAllocator(context.WithoutCancel(t.Context()), append(chromedp.DefaultExecAllocatorOptions[:],
		chromedp.ExecPath(executable), chromedp.WSURLReadTimeout(timeout),
		chromedp.Flag("disable-quic", true), chromedp.Flag("disable-component-update", true),
		chromedp.Flag("host-resolver-rules", "MAP * ~NOTFOUND, EXCLUDE 127.0.0.1"))...)
	t.Cleanup(cancel)
	ctx, cancel := chromedp.NewContext(allocator)
	t.Cleanup(cancel)
	page := &Page{t, ctx}
	page.Do(chromedp.EmulateViewport(width, 800))
	return page
}

// Do runs actions that must succeed.
func (p *Page) Do(actions ...chromedp.Action[chromedp.Void]) {
	p.t.Helper()
	require.NoError(p.t, chromedp.Do(p.ctx, actions...))
}

// Evaluate returns the value of a JavaScript expression.
func Evaluate[Result any](page *Page, format string, arguments ...any) Result {
	page.t.Helper()
	result, err := chromedp.Run(page.ctx, chromedp.Evaluate[Result](fmt.Sprintf(format, arguments...)))
	require.NoError(page.t, err)
	return result
}

// WaitUntil waits until a JavaScript expression is true.
func (p *Page) WaitUntil(format string, arguments ...any) {
	p.t.Helper()
	expression := fmt.Sprintf(format, arguments...)
	poll := chromedp.Poll[bool](expression, chromedp.WithPollingInterval(50*time.Millisecond), chromedp.WithPollingTimeout(timeout))
	if _, err := chromedp.Run(p.ctx, poll); err != nil {
		p.t.Fatalf("wait until %s: %v. The page has:\n%s", expression, err, Evaluate[string](p, "document.body.innerText"))
	}
}

// WaitForCount waits until selector matches the expected number of elements.
func (p *Page) WaitForCount(selector string, expected int) {
	p.t.Helper()
	p.WaitUntil("document.querySelectorAll(%q).length === %d", selector, expected)
}

// WaitForText waits until the text of selector's first element matches pattern.
func (p *Page) WaitForText(selector, pattern string) {
	p.t.Helper()
	p.WaitUntil("new RegExp(%q).test(document.querySelector(%q)?.textContent)", pattern, selector)
}

// SaveScreenshot writes NAME.png among the test's artifacts, which `go test -artifacts` keeps.
func (p *Page) SaveScreenshot(name string) {
	p.t.Helper()
	image, err := chromedp.Run(p.ctx, chromedp.FullScreenshot(100))
	require.NoError(p.t, err)
	require.NoError(p.t, os.WriteFile(filepath.Join(p.t.ArtifactDir(), name+".png"), image, 0o644))
}
