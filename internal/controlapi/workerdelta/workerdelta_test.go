package workerdelta_test

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/gulmora/gulmora/internal/controlapi/workerdelta"
	"github.com/gulmora/gulmora/internal/core/slowtest"
	"github.com/gulmora/gulmora/internal/gen/controlv1"
)

// mutateMessage sets, clears or edits some fields of message, at any depth. Some are unknown to this binary.
func mutateMessage(random *rand.Rand, message protoreflect.Message, depth int) {
	if random.IntN(20) == 0 {
		message.SetUnknown(protowire.AppendVarint(protowire.AppendTag(nil, 9999, protowire.VarintType), random.Uint64N(3)))
	}
	fields := message.Descriptor().Fields()
	for index := range fields.Len() {
		switch field, draw := fields.Get(index), random.IntN(10); {
		case draw > 3 || field.Message() != nil && depth == 0:
		case draw == 0:
			message.Clear(field)
		case field.IsMap():
			entries := message.Mutable(field).Map()
			entries.Set(drawValue(random, field.MapKey(), nil).MapKey(), drawValue(random, field.MapValue(), entries.NewValue))
		case field.IsList():
			list := message.Mutable(field).List()
			if draw == 1 || list.Len() == 0 {
				list.Append(drawValue(random, field, list.NewElement))
			}
			if field.Message() != nil {
				mutateMessage(random, list.Get(random.IntN(list.Len())).Message(), depth-1)
			}
		case field.Message() != nil:
			mutateMessage(random, message.Mutable(field).Message(), depth-1)
		default:
			message.Set(field, drawValue(random, field, nil))
		}
	}
}

func drawValue(random *rand.Rand, field protoreflect.FieldDescriptor, newMessage func() protoreflect.Value) protoreflect.Value {
	number := random.Int32N(3)
	switch field.Kind() {
	case protoreflect.MessageKind:
		return newMessage()
	case protoreflect.BoolKind:
		return protoreflect.ValueOfBool(number > 0)
	case protoreflect.StringKind:
		return protoreflect.ValueOfString("ab"[:number])
	case protoreflect.BytesKind:
		return protoreflect.ValueOfBytes(make([]byte, number))
	case protoreflect.EnumKind:
		return protoreflect.ValueOfEnum(protoreflect.EnumNumber(number))
	case protoreflect.Int32Kind:
		return protoreflect.ValueOfInt32(number)
	case protoreflect.Int64Kind:
		return protoreflect.ValueOfInt64(int64(number))
	case protoreflect.Uint32Kind, protoreflect.Fixed32Kind:
		return protoreflect.ValueOfUint32(uint32(number))
	case protoreflect.FloatKind:
		return protoreflect.ValueOfFloat32(float32(number))
	case protoreflect.DoubleKind:
		return protoreflect.ValueOfFloat64(float64(number))
	default:
		return protoreflect.ValueOfUint64(uint64(number))
	}
}

func drawNextList(random *rand.Rand, base workerdelta.List) workerdelta.List {
	next := workerdelta.List{ID: base.ID + 1}
	for index := range 6 {
		name, worker := fmt.Sprint("worker", index), &controlv1.WorkerReport{}
		if position, found := workerdelta.Search(base.Workers, name); found {
			worker = proto.CloneOf(base.Workers[position])
		}
		if draw := random.IntN(10); draw > 0 {
			if draw > 3 {
				mutateMessage(random, worker.ProtoReflect(), 4)
			}
			worker.Name, next.Workers = name, append(next.Workers, worker)
		}
	}
	return next
}

func TestDeltaRestoresAnyChangeAndKeepsItsBase(t *testing.T) {
	slowtest.SkipIfShort(t)
	random := rand.New(rand.NewPCG(1, 2))
	sent, received := workerdelta.List{ID: 1}, workerdelta.List{ID: 1}
	for range 2000 {
		next := drawNextList(random, sent)
		encoded, err := proto.Marshal(workerdelta.Compute(sent, next))
		require.NoError(t, err)
		delta := &controlv1.WorkerDelta{}
		require.NoError(t, proto.Unmarshal(encoded, delta))
		applied, err := workerdelta.Apply([]workerdelta.List{received}, delta)
		require.NoError(t, err)
		require.True(t, proto.Equal(&controlv1.SiteReport{Workers: next.Workers}, &controlv1.SiteReport{Workers: applied.Workers}), "the result of %v", delta)
		require.True(t, proto.Equal(&controlv1.SiteReport{Workers: sent.Workers}, &controlv1.SiteReport{Workers: received.Workers}), "the base after %v", delta)
		require.True(t, workerdelta.IsEmpty(workerdelta.Compute(next, applied)))
		sent, received = next, applied
	}
}

func TestDeltaOfATransferHasOnlyItsCounter(t *testing.T) {
	newList := func(stagedBytes int64) workerdelta.List {
		versions := []*controlv1.WorkerVersion{{Digest: make([]byte, 32)}, {Digest: make([]byte, 32), StagedBytes: stagedBytes}}
		return workerdelta.List{Workers: []*controlv1.WorkerReport{{Name: "worker", Versions: versions, StoredDigests: [][]byte{make([]byte, 32)}}}}
	}
	require.Less(t, proto.Size(workerdelta.Compute(newList(1e11), newList(1e11+1))), 24)
}

func TestDeltaThatDoesNotFitItsBaseIsRefused(t *testing.T) {
	lists := []workerdelta.List{{ID: 1, Workers: []*controlv1.WorkerReport{{Name: "worker", Versions: []*controlv1.WorkerVersion{{}}}}}}
	for expected, delta := range map[string]*controlv1.WorkerDelta{
		"base_id":                 {BaseId: 2},
		"removed_indexes has 1":   {BaseId: 1, RemovedIndexes: []uint32{1}},
		"a patch has index 1":     {BaseId: 1, Patches: []*controlv1.MessagePatch{{Index: 1}}},
		"patch the report":        {BaseId: 1, Patches: []*controlv1.MessagePatch{{Values: []byte{0xff}}}},
		"name has no message":     {BaseId: 1, Patches: []*controlv1.MessagePatch{{Children: []*controlv1.MessagePatch{{FieldNumber: 1}}}}},
		"versions has no message": {BaseId: 1, Patches: []*controlv1.MessagePatch{{Children: []*controlv1.MessagePatch{{FieldNumber: 2, Index: 1}}}}},
	} {
		_, err := workerdelta.Apply(lists, delta)
		require.ErrorContains(t, err, expected)
	}
}
