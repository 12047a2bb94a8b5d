package worker

import (
	"bytes"
	"fmt"
	"sync"

	"google.golang.org/protobuf/proto"

	"github.com/gulmora/gulmora/internal/controlapi/registrydelta"
	"github.com/gulmora/gulmora/internal/controlapi/workerview"
	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/gen/controlv1"
)

// stateDecoder decodes a desired state once, although every router of the site sends it. The zero value is ready, and safe for concurrent use.
type stateDecoder struct {
	mutex sync.Mutex
	// decoded is the result for encoded and base, or nil.
	encoded []byte
	base    *controlv1.Registry
	decoded *controlv1.DesiredState
}

// decodeState returns a router's state with its whole registry. base is the registry of that router's previous state. Callers share the result.
func (d *stateDecoder) decodeState(encoded []byte, base *controlv1.Registry, site core.SiteName) (*controlv1.DesiredState, error) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.decoded != nil && base == d.base && bytes.Equal(encoded, d.encoded) {
		return d.decoded, nil
	}
	decoded := &controlv1.DesiredState{}
	if err := proto.Unmarshal(encoded, decoded); err != nil {
		return nil, fmt.Errorf("decode desired state: %w", err)
	}
	// Links share a registry as the base of their deltas, and a router below cluster version 6 sends every member.
	decoded.Registry = workerview.SelectMembers(decoded.GetRegistry(), site)
	if err := registrydelta.Expand(decoded, base); err != nil {
		return nil, err
	}
	d.encoded, d.base, d.decoded = bytes.Clone(encoded), base, decoded
	return decoded, nil
}
