package subprocess

import (
	"bufio"
	"encoding/gob"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"os/exec"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// startDaemonTree starts a shell with an orphaned descendant in another session.
func startDaemonTree(t *testing.T) (tree *Tree, daemonID int) {
	reader, writer, err := os.Pipe()
	require.NoError(t, err)
	defer reader.Close()
	defer writer.Close()
	tree, err = StartTree(TreeOptions{Arguments: []string{"sh", "-c", `(setsid sh -c 'echo $$; exec sleep 3600' &); exec sleep 3600`}, Output: writer})
	require.NoError(t, err)
	t.Cleanup(func() { tree.Stop(0) })
	_, err = fmt.Fscanln(bufio.NewReader(reader), &daemonID)
	require.NoError(t, err)
	return tree, daemonID
}

func TestNoDescendantOutlivesTheTree(t *testing.T) {
	for name, end := range map[string]func(*Tree){
		"stop":          func(tree *Tree) { tree.Stop(time.Hour) },
		"program crash": func(tree *Tree) { _ = syscall.Kill(tree.ProcessID(), syscall.SIGKILL) },
		"caller exit":   func(tree *Tree) { _ = tree.reaperInput.Close() },
	} {
		t.Run(name, func(t *testing.T) {
			tree, daemonID := startDaemonTree(t)
			daemon, err := os.FindProcess(daemonID) // Unlike daemonID, the handle is never reused.
			require.NoError(t, err)
			require.NoError(t, daemon.Signal(syscall.Signal(0)))
			end(tree)
			require.Contains(t, tree.WaitForExit(), "signal: ")
			require.ErrorIs(t, daemon.Signal(syscall.Signal(0)), os.ErrProcessDone)
		})
	}
}

func TestProcessGroupEndsWhenTheCallerAndTheReaperAreKilled(t *testing.T) {
	outputReader, outputWriter, err := os.Pipe()
	require.NoError(t, err)
	defer outputReader.Close()
	// Unlike a Tree, the test does not react to the reaper's death.
	reaper := &exec.Cmd{Path: "/proc/self/exe", Args: []string{reaperName}, Stderr: outputWriter}
	input, inputError := reaper.StdinPipe()
	reports, reportError := reaper.StdoutPipe()
	require.NoError(t, errors.Join(inputError, reportError, reaper.Start(), outputWriter.Close()))
	_, err = requestStart(input, gob.NewDecoder(reports), startRequest{Arguments: []string{"sh", "-c", "sleep 30 & echo started; wait"}})
	require.NoError(t, err)
	output := bufio.NewReader(outputReader)
	_, err = output.ReadString('\n')
	require.NoError(t, errors.Join(err, reaper.Process.Kill()))
	require.Error(t, reaper.Wait())

	// The output ends when its last writer has exited.
	require.NoError(t, outputReader.SetReadDeadline(time.Now().Add(20*time.Second)))
	_, err = output.ReadByte()
	require.ErrorIs(t, err, io.EOF)
}

func TestActivityNamesAStoppedDescendant(t *testing.T) {
	tree, daemonID := startDaemonTree(t)
	require.Zero(t, tree.SampleActivity().StoppedProcessID)
	require.NoError(t, syscall.Kill(daemonID, syscall.SIGSTOP))
	require.Eventually(t, func() bool { return tree.SampleActivity().StoppedProcessID == daemonID }, time.Minute, time.Millisecond)
}

func TestMissingProgramIsAnError(t *testing.T) {
	_, err := StartTree(TreeOptions{Arguments: []string{"no-such-program"}})
	require.ErrorContains(t, err, `"no-such-program": executable file not found`)
}

func TestBothSourcesListTheSameListener(t *testing.T) {
	for _, address := range []string{"127.0.0.1:0", ":0"} {
		listener, err := net.Listen("tcp", address)
		require.NoError(t, err)
		defer listener.Close()
		port := listener.Addr().(*net.TCPAddr).Port
		expected, err := readListeners(port)
		require.NoError(t, err)
		actual, err := ListListeners(port)
		require.NoError(t, err)
		require.Len(t, actual, 1)
		require.Contains(t, expected, actual[0])
	}
}

func BenchmarkListListeners(b *testing.B) {
	for name, list := range map[string]func(int) ([]Listener, error){"sock_diag": queryListeners, "proc": readListeners} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				_, err := list(8000)
				require.NoError(b, err)
			}
		})
	}
}
