package origin

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/gulmora/gulmora/internal/controlapi"
	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/core/slowtest"
	"github.com/gulmora/gulmora/internal/gen/controlv1"
	"github.com/gulmora/gulmora/internal/gen/originv1"
	"github.com/gulmora/gulmora/internal/gen/originv1/originv1connect"
	"github.com/gulmora/gulmora/internal/lab/faultdisk"
	"github.com/gulmora/gulmora/internal/model/manifest"
	"github.com/gulmora/gulmora/internal/model/push"
	"github.com/gulmora/gulmora/internal/model/synthetic"
	"github.com/gulmora/gulmora/internal/net/memnet"
	"github.com/gulmora/gulmora/internal/node/nodetest"
)

// callBeforeUpload runs action once, after the hashing and before any block is sent.
func callBeforeUpload(request *push.Request, action func()) {
	var once sync.Once
	request.ReportProgress = func(progress push.Progress) {
		if progress.Step != push.HashStep {
			once.Do(action)
		}
	}
}

func TestPushIsConfirmedOnTwoOrigins(t *testing.T) {
	runWithFleet(t, 2, DefaultConfig(), func(t *testing.T, f *testFleet) {
		request := newRequest(t, "v1", synthetic.Options{Seed: 1})
		digest := f.publishVersion(t, request)
		reports, err := f.client.ListCopies(t.Context())
		require.NoError(t, err)
		for i, origin := range f.origins {
			require.True(t, origin.hasCopy(digest))
			require.True(t, reports[i].Copies[0].GetComplete())
		}
		require.Equal(t, digest, f.publishVersion(t, request))
		f.requireRefusal(t, newRequest(t, "v1", synthetic.Options{Seed: 2}), "a name never changes its content")
	})
}

