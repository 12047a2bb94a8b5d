package releasebench

import (
	"bufio"
	"bytes"
	"context"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"
)

const (
	streamCount   = 16
	streamRequest = `{"model": "gulmora", "prompt": "One, two,", "max_tokens": 200, "stream": true}`
)

// measureTokenGaps keeps streams open at a router until stop is called, which returns the 99th percentile of the time between two tokens.
func measureTokenGaps(ctx context.Context, url, apiKey string) (stop func() (time.Duration, error)) {
	ctx, cancel := context.WithCancel(ctx)
	var group errgroup.Group
	gaps := make([][]time.Duration, streamCount)
	for index := range gaps {
		group.Go(func() error {
			for {
				if err := readStream(ctx, url, apiKey, &gaps[index]); ctx.Err() != nil {
					return nil
				} else if err != nil {
					return err
				}
			}
		})
	}
	return func() (time.Duration, error) {
		cancel()
		err := group.Wait()
		sorted := slices.Sorted(slices.Values(slices.Concat(gaps...)))
		if len(sorted) == 0 {
			return 0, err
		}
		return sorted[len(sorted)*99/100], err
	}
}

func readStream(ctx context.Context, url, apiKey string, gaps *[]time.Duration) error {
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, url+"/v1/completions", strings.NewReader(streamRequest))
	if err != nil {
		return err
	}
	request.Header.Set("Authorization", "Bearer "+apiKey)
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return fmt.Errorf("a request during the staging got status %s", response.Status)
	}
	var previous time.Time
	lines := bufio.NewScanner(response.Body)
	for lines.Scan() {
		if now := time.Now(); bytes.HasPrefix(lines.Bytes(), []byte("data: ")) {
			if !previous.IsZero() {
				*gaps = append(*gaps, now.Sub(previous))
			}
			previous = now
		}
	}
	return lines.Err()
}
