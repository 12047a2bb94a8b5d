package engine

import "context"

type slotHolderKey struct{}

// WithSlotHolder returns the context of a request whose slot holdSlot keeps occupied.
func WithSlotHolder(ctx context.Context, holdSlot func() (release func())) context.Context {
	return context.WithValue(ctx, slotHolderKey{}, holdSlot)
}

// HoldSlot keeps the slot of ctx's request, if it has one, occupied until release is called, even
// if the request ends earlier. It is for an engine that can continue to generate after a cancellation.
func HoldSlot(ctx context.Context) (release func()) {
	if holdSlot, hasSlot := ctx.Value(slotHolderKey{}).(func() func()); hasSlot {
		return holdSlot()
	}
	return func() {}
}
