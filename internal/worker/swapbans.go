package worker

import (
	"bytes"
	"log/slog"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/gulmora/gulmora/internal/controlapi"
	"github.com/gulmora/gulmora/internal/file/statefile"
	"github.com/gulmora/gulmora/internal/gen/controlv1"
)

const (
	// swapBansFileName is in the data directory. Its record is a list of encoded controlv1.SwapVerdict.
	swapBansFileName      = "swap-mismatches.json"
	swapBansFormatVersion = 1
)

// swapBans keeps every ban of a scope that the worker has seen. The control group can lose
// one by a restore, or drop it for later scopes. It is owned by the reconciler's goroutine.
type swapBans struct {
	path     string
	logger   *slog.Logger
	verdicts []*controlv1.SwapVerdict
}

// openSwapBans logs an unreadable file, and then depends on the control group's bans.
func openSwapBans(path string, logger *slog.Logger) *swapBans {
	bans := &swapBans{path: path, logger: logger}
	encodedVerdicts, err := statefile.Read[[][]byte](path, swapBansFormatVersion)
	for _, encoded := range encodedVerdicts {
		verdict := &controlv1.SwapVerdict{}
		if err = proto.Unmarshal(encoded, verdict); err != nil {
			break
		}
		bans.verdicts = append(bans.verdicts, verdict)
	}
	if err != nil {
		logger.Error("cannot read the bans of swaps", "path", path, "error", err)
	}
	return bans
}

// listLostBans returns the stored bans of the scopes that desired has without a ban. No engine swaps in a scope that it lacks.
func (b *swapBans) listLostBans(desired *controlv1.DesiredState) (lost []*controlv1.SwapBan) {
	for _, verdict := range b.verdicts {
		if record := controlapi.FindScopeRecord(desired, verdict.GetScope()); record != nil && record.GetBanReason() == "" {
			lost = append(lost, &controlv1.SwapBan{Scope: verdict.GetScope(), Reason: verdict.GetReason()})
		}
	}
	return lost
}

// restoreBans returns desired, or a copy that has its lost bans.
func (b *swapBans) restoreBans(desired *controlv1.DesiredState) *controlv1.DesiredState {
	lost := b.listLostBans(desired)
	if len(lost) > 0 {
		desired = proto.CloneOf(desired)
	}
	for _, ban := range lost {
		controlapi.FindScopeRecord(desired, ban.GetScope()).BanReason = ban.GetReason()
	}
	return desired
}

// recordBans stores the new bans of desired. Those of cluster version 5 may have a scope that only migrateBans relates to one of the table.
func (b *swapBans) recordBans(desired *controlv1.DesiredState) {
	for _, verdict := range desired.GetSwapVerdicts() {
		if verdict.GetResult() == controlv1.SwapVerdict_RESULT_MISMATCHED {
			b.addBan(verdict.GetScope(), verdict.GetReason())
		}
	}
	for _, record := range desired.GetReferenceTable() {
		if record.GetBanReason() != "" {
			b.addBan(record.GetScope(), record.GetBanReason())
		}
	}
}

// migrateBans applies to each profile of prepared the bans that were stored while a profile included the chat template and the generation defaults.
func (b *swapBans) migrateBans(prepared preparations) {
	for _, result := range prepared {
		digest, fullDigest := result.Profile.Digest(), result.Profile.FullDigest()
		for _, verdict := range b.verdicts {
			if bytes.Equal(verdict.GetScope().GetProfile(), fullDigest[:]) {
				b.addBan(&controlv1.SwapScope{Profile: digest[:], Platform: verdict.GetScope().GetPlatform()}, verdict.GetReason())
			}
		}
	}
}

func (b *swapBans) addBan(scope *controlv1.SwapScope, reason string) {
	if slices.ContainsFunc(b.verdicts, func(verdict *controlv1.SwapVerdict) bool { return controlapi.IsSameScope(verdict.GetScope(), scope) }) {
		return
	}
	b.verdicts = append(b.verdicts, &controlv1.SwapVerdict{Scope: scope, Result: controlv1.SwapVerdict_RESULT_MISMATCHED, Reason: reason})
	if err := b.writeFile(); err != nil {
		b.logger.Warn("cannot store the bans of swaps", "path", b.path, "error", err)
	}
}

func (b *swapBans) writeFile() (err error) {
	encodedVerdicts := make([][]byte, len(b.verdicts))
	for index, verdict := range b.verdicts {
		if encodedVerdicts[index], err = proto.Marshal(verdict); err != nil {
			return err
		}
	}
	return statefile.Write(b.path, swapBansFormatVersion, encodedVerdicts)
}
