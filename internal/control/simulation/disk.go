package simulation

import (
	"errors"

	"github.com/gulmora/gulmora/internal/control/consensus"
)

// errPowerLoss is the result of the write during which a machine loses power.
var errPowerLoss = errors.New("simulated power loss")

// disk is a control node's storage, with an image of each state that it has had.
type disk struct {
	consensus.MemoryStorage
	images         []consensus.MemoryStorage
	failsNextWrite bool
}

// Save implements consensus.Storage.
func (d *disk) Save(update consensus.Update) error {
	if d.failsNextWrite {
		d.failsNextWrite = false
		return errPowerLoss
	}
	d.images = append(d.images, d.MemoryStorage)
	return d.MemoryStorage.Save(update)
}

func (d *disk) eraseContent() { d.MemoryStorage = consensus.MemoryStorage{} }

// restoreImage undoes the last writeCount writes, but not the bootstrap.
func (d *disk) restoreImage(writeCount int) {
	if len(d.images) > 1 {
		d.MemoryStorage = d.images[max(len(d.images)-writeCount, 1)]
	}
}