// A write to a mapped page that is already dirty changes none of the file's times.
func TestWriteThroughAMappingFailsAPushThatUploadsNothing(t *testing.T) {
	runWithFleet(t, 1, DefaultConfig(), func(t *testing.T, f *testFleet) {
		request := newRequest(t, "v1", synthetic.Options{})
		f.publishVersion(t, request)
		file, err := os.OpenFile(filepath.Join(request.Directory, "weights-00001.bin"), os.O_RDWR, 0)
		require.NoError(t, err)
		defer file.Close()
		mapping, err := unix.Mmap(int(file.Fd()), 0, 1, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
		require.NoError(t, err)
		defer func() { require.NoError(t, unix.Munmap(mapping)) }()
		original := mapping[0]
		copy(mapping, []byte{original})

		request.Name, request.ReportProgress = "v2", func(progress push.Progress) {
			if progress.Step == push.HashStep && progress.DoneBytes == progress.TotalBytes {
				mapping[0] = original + 1
			}
		}
		f.requireRefusal(t, request, `"weights-00001.bin" was modified`)
	})
}

func TestPushSendsOnlyChangedBlocks(t *testing.T) {
	runWithFleet(t, 1, DefaultConfig(), func(t *testing.T, f *testFleet) {
		first := newRequest(t, "v1", synthetic.Options{Seed: 1})
		f.publishVersion(t, first)
		f.publishVersion(t, newRequest(t, "v2", synthetic.Options{From: first.Directory, ChangedFraction: 0.25}))
		families, err := f.origins[0].node.Metrics.Gather()
		require.NoError(t, err)
		values := map[string]float64{}
		for _, family := range families {
			values[family.GetName()] = family.GetMetric()[0].GetCounter().GetValue()
		}
		require.EqualValues(t, 1.25*modelSize, values["gulmora_origin_pushed_bytes_total"])
	})
}

func TestPushFailsWithOneDurableCopy(t *testing.T) {
	for pattern, breakOrigin := range map[string]func(*testOrigin){
		"origin origin2: no progress for 5s.*refused":            func(o *testOrigin) { o.stop() },
		"origin origin2: .*not enough disk space.*0 B free":      func(o *testOrigin) { o.disk.SetFaults(faultdisk.Faults{Full: true}) },
		"origin origin2: no progress for 5s.*input/output error": func(o *testOrigin) { o.disk.SetFaults(faultdisk.Faults{FailSync: true}) },
	} {
		t.Run(pattern, func(t *testing.T) {
			runWithFleet(t, 2, DefaultConfig(), func(t *testing.T, f *testFleet) {
				breakOrigin(f.origins[1])
				request := newRequest(t, "v1", synthetic.Options{})
				request.StallTimeout = 5 * time.Second
				f.requireRefusal(t, request, pattern)
			})
		})
	}
}

func TestPushUsesAnotherOriginWhenOneIsFull(t *testing.T) {
	slowtest.SkipIfShort(t)
	runWithFleet(t, 3, DefaultConfig(), func(t *testing.T, f *testFleet) {
		full := f.origins[0]
		full.disk.SetFaults(faultdisk.Faults{Full: true})
		digest := f.publishVersion(t, newRequest(t, "v1", synthetic.Options{}))
		require.True(t, f.origins[1].hasCopy(digest) && f.origins[2].hasCopy(digest))

		full.waitForReadiness(t, `version "v1" has 0 B of 1.04 MB verified: .*not enough disk space`)
		full.disk.SetFaults(faultdisk.Faults{})
		full.waitForCopy(t, digest, true)
		full.waitForReadiness(t, "<nil>")
	})
}

func TestPushResumesAfterWriteErrors(t *testing.T) {
	slowtest.SkipIfShort(t)
	runWithFleet(t, 1, DefaultConfig(), func(t *testing.T, f *testFleet) {
		request := newRequest(t, "v1", synthetic.Options{})
		const faultDuration = 2 * time.Second
		var fault sync.Once
		request.ReportProgress = func(progress push.Progress) {
			if progress.DoneBytes == 0 {
				fault.Do(func() {
					f.origins[0].disk.SetFaults(faultdisk.Faults{Full: true})
					time.AfterFunc(faultDuration, func() { f.origins[0].disk.SetFaults(faultdisk.Faults{}) })
				})
			}
		}
		startTime := time.Now()
		require.True(t, f.origins[0].hasCopy(f.publishVersion(t, request)))
		require.GreaterOrEqual(t, time.Since(startTime), faultDuration, "a copy in memory was confirmed")
	})
}

func TestPushFailsIfFileChangesWithSameSizeAndTime(t *testing.T) {
	runWithFleet(t, 2, DefaultConfig(), func(t *testing.T, f *testFleet) {
		request := newRequest(t, "v1", synthetic.Options{})
		path := filepath.Join(request.Directory, "weights-00001.bin")
		info, err := os.Stat(path)
		require.NoError(t, err)
		callBeforeUpload(&request, func() {
			assert.NoError(t, os.WriteFile(path, make([]byte, modelSize), 0o600))
			assert.NoError(t, os.Chtimes(path, time.Time{}, info.ModTime()))
		})
		f.requireRefusal(t, request, `model directory changed.*"weights-00001.bin" was modified at offset`)
	})
}

func TestPushFailsIfFileIsAdded(t *testing.T) {
	runWithFleet(t, 2, DefaultConfig(), func(t *testing.T, f *testFleet) {
		request := newRequest(t, "v1", synthetic.Options{})
		callBeforeUpload(&request, func() { assert.NoError(t, os.WriteFile(filepath.Join(request.Directory, "late"), nil, 0o600)) })
		f.requireRefusal(t, request, `model directory changed.*"late" was added`)
	})
}

func TestOriginRefusesManifestWithEscapingPath(t *testing.T) {
	runWithFleet(t, 1, DefaultConfig(), func(t *testing.T, f *testFleet) {
		m, err := manifest.Build(t.Context(), newRequest(t, "v1", synthetic.Options{}).Directory, manifestOptions)
		require.NoError(t, err)
		encoded := bytes.Replace(m.Bytes(), []byte("weights-0"), []byte("../../../"), 1)
		digest := manifest.SHA256.Sum(encoded)
		service := originv1connect.NewOriginServiceClient(f.client.Dialer.HTTPClient(f.members[0]))
		_, err = service.BeginPush(t.Context(), connect.NewRequest(&originv1.BeginPushRequest{Digest: digest[:], Manifest: encoded}))
		require.Equal(t, connect.CodeInvalidArgument, connect.CodeOf(err))
		require.ErrorContains(t, err, `path "../../../0001.bin"`)
		entries, err := os.ReadDir(f.origins[0].node.Config.DataDir)
		require.NoError(t, err)
		require.Empty(t, entries)
	})
}

func TestPushNeedsOperatorCredential(t *testing.T) {
	runWithFleet(t, 2, DefaultConfig(), func(t *testing.T, f *testFleet) {
		f.client.Dialer = f.origins[0].node.Dialer
		f.requireRefusal(t, newRequest(t, "v1", synthetic.Options{}), `needs a role in \[admin releaser\]`)
	})
}

func TestPushPastTheVersionLimitUploadsNothing(t *testing.T) {
	runWithFleet(t, 1, DefaultConfig(), func(t *testing.T, f *testFleet) {
		registered := newRequest(t, "v0", synthetic.Options{Seed: 1})
		digest := f.publishVersion(t, registered)
		for index := 1; index < controlapi.MaxVersionCount; index++ {
			require.NoError(t, f.control.RegisterVersion(t.Context(), core.VersionName(fmt.Sprint("v", index)), digest, modelSize))
		}
		f.requireRefusal(t, newRequest(t, "last", synthetic.Options{Seed: 2}), "limit of 1024 versions")
		reports, err := f.client.ListCopies(t.Context())
		require.NoError(t, err)
		require.Len(t, reports[0].Copies, 1)
		f.publishVersion(t, registered)
	})
}

func TestPushOfATruncatedModelIsRefused(t *testing.T) {
	runWithFleet(t, 1, DefaultConfig(), func(t *testing.T, f *testFleet) {
		request := newRequest(t, "v1", synthetic.Options{})
		require.NoError(t, os.WriteFile(filepath.Join(request.Directory, "model.gguf"), []byte("GGUF"), 0o600))
		f.requireRefusal(t, request, `"model.gguf": it is truncated`)
	})
}

func TestPushReplacesOriginThatFreezesDuringUpload(t *testing.T) {
	runWithFleet(t, 3, DefaultConfig(), func(t *testing.T, f *testFleet) {
		request := newRequest(t, "v1", synthetic.Options{})
		request.StallTimeout = 3 * time.Second
		var usesThirdOrigin atomic.Bool
		request.ReportProgress = func(progress push.Progress) { usesThirdOrigin.CompareAndSwap(false, progress.Step == "origin3") }
		f.nodes.Network.SetLink(nodetest.ClientSite, "east", memnet.Link{Latency: time.Millisecond, BytesPerSecond: modelSize})
		time.AfterFunc(200*time.Millisecond, func() { f.nodes.Network.Partition(nodetest.GetHost(f.origins[0].node)) })
		start := time.Now()
		digest := f.publishVersion(t, request)
		require.Less(t, time.Since(start), 2*request.StallTimeout)
		require.True(t, usesThirdOrigin.Load() && f.origins[1].hasCopy(digest) && f.origins[2].hasCopy(digest))
	})
}

func TestDefectiveVersionThatTheFleetHasCanBePushedAgain(t *testing.T) {
	runWithFleet(t, 1, DefaultConfig(), func(t *testing.T, f *testFleet) {
		request := newRequest(t, "v1", synthetic.Options{})
		require.NoError(t, os.WriteFile(filepath.Join(request.Directory, "model.gguf"), []byte("GGUF"), 0o600))
		m, err := manifest.Build(t.Context(), request.Directory, manifestOptions)
		require.NoError(t, err)
		require.NoError(t, f.control.RegisterVersion(t.Context(), "v1", m.Digest(), m.TotalBytes()))
		var defects error
		request.ReportWarning = func(err error) { defects = err }
		require.True(t, f.origins[0].hasCopy(f.publishVersion(t, request)))
		require.ErrorContains(t, defects, "it is truncated")

		request.Name = "v2"
		f.requireRefusal(t, request, "it is truncated")
		f.control.updateRegistry(func(registry *controlv1.Registry) { registry.Versions = nil })
		f.publishVersion(t, request)

		require.NoError(t, os.WriteFile(filepath.Join(request.Directory, "model.gguf"), []byte("ggml"), 0o600))
		f.requireRefusal(t, request, "it is truncated")
	})
}
