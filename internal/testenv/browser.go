//go:build interop

package testenv

import (
	"context"
	"os"
	"os/exec"
	"path/filepath"
	"sync"
	"testing"

	"github.com/chromedp/chromedp"
	"github.com/chromedp/chromedp/kb"
	"github.com/stretchr/testify/require"
)

// Browser is one tab of a headless Chromium that can reach only 127.0.0.1.
type Browser struct {
	t   testing.TB
	ctx context.Context

	mu     sync.Mutex
	errors []string
}

// StartBrowser starts one, which ends with the test.
func StartBrowser(t testing.TB) *Browser {
	path, err := exec.LookPath("chromium")
	if err != nil {
		Missing(t, "chromium")
	}
	options := append(chromedp.DefaultExecAllocatorOptions[:], chromedp.ExecPath(path), chromedp.DisableGPU, chromedp.WSURLReadTimeout(Patience),
		chromedp.Flag("disable-component-update", true), chromedp.Flag("disable-quic", true), chromedp.Flag("no-proxy-server", true),
		chromedp.Flag("host-resolver-rules", "MAP * ~NOTFOUND, EXCLUDE 127.0.0.1"))
	if os.Geteuid() == 0 {
		options = append(options, chromedp.NoSandbox) // It does not start as root otherwise.
	}
	ctx, stop := chromedp.NewExecAllocator(context.Background(), options...)
	t.Cleanup(stop)
	ctx, closeTab := chromedp.NewContext(ctx)
	t.Cleanup(closeTab)
	require.NoError(t, chromedp.Do(ctx, chromedp.EmulateViewport(1280, 800)))

	b := &Browser{t: t, ctx: ctx}
	messages := chromedp.Console(ctx)
	go func() {
		for message, err := range messages {
			if err != nil {
				return
			}
			b.mu.Lock()
			b.errors = append(b.errors, message.Text)
			b.mu.Unlock()
		}
	}()
	return b
}

func run[T any](b *Browser, action chromedp.Action[T], what string) T {
	b.t.Helper()
	ctx, cancel := context.WithTimeout(b.ctx, Patience)
	defer cancel()
	result, err := chromedp.Run(ctx, action)
	require.NoError(b.t, err, "%s; the console has %q", what, b.Console())
	return result
}

// Open goes to a URL.
func (b *Browser) Open(url string) { b.t.Helper(); run(b, chromedp.Navigate(url), url) }

// Reload loads the page again.
func (b *Browser) Reload() { b.t.Helper(); run(b, chromedp.Reload(), "reload") }

// Resize sets the size of the window, in pixels.
func (b *Browser) Resize(width, height int64) {
	b.t.Helper()
	run(b, chromedp.EmulateViewport(width, height), "resize")
}

// Click clicks the first element that a CSS selector matches, once there is one.
func (b *Browser) Click(selector string) {
	b.t.Helper()
	b.Await("(e => e && (e.click(), true))(document.querySelector(`" + selector + "`))")
}

// Enter replaces the text in a field, and presses Enter.
func (b *Browser) Enter(selector, text string) {
	b.t.Helper()
	b.Await("document.querySelector(`" + selector + "`).select() ?? true")
	run(b, chromedp.SendKeys(selector, text+kb.Enter), selector)
}

// Await waits until a JavaScript expression is truthy.
func (b *Browser) Await(expression string) {
	b.t.Helper()
	b.Eval("(async () => { while (!(" + expression + ")) await new Promise(r => setTimeout(r, 20)); return ''; })()")
}

// Eval returns the string that a JavaScript expression, or its promise, gives.
func (b *Browser) Eval(expression string) string {
	b.t.Helper()
	return run(b, chromedp.Evaluate[string](expression, chromedp.EvalAwaitPromise), expression)
}

// Console returns what pages have logged, thrown or failed to load so far.
func (b *Browser) Console() []string {
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.errors
}

// Screenshot saves the whole page among the test's artifacts, which `go test -artifacts` keeps.
func (b *Browser) Screenshot(name string) {
	b.t.Helper()
	png := run(b, chromedp.FullScreenshot(100), name)
	require.NoError(b.t, os.WriteFile(filepath.Join(b.t.ArtifactDir(), name+".png"), png, 0o644))
}
