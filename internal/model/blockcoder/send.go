package blockcoder

import (
	"bytes"
	"errors"
	"io"

	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/model/codec"
	"github.com/gulmora/gulmora/internal/model/store"
)

// ErrNotCoded means that a block should be sent plain.
var ErrNotCoded = errors.New("the block has no suitable coded form")

// Receiver is a peer that accepts coded blocks.
type Receiver struct {
	// Bases is in order of preference.
	Bases []core.Digest
	// MayEncode means that the path justifies encoding a block that is not cached.
	MayEncode bool
}

// SendBlock calls send with the coded form of a block and the digest of its base,
// which is zero if it has none. Otherwise it returns ErrNotCoded.
func (c *Coder) SendBlock(target *store.Version, index int, receiver Receiver, send func(base core.Digest, coded *io.SectionReader) error) error {
	var base core.Digest
	if c.rejected.Contains(newCacheKey(target, base, index)) || !target.HasBlock(index) {
		return ErrNotCoded
	}
	for _, candidate := range receiver.Bases {
		if isFound, err := c.sendStoredBlock(target, index, candidate, send); isFound {
			return err
		}
	}
	var encoder *codec.Encoder
	if receiver.MayEncode {
		encoder, base = c.selectEncoder(target, index, receiver.Bases)
	}
	if isFound, err := c.sendStoredBlock(target, index, base, send); isFound {
		return err
	}
	if encoder == nil {
		return ErrNotCoded
	}
	coded, isCached := c.encodeBlock(encoder, target, newCacheKey(target, base, index))
	if coded == nil {
		return ErrNotCoded
	}
	if !isCached {
		defer c.uncachedBytes.Release(coded.Size())
	}
	return send(base, coded)
}

// sendStoredBlock looks in the log first, because a block enters the cache before it leaves the log.
func (c *Coder) sendStoredBlock(target *store.Version, index int, base core.Digest, send func(core.Digest, *io.SectionReader) error) (isFound bool, err error) {
	sendCoded := func(coded *io.SectionReader) { isFound, err = true, send(base, coded) }
	if target.UseLoggedBlock(index, base, sendCoded); !isFound {
		if coded := c.cache.findBlock(newCacheKey(target, base, index)); coded != nil {
			sendCoded(coded)
		}
	}
	return isFound, err
}

func (c *Coder) selectEncoder(target *store.Version, index int, bases []core.Digest) (_ *codec.Encoder, base core.Digest) {
	key := planKey{target: target, bases: c.findBases(target, bases)}
	p := &planner{planKey: key}
	if existing, found, _ := c.planners.PeekOrAdd(key, p); found {
		p = existing
	}
	plan := p.getPlan(target.Manifest().LocateBlock(index).FileIndex)
	if plan.BaseIndex >= 0 {
		base = getDigest(key.bases[plan.BaseIndex])
	}
	return plan.Encoder, base
}

// encodeBlock returns nil if the block is unreadable or does not shrink. A result
// that is not cached is charged to uncachedBytes.
func (c *Coder) encodeBlock(encoder *codec.Encoder, target *store.Version, key cacheKey) (coded *io.SectionReader, isCached bool) {
	mutex := &c.blockMutexes[key.index%len(c.blockMutexes)]
	mutex.Lock()
	defer mutex.Unlock()
	if coded := c.cache.findBlock(key); coded != nil {
		return coded, true
	}
	c.encoderSlots <- struct{}{}
	defer func() { <-c.encoderSlots }()
	extent := target.Manifest().LocateBlock(key.index)
	data, buffer := c.buffers.GetBuffer(extent.Length), c.buffers.GetBuffer(2*extent.Length)
	defer c.buffers.PutBuffer(data)
	defer c.buffers.PutBuffer(buffer)
	if err := target.ReadBlock(key.index, data); err != nil {
		return nil, false
	}
	c.encodedBytes.Add(float64(len(data)))
	output, err := encoder.EncodeBlock(buffer[:0], extent, data)
	if err != nil || len(output) >= len(data) {
		return nil, false
	}
	if coded := c.cache.addBlock(key, output); coded != nil {
		return coded, true
	}
	if isAcquired := c.uncachedBytes.TryAcquire(int64(len(output))); !isAcquired {
		return nil, false
	}
	return io.NewSectionReader(bytes.NewReader(bytes.Clone(output)), 0, int64(len(output))), false
}

// HandleRejection makes a block travel plain after a peer found it corrupt, and
// checks the local bases from which it may have been encoded.
func (c *Coder) HandleRejection(target *store.Version, index int) {
	c.rejected.Add(newCacheKey(target, core.Digest{}, index), struct{}{})
	for _, base := range c.store.List() {
		if reader := c.cache.findBlock(newCacheKey(target, getDigest(base), index)); reader != nil {
			if coded, err := io.ReadAll(reader); err == nil {
				_ = verifyBase(base, make([]byte, target.Manifest().BlockLength(index)), coded) // The store starts the repair.
			}
		}
	}
}
