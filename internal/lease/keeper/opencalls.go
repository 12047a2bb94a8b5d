package keeper

import (
	"reflect"
	"sync"

	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/lease"
)

// openCalls drops a call to a witness while an equivalent one is unanswered. The repetition would wait on the same connection,
// and 300 routers that repeat their rounds twice a second keep busy machines too slow to answer any (journal/mesh-and-start.md).
// To the protocol, a dropped call is a lost message. The zero value is empty, and safe for concurrent use.
type openCalls struct{ keys sync.Map }

// callKey is equal for the calls that differ only in their round.
type callKey struct {
	recipient    core.Member
	operation    reflect.Type
	barrierIndex uint64
}

// beginCall reports whether call should be sent. The caller must then call end once it has a result.
func (o *openCalls) beginCall(call lease.WitnessCall) (end func(), shouldSend bool) {
	key := callKey{call.Recipient, reflect.TypeOf(call.Request.GetOperation()), call.Request.GetExtend().GetBarrier().GetLogIndex()}
	_, isOpen := o.keys.LoadOrStore(key, nil)
	return func() { o.keys.Delete(key) }, !isOpen
}
