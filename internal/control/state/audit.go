package state

import (
	"fmt"
	"strings"
	"time"

	"google.golang.org/protobuf/reflect/protoreflect"
	"google.golang.org/protobuf/types/known/durationpb"
	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/gen/controlv1"
)

// maxChangeCount is the length of the audit log.
const maxChangeCount = 10000

// ListChanges returns the audit log, oldest first. Its records are never modified.
func (s *State) ListChanges() []*controlv1.Change { return s.snapshot.GetChanges() }

// RecordChange appends a record to the audit log.
func (s *State) RecordChange(change *controlv1.Change) {
	if s.GetClusterVersion() >= core.ClusterVersion3 {
		s.snapshot.Changes = appendBounded(s.snapshot.GetChanges(), change, maxChangeCount)
	}
}

// executeAndRecord describes command first, because execute takes ownership of its messages.
func (t transition) executeAndRecord(command *controlv1.Command) (*controlv1.Rollout, error) {
	if t.followsVersion3Rules() {
		clearVersion4Fields(command)
	}
	// A node's hedged calls each log its registration, under different idempotency keys.
	if register := command.GetRegisterNode(); register != nil {
		if isCurrent, _ := t.CheckRegistration(register); isCurrent {
			return nil, nil
		}
	}
	change := &controlv1.Change{LogIndex: t.index, Action: t.action}
	change.Operation, change.Arguments = describeCommand(command)
	rollout, err := t.execute(command)
	if err == nil {
		t.RecordChange(change)
	}
	return rollout, err
}

// describeCommand uses reflection, so that no operation can be left out of the audit log.
// The output of package prototext differs between binaries, so it cannot enter the state.
func describeCommand(command *controlv1.Command) (operation, arguments string) {
	message := command.ProtoReflect()
	field := message.WhichOneof(message.Descriptor().Oneofs().ByName("operation"))
	if field == nil {
		return "", ""
	}
	value := message.Get(field).Message()
	operation, arguments = string(field.Name()), formatFields(value)
	if drain, ok := value.Interface().(interface{ GetDrained() bool }); ok && !drain.GetDrained() {
		operation = "un" + operation
	}
	if command.GetAcceptOutage() {
		arguments = "accept_outage=true " + arguments
	}
	if len(arguments) > maxTextLength {
		arguments = truncateText(arguments) + "..."
	}
	return operation, arguments
}

func formatFields(message protoreflect.Message) string {
	var pairs []string
	fields := message.Descriptor().Fields()
	for index := range fields.Len() {
		if field := fields.Get(index); message.Has(field) && !field.IsMap() {
			pairs = append(pairs, string(field.Name())+"="+formatValue(message.Get(field)))
		}
	}
	return strings.Join(pairs, " ")
}

func formatValue(value protoreflect.Value) string {
	switch typed := value.Interface().(type) {
	case protoreflect.List:
		elements := make([]string, min(typed.Len(), maxTextLength))
		for index := range elements {
			elements[index] = formatValue(typed.Get(index))
		}
		return strings.Join(elements, ",")
	case protoreflect.Message:
		switch known := typed.Interface().(type) {
		case *durationpb.Duration:
			return known.AsDuration().String()
		case *timestamppb.Timestamp:
			return known.AsTime().Format(time.RFC3339)
		}
		return "{" + formatFields(typed) + "}"
	case []byte:
		return fmt.Sprintf("%.6x", typed)
	case string:
		if core.ValidateName(typed) != nil {
			return fmt.Sprintf("%+q", typed)
		}
	}
	return value.String()
}
