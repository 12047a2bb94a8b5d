package traffic

import (
	"cmp"
	"slices"
	"time"

	"github.com/gulmora/gulmora/internal/gen/controlv1"
)

// maxRefusalCount bounds the combinations of key and code in a report and in a sum.
const maxRefusalCount = 10

type refusalKey struct{ keyName, code string }

// CountRefusal counts a request that a limit has refused or ended. keyName is empty for a connection.
func (m *Meter) CountRefusal(keyName, code string) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.refusalCounts[refusalKey{keyName, code}]++
}

func encodeRefusals(snapshots []snapshot, window time.Duration) []*controlv1.Refusal {
	rates := map[refusalKey]float64{}
	for _, taken := range snapshots {
		for key, count := range taken.refusalCounts {
			rates[key] += count / window.Seconds()
		}
	}
	return listHighestRates(rates)
}

func listHighestRates(rates map[refusalKey]float64) (refusals []*controlv1.Refusal) {
	for key, rate := range rates {
		refusals = append(refusals, &controlv1.Refusal{Key: key.keyName, Code: key.code, Rate: rate})
	}
	slices.SortFunc(refusals, func(a, b *controlv1.Refusal) int {
		return cmp.Or(cmp.Compare(b.Rate, a.Rate), cmp.Compare(a.Key, b.Key), cmp.Compare(a.Code, b.Code))
	})
	return refusals[:min(len(refusals), maxRefusalCount)]
}
