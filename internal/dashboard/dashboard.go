// Package dashboard serves a read-only page that shows the fleet's live state.
package dashboard

import (
	"context"
	"crypto/rand"
	"embed"
	"encoding/json"
	"errors"
	"io/fs"
	"net/http"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/gulmora/gulmora/internal/controlapi"
	"github.com/gulmora/gulmora/internal/gen/controlv1"
	"github.com/gulmora/gulmora/internal/health/overview"
)

const (
	// queryTimeout outlasts the diagnosis of a missing leader.
	queryTimeout = 14 * time.Second
	// historyLimit is the number of recent rollouts on the page.
	historyLimit = 20
)

//go:embed assets
var embedded embed.FS

// Source is the part of overview.Reader that the page needs.
type Source interface {
	GetOverview(context.Context) (*controlv1.Status, error)
	GetHistory(context.Context) ([]*controlv1.Rollout, error)
}

// NewHandler returns the dashboard and the random path below which it is
// served. The path keeps other local users and web pages from reading it.
func NewHandler(source Source) (handler http.Handler, path string) {
	prefix := "/" + rand.Text()
	assets, _ := fs.Sub(embedded, "assets")
	mux := http.NewServeMux()
	mux.Handle("GET "+prefix+"/", http.StripPrefix(prefix, http.FileServerFS(assets)))
	mux.HandleFunc("GET "+prefix+"/state.json", func(writer http.ResponseWriter, request *http.Request) {
		state, err := queryState(request.Context(), source)
		if diagnosis, isDiagnosed := errors.AsType[overview.NoLeaderError](err); isDiagnosed {
			state = map[string]any{"problem": controlapi.ToJSONValue(diagnosis.Problem)}
		} else if err != nil {
			// The other lines repeat the cause for each control node.
			summary, _, _ := strings.Cut(err.Error(), "\n")
			http.Error(writer, summary, http.StatusBadGateway)
			return
		}
		writer.Header().Set("Content-Type", "application/json")
		_ = json.NewEncoder(writer).Encode(state)
	})
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		writer.Header().Set("Content-Security-Policy", "default-src 'self'; img-src data:; frame-ancestors 'none'")
		writer.Header().Set("Referrer-Policy", "no-referrer")
		writer.Header().Set("Cache-Control", "no-store")
		mux.ServeHTTP(writer, request)
	}), prefix + "/"
}

func queryState(ctx context.Context, source Source) (map[string]any, error) {
	ctx, cancel := context.WithTimeout(ctx, queryTimeout)
	defer cancel()
	var (
		status   *controlv1.Status
		rollouts []*controlv1.Rollout
	)
	queries, ctx := errgroup.WithContext(ctx)
	queries.Go(func() (err error) {
		status, err = source.GetOverview(ctx)
		return err
	})
	queries.Go(func() (err error) {
		rollouts, err = source.GetHistory(ctx)
		return err
	})
	if err := queries.Wait(); err != nil {
		return nil, err
	}
	for _, node := range status.GetNodes() {
		node.Process, node.Binary = nil, nil // The page shows neither, and they are most of a node's JSON.
	}
	omittedCount := max(0, len(rollouts)-historyLimit)
	history := &controlv1.GetHistoryResponse{Rollouts: rollouts[omittedCount:]}
	return map[string]any{
		"status":                controlapi.ToJSONValue(status),
		"history":               controlapi.ToJSONValue(history),
		"omitted_rollout_count": omittedCount,
		"gate_percent":          controlapi.GatePercent,
	}, nil
}
