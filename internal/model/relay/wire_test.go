package relay

import (
	"bytes"
	"math"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/gulmora/gulmora/internal/model/manifest"
	"github.com/gulmora/gulmora/internal/model/relay/scheduler"
	"github.com/gulmora/gulmora/internal/net/frame"
)

var exampleMessages = []struct {
	message     scheduler.Message
	payloadSize int
}{
	{message: scheduler.Ping{}},
	{message: scheduler.Pong{}},
	{message: scheduler.Subscribe{Version: math.MaxUint64, Stripes: 1}},
	{message: scheduler.Unsubscribe{Version: 2}},
	{message: scheduler.BlockRequest{Version: 3, ID: math.MaxUint32, Block: 139_999}},
	{message: scheduler.UnsentRequest{Version: 4, ID: 9, Stripes: scheduler.AllStripes}},
	{message: scheduler.Holdings{Version: 5, Blocks: []scheduler.BlockIndex{0, 1, manifest.MaxBlockCount - 1}}},
	{message: scheduler.ManifestRequest{Version: 6}},
	{message: scheduler.Reject{Version: 7, Block: 300}},
	{message: scheduler.Announcement{Version: 8}},
	{message: scheduler.Announcement{
		Version:   9,
		Status:    scheduler.Status{Health: scheduler.HealthLagging, HasManifest: true, HasYielded: true, UnsentStripes: 2},
		HeldCount: 1000,
		Blocks:    []scheduler.BlockIndex{4, 900},
	}},
	{message: scheduler.Pong{IsLossTolerant: true}},
	{message: scheduler.UnsentRequest{Version: 4, ID: 9, Stripes: 1, AcceptsBatch: true}},
	{message: scheduler.Announcement{Version: 9, Status: scheduler.Status{UnsentStripes: 1, IsAwaitingOrigin: true}}},
	{message: scheduler.Announcement{Version: 9, Blocks: []scheduler.BlockIndex{4, 900}, Sizes: []scheduler.WireSize{0, 255}}},
	{message: scheduler.Unavailable{Version: 10, ID: 11}},
	{message: scheduler.BlockData{Version: 12, ID: 13, Block: 14}, payloadSize: manifest.MaxBlockSize},
	{message: codedBlockData{BlockData: scheduler.BlockData{Version: 1, ID: 2, Block: 3}, base: 4}, payloadSize: 1},
	{message: scheduler.ManifestData{Version: 15}, payloadSize: manifest.MaxEncodedSize},
}

func requireRoundTrip(t *testing.T, message scheduler.Message, payloadSize int) {
	t.Helper()
	decoded, decodedSize, err := newMessageReader(bytes.NewReader(appendMessage(nil, message, payloadSize)), &codingSession{}).readMessage()
	require.NoError(t, err)
	require.Equal(t, message, decoded)
	require.Equal(t, payloadSize, decodedSize)
}

func TestMessagesRoundTrip(t *testing.T) {
	for _, example := range exampleMessages {
		requireRoundTrip(t, example.message, example.payloadSize)
	}
}

func TestMalformedFramesAreRejected(t *testing.T) {
	for name, encoded := range map[string][]byte{
		"unknown type":          appendFields(nil, 200, 1, nil),
		"trailing bytes":        frame.Append(nil, typePing, []byte{0}),
		"missing field":         appendFields(nil, typeBlockRequest, 1, nil, 7),
		"unknown stripe":        appendFields(nil, typeSubscribe, 1, nil, uint32(scheduler.AllStripes)+1),
		"block index too large": appendFields(nil, typeHoldings, 1, nil, manifest.MaxBlockCount, 1),
		"oversized list":        frame.AppendHeader(nil, typeHoldings, maxFieldBytes+1),
		"partial base":          frame.Append(nil, typeBases, []byte{0}),
		"too many bases":        frame.AppendHeader(nil, typeBases, 1<<20),
		"empty block":           appendMessage(nil, scheduler.BlockData{}, 0),
		"oversized block":       appendMessage(nil, scheduler.BlockData{}, manifest.MaxBlockSize+1),
	} {
		_, _, err := newMessageReader(bytes.NewReader(encoded), &codingSession{}).readMessage()
		require.ErrorIs(t, err, scheduler.ErrProtocol, name)
	}
}

func FuzzReadMessage(f *testing.F) {
	for _, example := range exampleMessages {
		f.Add(appendMessage(nil, example.message, example.payloadSize))
	}
	f.Fuzz(func(t *testing.T, encoded []byte) {
		if message, payloadSize, err := newMessageReader(bytes.NewReader(encoded), &codingSession{}).readMessage(); err == nil {
			requireRoundTrip(t, message, payloadSize)
		}
	})
}
