package intake

import (
	"context"
	"crypto/rand"
	"errors"
	"io"
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/file/disk"
	"github.com/gulmora/gulmora/internal/model/manifest"
	"github.com/gulmora/gulmora/internal/net/transport"
	"github.com/gulmora/gulmora/internal/node/nodetest"
)

// measureCPU returns this process's user and system seconds for each GB of
// byteCount, during work.
func measureCPU(b *testing.B, byteCount int64, work func()) float64 {
	readCPUTime := func() time.Duration {
		var usage syscall.Rusage
		require.NoError(b, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
		return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
	}
	start := readCPUTime()
	work()
	return (readCPUTime() - start).Seconds() / (float64(byteCount) / 1e9)
}

// touchFreeMemory prepares memory for byteCount of new page cache. In a virtual
// machine the first use of a page faults in the host, which costs several times
// as much as the write itself.
func touchFreeMemory(b *testing.B, byteCount int64) {
	memory, err := syscall.Mmap(-1, 0, int(2*byteCount), syscall.PROT_WRITE, syscall.MAP_ANON|syscall.MAP_PRIVATE)
	require.NoError(b, err)
	clear(memory)
	require.NoError(b, syscall.Munmap(memory))
}

// roofline measures one operation alone, on one block that stays in the
// processor's cache.
type roofline struct {
	manifest *manifest.Manifest
	// Each of instanceCount independent instances repeats the operation blockCount times.
	instanceCount, blockCount int
}

// operation is one instance of a roofline's work. Its close is not measured.
type operation struct {
	processBlock func(index int, block []byte) error
	finish       func() error
	close        func()
}

// findLowestCost returns the best of three measurements, so that noise cannot
// raise a roofline.
func (r roofline) findLowestCost(b *testing.B, prepare func(roofline, *testing.B) operation) float64 {
	return min(r.measureCost(b, prepare), r.measureCost(b, prepare), r.measureCost(b, prepare))
}

func (r roofline) measureCost(b *testing.B, prepare func(roofline, *testing.B) operation) float64 {
	var instances errgroup.Group
	start := make(chan struct{})
	for range r.instanceCount {
		instance, block := prepare(r, b), make([]byte, r.manifest.BlockSize())
		defer instance.close()
		rand.Read(block)
		instances.Go(func() error {
			<-start
			for index := range r.blockCount {
				if err := instance.processBlock(index, block); err != nil {
					return err
				}
			}
			return instance.finish()
		})
	}
	return measureCPU(b, int64(r.instanceCount*r.blockCount*r.manifest.BlockSize()), func() {
		close(start)
		require.NoError(b, instances.Wait())
	})
}

// prepareTLS covers both ends of one mutual TLS connection on loopback.
func (r roofline) prepareTLS(b *testing.B) operation {
	const protocol = "discard"
	fleet := nodetest.NewFleet(b)
	receiver, member := fleet.NewNode("receiver", core.RoleWorker, "east")
	received := make(chan error, 1)
	receiver.Server.HandleProtocol(protocol, []core.Role{core.RoleOperator}, func(_ context.Context, connection *transport.Conn) {
		buffer := make([]byte, r.manifest.BlockSize())
		var err error
		for index := 0; index < r.blockCount && err == nil; index++ {
			_, err = io.ReadFull(connection, buffer)
		}
		received <- err
	})
	stopReceiver := nodetest.Start(b, receiver.Serve)
	connection, err := fleet.NewOperatorDialer().Dial(b.Context(), member, protocol)
	require.NoError(b, err)
	return operation{
		processBlock: func(_ int, block []byte) error {
			_, err := connection.Write(block)
			return err
		},
		finish: func() error { return <-received },
		close: func() {
			_ = connection.Close()
			stopReceiver()
		},
	}
}

func (r roofline) prepareHash(*testing.B) operation {
	return operation{
		processBlock: func(_ int, block []byte) error {
			r.manifest.Algorithm().Sum(block)
			return nil
		},
		finish: func() error { return nil },
		close:  func() {},
	}
}

// prepareWrite covers sequential writes to an allocated file, and one fsync.
func (r roofline) prepareWrite(b *testing.B) operation {
	path := filepath.Join(b.TempDir(), "file")
	file, err := disk.System{}.OpenFile(path, os.O_RDWR|os.O_CREATE)
	require.NoError(b, err)
	require.NoError(b, file.Reserve(disk.Range{Length: int64(r.blockCount * r.manifest.BlockSize())}))
	return operation{
		processBlock: func(index int, block []byte) error {
			_, err := file.WriteAt(block, int64(index*len(block)))
			return err
		},
		finish: file.Sync,
		close:  func() { require.NoError(b, errors.Join(file.Close(), os.Remove(path))) },
	}
}

// measureRooflines reports each roofline on about threadCount threads, with prefix
// before its unit, and returns their sum.
func measureRooflines(b *testing.B, m *manifest.Manifest, threadCount int, prefix string) (totalCost float64) {
	measure := func(name string, instanceCount int, prepare func(roofline, *testing.B) operation) {
		// Each instance processes at most one model, and all together at most three.
		blockCount := max(m.BlockCount()*min(instanceCount, 3)/instanceCount, 1)
		r := roofline{manifest: m, instanceCount: instanceCount, blockCount: blockCount}
		cost := r.findLowestCost(b, prepare)
		b.ReportMetric(cost, prefix+name+"-cpu-s/GB")
		totalCost += cost
	}
	measure("tls", max(threadCount/2, 1), roofline.prepareTLS)
	measure("hash", threadCount, roofline.prepareHash)
	measure("write", threadCount, roofline.prepareWrite)
	return totalCost
}
