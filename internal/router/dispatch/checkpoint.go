package dispatch

import (
	"slices"
	"sync"
)

const checkpointPageSize = 512

var checkpointPages = sync.Pool{New: func() any { return new([checkpointPageSize]byte) }}

// checkpoint holds a stream's text records in pooled pages. A growing slice would
// leave three times its size in garbage. The zero value is empty.
type checkpoint struct {
	lastPage  []byte
	fullPages [][]byte
}

func (c *checkpoint) appendRecords(records []byte) {
	for len(records) > 0 {
		if len(c.lastPage) == checkpointPageSize {
			c.fullPages, c.lastPage = append(c.fullPages, c.lastPage), nil
		}
		if c.lastPage == nil {
			c.lastPage = checkpointPages.Get().(*[checkpointPageSize]byte)[:0]
		}
		size := min(len(records), checkpointPageSize-len(c.lastPage))
		c.lastPage, records = append(c.lastPage, records[:size]...), records[size:]
	}
}

func (c *checkpoint) joinRecords() []byte {
	return append(slices.Concat(c.fullPages...), c.lastPage...)
}

// release empties c.
func (c *checkpoint) release() {
	if c.lastPage != nil {
		for _, page := range append(c.fullPages, c.lastPage) {
			checkpointPages.Put((*[checkpointPageSize]byte)(page[:checkpointPageSize]))
		}
	}
	*c = checkpoint{}
}
