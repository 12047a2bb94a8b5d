package fake

import (
	"context"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/gulmora/gulmora/internal/core/slowtest"
	"github.com/gulmora/gulmora/internal/gen/workerv1"
	"github.com/gulmora/gulmora/internal/worker/engine"
	"github.com/gulmora/gulmora/internal/worker/engine/enginetest"
)

func loadDefectiveInstance(t *testing.T, content string) (engine.Instance, error) {
	files := enginetest.Files{DefectFileName: []byte(content)}
	return New(DefaultConfig(), nil).Load(t.Context(), files.StageComplete(t, enginetest.OpenStore(t)))
}

func TestEachDefectPassesTheProbeAndAffectsClients(t *testing.T) {
	slowtest.SkipIfShort(t)
	instances := map[Defect]engine.Instance{}
	for _, defect := range defects {
		loaded, err := loadDefectiveInstance(t, "\ufeff"+strings.ToUpper(string(defect))+"\r\n")
		if defect == DefectStartFailure {
			require.ErrorContains(t, err, string(defect))
			continue
		}
		require.NoError(t, err)
		require.NoError(t, engine.Probe(t.Context(), loaded, "Hi"))
		instances[defect] = loaded
	}
	chat := &workerv1.Request{Endpoint: workerv1.Endpoint_ENDPOINT_CHAT_COMPLETIONS, Body: []byte(chatBody), MaxTokens: 4}

	_, end, _ := runRequest(t, instances[DefectRejectsSystemPrompt], chat)
	require.EqualValues(t, http.StatusBadRequest, end.GetStatus())
	_, end, _ = runRequest(t, instances[DefectRejectsSystemPrompt], newCompletion("Hi"))
	require.Zero(t, end.GetErrorCode())
	_, end, _ = runRequest(t, instances[DefectError], chat)
	require.EqualValues(t, http.StatusInternalServerError, end.GetStatus())
	_, _, elapsed := runRequest(t, instances[DefectSlow], chat)
	require.GreaterOrEqual(t, elapsed, 5*(50+3*25)*time.Millisecond)

	for _, defect := range []Defect{DefectHang, DefectCrash} {
		ctx, cancel := context.WithTimeout(t.Context(), 300*time.Millisecond)
		_, _, err := engine.Complete(ctx, instances[defect], chat)
		cancel()
		require.ErrorIs(t, err, context.DeadlineExceeded)
	}
	require.Empty(t, instances[DefectHang].Failed())
	require.ErrorContains(t, <-instances[DefectCrash].Failed(), "crash")

	_, err := loadDefectiveInstance(t, "fast")
	require.ErrorContains(t, err, `defect is "fast"`)
}
