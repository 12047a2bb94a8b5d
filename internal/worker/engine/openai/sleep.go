package openai

import (
	"context"
	"fmt"
	"regexp"
	"sync"

	"github.com/gulmora/gulmora/internal/core/units"
	"github.com/gulmora/gulmora/internal/model/store"
	"github.com/gulmora/gulmora/internal/worker/engine"
	"github.com/gulmora/gulmora/internal/worker/engine/openai/vllmplugin"
)

const vllmSleepArgument = "--enable-sleep-mode"

var (
	// vLLM also accepts underscores.
	vllmSleepPattern = regexp.MustCompile(`--enable[-_]sleep[-_]mode\b`)
	// dataParallelPattern matches vLLM's argument with a value above 1.
	dataParallelPattern = regexp.MustCompile(`(?:--data[-_]parallel[-_]size|\s-dp)[ =]+0*(?:[2-9]|1\d)`)
)

// sleepProtocol is how one engine frees and restores its device memory.
type sleepProtocol struct {
	// sleepPath and wakePath answer once the work has ended, and also if it has had no effect.
	sleepPath, wakePath string
	// resetCachePath fails while the engine has a request.
	resetCachePath string
	// measureDevices works on a sleeper, and gives it no request to compute.
	measureDevices func(*server, context.Context) ([]deviceUse, error)
	// finishWake, unless nil, precedes the first request after a wake.
	finishWake func(*server, context.Context) error
}

// vllmSleep is level 1. Level 2 discards the weights.
var vllmSleep = &sleepProtocol{
	sleepPath: "/sleep?level=1", wakePath: "/wake_up", resetCachePath: vllmResetCachePath,
	measureDevices: (*server).measureRanks,
	finishWake: func(s *server, ctx context.Context) error {
		_, err := s.callExtension(ctx, "gulmora_clear_cache")
		return err
	},
}

// selectSleepProtocol returns nil and the reason if the command cannot sleep.
func (c Config) selectSleepProtocol() (_ *sleepProtocol, noSleepReason string) {
	switch isVLLM := vllmSleepPattern.MatchString(c.joinTemplates()); {
	case isVLLM && !c.canSwap():
		return nil, "the engine's command lacks --worker-extension-cls " + vllmplugin.SwapExtension + ", which checks a sleep"
	case isVLLM && dataParallelPattern.MatchString(c.joinTemplates()):
		return nil, "vLLM returns the replies of only one data-parallel engine"
	case isVLLM:
		return vllmSleep, ""
	case !c.hasPlaceholder(sglangSleepArgument):
		return nil, fmt.Sprintf("the engine's command has neither vLLM's %s nor SGLang's %s", vllmSleepArgument, sglangSleepArgument)
	case !c.hasPlaceholder(sglangBackupArgument):
		return nil, "the engine's command lacks " + sglangBackupArgument + ", without which SGLang discards its weights"
	default:
		return sglangSleep, ""
	}
}

// deviceUse is the memory that all processes use on one device.
type deviceUse struct {
	// Name identifies the device on this machine.
	Name          string `json:"name"`
	CapacityBytes int64  `json:"capacity"`
	UsedBytes     int64  `json:"used"`
}

func (s *server) measureRanks(ctx context.Context) (devices []deviceUse, _ error) {
	replies, err := s.callExtension(ctx, "gulmora_measure_memory")
	for _, reply := range replies {
		if reply.Error != "" {
			return nil, fmt.Errorf("gulmora_measure_memory: %s", reply.Error)
		}
		devices = append(devices, reply.Device)
	}
	return devices, err
}

// sleeperLedger has the device memory that each sleeper of a worker still uses. A driver's numbers for one process
// are wrong in a container, so an engine's use is that of the device, less that of the other sleepers.
type sleeperLedger struct {
	mutex sync.Mutex
	// residuals is keyed by deviceUse.Name.
	residuals map[*server]map[string]int64
}

// recordSleep pairs the measurements around a sleep of s. It omits devices that s does not use.
func (l *sleeperLedger) recordSleep(s *server, awake, asleep []deviceUse) (devices []engine.DeviceMemory, _ error) {
	if len(awake) != len(asleep) {
		return nil, fmt.Errorf("the machine had %d devices before the sleep, and has %d", len(awake), len(asleep))
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	residual := map[string]int64{}
	for index, device := range awake {
		var otherBytes int64
		for _, other := range l.residuals {
			otherBytes += other[device.Name]
		}
		awakeBytes, asleepBytes := device.UsedBytes-otherBytes, max(asleep[index].UsedBytes-otherBytes, 0)
		if awakeBytes > idleDeviceBytes {
			residual[device.Name] = asleepBytes
			devices = append(devices, engine.DeviceMemory{Capacity: units.Bytes(device.CapacityBytes), Awake: units.Bytes(awakeBytes), Asleep: units.Bytes(asleepBytes)})
		}
	}
	if l.residuals == nil {
		l.residuals = map[*server]map[string]int64{}
	}
	l.residuals[s] = residual
	return devices, nil
}

// idleDeviceBytes exceeds what a driver reports for a device without processes, and is below the context of any process.
const idleDeviceBytes = 128 << 20

func (l *sleeperLedger) removeSleeper(s *server) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	delete(l.residuals, s)
}

// sleeper implements engine.Sleeper.
type sleeper struct {
	*server
	files       *store.Snapshot
	failed      chan error
	stopMonitor context.CancelFunc
}

// DetachSleeper implements engine.Sleepable.
func (i *instance) DetachSleeper() engine.Sleeper {
	i.Detach()
	monitorCtx, stopMonitor := context.WithCancel(context.Background())
	return &sleeper{i.server, i.files, i.monitorFailure(monitorCtx, i.files.CheckUnchanged), stopMonitor}
}

func (s *sleeper) Sleep(ctx context.Context) ([]engine.DeviceMemory, error) {
	protocol, noSleepReason := s.config.selectSleepProtocol()
	if protocol == nil {
		return nil, fmt.Errorf("cannot sleep: %s", noSleepReason)
	}
	// A canceled request may still be running, and either engine crashes if one meets the sleep.
	if err := s.invalidatePrefixCache(ctx, protocol.resetCachePath); err != nil {
		return nil, err
	}
	awake, err := protocol.measureDevices(s.server, ctx)
	if err != nil {
		return nil, err
	}
	if _, err := s.postJSON(ctx, protocol.sleepPath, []byte("{}")); err != nil {
		return nil, err
	}
	asleep, err := protocol.measureDevices(s.server, ctx)
	if err != nil {
		return nil, err
	}
	return s.adapter.sleepers.recordSleep(s.server, awake, asleep)
}

func (s *sleeper) Wake(ctx context.Context) (engine.Sleepable, error) {
	protocol, _ := s.config.selectSleepProtocol()
	_, err := s.postJSON(ctx, protocol.wakePath, []byte("{}"))
	if err == nil && protocol.finishWake != nil {
		err = protocol.finishWake(s.server, ctx)
	}
	if err == nil {
		err = s.invalidatePrefixCache(ctx, protocol.resetCachePath)
	}
	if err != nil {
		return nil, err
	}
	s.stopMonitor()
	s.adapter.sleepers.removeSleeper(s.server)
	return newInstance(s.server, s.files), nil
}

func (s *sleeper) Failed() <-chan error { return s.failed }

func (s *sleeper) Close() {
	s.stopMonitor()
	s.server.Close()
	s.adapter.sleepers.removeSleeper(s.server)
}
