package workerdelta

import (
	"bytes"
	"fmt"
	"slices"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/gulmora/gulmora/internal/gen/controlv1"
)

// computePatch returns the patch from base to current, or nil if they are equal. It
// uses reflection, so that no field can be left out, not even one of a later release.
func computePatch(base, current protoreflect.Message) *controlv1.MessagePatch {
	if proto.Equal(base.Interface(), current.Interface()) {
		return nil
	}
	patch, changed := &controlv1.MessagePatch{}, current.New()
	if !bytes.Equal(base.GetUnknown(), current.GetUnknown()) {
		changed, patch.IsWhole = current, true
	}
	fields := current.Descriptor().Fields()
	for index := 0; index < fields.Len() && !patch.GetIsWhole(); index++ {
		field := fields.Get(index)
		before, after := base.Get(field), current.Get(field)
		hasBoth := base.Has(field) && current.Has(field)
		switch isMessage := field.Message() != nil && !field.IsMap(); {
		case hasBoth && isMessage && !field.IsList():
			addChild(patch, field, 0, before, after)
		case hasBoth && isMessage && before.List().Len() == after.List().Len():
			for element := range after.List().Len() {
				addChild(patch, field, element, before.List().Get(element), after.List().Get(element))
			}
		case base.Has(field) == current.Has(field) && before.Equal(after):
		default:
			if base.Has(field) {
				patch.ClearedFields = append(patch.ClearedFields, int32(field.Number()))
			}
			if current.Has(field) {
				changed.Set(field, after)
			}
		}
	}
	// Every report has been decoded from the wire, so it encodes.
	patch.Values, _ = proto.Marshal(changed.Interface())
	return patch
}

func addChild(patch *controlv1.MessagePatch, field protoreflect.FieldDescriptor, index int, before, after protoreflect.Value) {
	if child := computePatch(before.Message(), after.Message()); child != nil {
		child.FieldNumber, child.Index = int32(field.Number()), uint32(index)
		patch.Children = append(patch.Children, child)
	}
}

// applyPatch returns a copy of base with the changes of patch. It only assigns to the copy's fields, which base's values therefore survive.
func applyPatch(base protoreflect.Message, patch *controlv1.MessagePatch) (protoreflect.Message, error) {
	patched := base.New()
	if err := proto.Unmarshal(patch.GetValues(), patched.Interface()); err != nil || patch.GetIsWhole() {
		return patched, err
	}
	patched.SetUnknown(base.GetUnknown())
	var err error
	base.Range(func(field protoreflect.FieldDescriptor, value protoreflect.Value) bool {
		if slices.Contains(patch.GetClearedFields(), int32(field.Number())) {
			return true
		}
		if value, err = applyChildren(patched, field, value, patch.GetChildren()); err == nil {
			patched.Set(field, value)
		}
		return err == nil
	})
	return patched, err
}

// applyChildren returns the value for a field of parent, after those of children that belong to that field.
func applyChildren(parent protoreflect.Message, field protoreflect.FieldDescriptor, value protoreflect.Value, children []*controlv1.MessagePatch) (protoreflect.Value, error) {
	for _, child := range children {
		switch index := int(child.GetIndex()); {
		case child.GetFieldNumber() != int32(field.Number()):
		case field.Message() == nil || field.IsMap() || field.IsList() && index >= value.List().Len():
			return value, fmt.Errorf("field %s has no message at index %d", field.Name(), index)
		case field.IsList():
			element, err := applyPatch(value.List().Get(index).Message(), child)
			if err != nil {
				return value, err
			}
			copied := parent.NewField(field)
			for other := range value.List().Len() {
				copied.List().Append(value.List().Get(other))
			}
			copied.List().Set(index, protoreflect.ValueOfMessage(element))
			value = copied
		default:
			message, err := applyPatch(value.Message(), child)
			if err != nil {
				return value, err
			}
			value = protoreflect.ValueOfMessage(message)
		}
	}
	return value, nil
}
