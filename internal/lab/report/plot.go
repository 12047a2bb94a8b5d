package report

import (
	"fmt"
	"math"
	"slices"
	"strings"
)

// The size of a plot's data area, which report.html.tmpl repeats in its viewBox. The
// width is in percent and the height in pixels, so that text has one size on every screen.
const (
	plotWidth  = 100
	plotHeight = 180
)

// markerNumberWidth is the least distance between two markers that show their numbers.
const markerNumberWidth = 5

var lineColors = []string{
	"#2563eb", "#f59e0b", "#dc2626", "#7c3aed", "#059669", "#0891b2",
	"#db2777", "#65a30d", "#92400e", "#475569", "#1e3a8a", "#ea580c",
}

// point is a value y at x seconds after the start of the run. y is NaN if it is unknown.
type point struct{ x, y float64 }

type line struct {
	name   string
	points []point
}

type plot struct {
	title string
	lines []line
}

// drawing is a plot in SVG coordinates.
type drawing struct {
	Title          string
	Polylines      []polyline
	XTicks, YTicks []tick
	Markers        []marker
}

type polyline struct {
	Name, Color, Path string
	// HasGap means that the path omits unknown values.
	HasGap bool
}

type tick struct {
	Position float64
	Label    string
}

// marker is a numbered vertical line. X is in seconds, or in SVG units in a drawing.
type marker struct {
	Number int
	Label  string
	X      float64
}

// draw scales the part of p from 0 to maxX seconds.
func (p plot) draw(maxX float64, markers []marker) drawing {
	maxX, maxY := max(maxX, 1), 1.0
	for index := range p.lines {
		p.lines[index].points = slices.DeleteFunc(p.lines[index].points, func(at point) bool { return at.x < 0 || at.x > maxX })
		for _, at := range p.lines[index].points {
			if at.y > maxY { // The builtin max would return NaN.
				maxY = at.y
			}
		}
	}
	maxY = math.Ceil(maxY/computeTickStep(maxY)) * computeTickStep(maxY)
	scaleX := func(x float64) float64 { return math.Round(100*x/maxX*plotWidth) / 100 }
	scaleY := func(y float64) float64 { return math.Round(10*(1-y/maxY)*plotHeight) / 10 }

	drawn := drawing{Title: p.title, XTicks: computeTicks(maxX, scaleX), YTicks: computeTicks(maxY, scaleY)}
	for index, source := range p.lines {
		var path strings.Builder
		hasGap, isContinued := false, false
		for _, at := range source.points {
			switch {
			case math.IsNaN(at.y):
				hasGap = true
			case isContinued:
				fmt.Fprintf(&path, "L%g,%g", scaleX(at.x), scaleY(at.y))
			default:
				// A segment without length shows an isolated value as a dot.
				fmt.Fprintf(&path, "M%g,%gh0", scaleX(at.x), scaleY(at.y))
			}
			isContinued = !math.IsNaN(at.y)
		}
		drawn.Polylines = append(drawn.Polylines, polyline{source.name, lineColors[index%len(lineColors)], path.String(), hasGap})
	}
	lastNumberX := math.Inf(-1)
	for _, event := range markers {
		if event.X = scaleX(event.X); math.Abs(event.X-lastNumberX) < markerNumberWidth {
			event.Number = 0
		} else {
			lastNumberX = event.X
		}
		drawn.Markers = append(drawn.Markers, event)
	}
	return drawn
}

func computeTicks(limit float64, scale func(float64) float64) []tick {
	var ticks []tick
	step := computeTickStep(limit)
	for index := range int(limit/step+1e-9) + 1 {
		value := float64(index) * step
		ticks = append(ticks, tick{scale(value), fmt.Sprintf("%.7g", value)})
	}
	return ticks
}

// computeTickStep returns the least of 1, 2 or 5 times a power of ten that gives
// at most six intervals.
func computeTickStep(limit float64) float64 {
	minStep := limit / 6
	magnitude := math.Pow(10, math.Floor(math.Log10(minStep)))
	for _, factor := range []float64{1, 2, 5} {
		if factor*magnitude >= minStep {
			return factor * magnitude
		}
	}
	return 10 * magnitude
}
