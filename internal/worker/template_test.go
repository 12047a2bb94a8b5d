package worker

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/gulmora/gulmora/internal/controlapi"
	"github.com/gulmora/gulmora/internal/gen/controlv1"
	"github.com/gulmora/gulmora/internal/worker/engine/enginetest"
	"github.com/gulmora/gulmora/internal/worker/engine/fake"
)

func (f *fixture) pushTemplate(name, template string, defect fake.Defect) *controlv1.Version {
	files := enginetest.Files{"weights": make([]byte, versionSize), "chat_template.jinja": []byte(template)}
	if defect != "" {
		files[fake.DefectFileName] = []byte(defect)
	}
	return f.pushFiles(name, files)
}

func TestTemplateFixSwapsAndABrokenTemplateFailsItsRelease(t *testing.T) {
	runWithFixture(t, enableSwaps, func(t *testing.T, f *fixture) {
		f.addScope(f.activateVersion(f.pushTemplate("v1", "old", "")))
		fixed, broken := f.pushTemplate("fixed", "new", ""), f.pushTemplate("broken", "{%", fake.DefectRejectsChat)
		f.confirmVersion(fixed)
		f.confirmVersion(broken)
		require.True(t, f.stageVersion(fixed).GetSwaps())
		f.requireActivationTime(fixed, swapDelay)

		f.stageVersion(broken)
		f.setTarget(broken, workerName)
		require.Contains(t, f.waitForState(broken, stateFailed).GetError(), "chat probe")
		f.requireLoadTime(fixed, swapDelay)
	})
}

func TestEngineWithAFixedTemplateSwapsOnlyToVersionsWithThatTemplate(t *testing.T) {
	runWithFixture(t, enableSwaps, func(t *testing.T, f *fixture) {
		f.addScope(f.activateVersion(f.pushTemplate("v1", "old", fake.DefectFixedTemplate)))
		sameTemplate, otherTemplate := f.pushTemplate("same", "old", ""), f.pushTemplate("other", "new", "")
		f.confirmVersion(sameTemplate)
		f.confirmVersion(otherTemplate)
		require.True(t, f.stageVersion(sameTemplate).GetSwaps())
		f.requireActivationTime(sameTemplate, swapDelay)

		require.Equal(t, fixedDefaultsReason, f.stageVersion(otherTemplate).GetRestartReason())
		f.requireActivationTime(otherTemplate, loadDelay)
		require.False(t, f.isSwapped(otherTemplate))
	})
}

func TestBanOfAProfileWithItsTemplateStillApplies(t *testing.T) {
	const reason = "the earlier ban"
	for name, addBan := range map[string]func(*controlv1.DesiredState, *controlv1.SwapScope){
		"in the reference table": func(desired *controlv1.DesiredState, scope *controlv1.SwapScope) {
			desired.ReferenceTable = append(desired.ReferenceTable, &controlv1.ScopeRecord{Scope: scope, BanReason: reason})
		},
		"among the verdicts of cluster version 5": func(desired *controlv1.DesiredState, scope *controlv1.SwapScope) {
			desired.SwapVerdicts = []*controlv1.SwapVerdict{{Scope: scope, Result: controlv1.SwapVerdict_RESULT_MISMATCHED, Reason: reason}}
		},
	} {
		t.Run(name, func(t *testing.T) {
			runWithFixture(t, enableSwaps, func(t *testing.T, f *fixture) {
				v1, v2 := f.activateVersion(f.pushTemplate("v1", "old", "")), f.pushTemplate("v2", "new", "")
				record := f.addScope(v1)
				f.confirmVersion(v2)
				weights, _ := f.seed.Lookup(controlapi.GetDigest(v1))
				inspection, err := fake.New(f.config.Engine.Fake, nil).Inspect(weights)
				require.NoError(t, err)
				fullDigest := inspection.Profile.FullDigest()
				require.NotEqual(t, record.GetScope().GetProfile(), fullDigest[:])
				addBan(f.desired, &controlv1.SwapScope{Profile: fullDigest[:], Platform: record.GetScope().GetPlatform()})
				require.Equal(t, reason, f.stageVersion(v2).GetRestartReason())
			})
		})
	}
}
