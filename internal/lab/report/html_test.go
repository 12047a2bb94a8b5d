package report

import (
	"math"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"github.com/chromedp/chromedp"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/gulmora/gulmora/internal/dashboard/browsertest"
)

func TestAFailingPageStatesItsCausesAboveThePlots(t *testing.T) {
	input := newInput(t)
	input.Rollouts[0].Outcome, input.Rollouts[0].Reason = OutcomeStalled, "site <west> has a full disk"
	var page strings.Builder
	require.NoError(t, buildReport(t, input).writeHTML(&page))
	abovePlots, _, _ := strings.Cut(page.String(), "<svg")
	for _, expected := range []string{"outcome is active, measured stalled", "site &lt;west&gt; has a full disk", "2 attempts failed with refused:no_capacity"} {
		require.Contains(t, abovePlots, expected)
	}
}

func TestThePageIsLegibleAtPhoneWidthAndOmitsUnknownValues(t *testing.T) {
	page, input := browsertest.NewPage(t, 390), newInput(t)
	startedAt := buildReport(t, input).Start
	for index, fraction := range []float64{0.2, 0.4, math.NaN(), math.NaN(), 0.5, 1} {
		input.Staging = append(input.Staging, StagingSample{Time: startedAt.Add(time.Duration(index) * 200 * time.Millisecond), Site: "west", Fraction: fraction})
	}
	result := buildReport(t, input)
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) { assert.NoError(t, result.writeHTML(writer)) }))
	defer server.Close()
	page.Do(chromedp.Navigate(server.URL))
	page.SaveScreenshot("phone")
	page.WaitForText(".legend", `west \(a gap is unknown\)`)
	require.Regexp(t, `^M[\d.]+,144h0L[\d.]+,108M[\d.]+,90h0L[\d.]+,0$`, browsertest.Evaluate[string](page, `document.querySelector("path").getAttribute("d")`))
	require.GreaterOrEqual(t, browsertest.Evaluate[float64](page, `Math.min(...[...document.querySelectorAll("text")].map((text) => parseFloat(getComputedStyle(text).fontSize) * text.getScreenCTM().a))`), 11.0)
	require.Positive(t, browsertest.Evaluate[float64](page, `document.querySelector('[data-label="MEASURED"]').clientWidth`))
	require.Empty(t, browsertest.Evaluate[[]string](page, `[...document.querySelectorAll("td, text")]
		.filter((element) => element.getBoundingClientRect().right > 390 || element.getBoundingClientRect().left < 0).map((element) => element.outerHTML)`))
}
