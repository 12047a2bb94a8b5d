//go:build !linux

package subprocess

import (
	"errors"
	"fmt"
	"os/exec"
	"strconv"
	"strings"
)

// ListListeners returns the sockets, of any process, that listen on the TCP port.
// With SO_REUSEPORT there may be several.
func ListListeners(port int) ([]SocketID, error) {
	return runLsof(fmt.Sprint("-iTCP:", port), "-sTCP:LISTEN")
}

// ListSockets returns the TCP sockets that the program's process group has open.
func (t *Tree) ListSockets() []SocketID {
	sockets, _ := runLsof("-a", "-iTCP", fmt.Sprint("-g", t.programID))
	return sockets
}

// runLsof returns the device field, which is a socket's identity, of the selected files.
func runLsof(selection ...string) ([]SocketID, error) {
	output, err := exec.Command("lsof", append(selection, "-nP", "-Fd")...).Output()
	// The exit status is 1 if no file is selected.
	if _, hasRun := errors.AsType[*exec.ExitError](err); err != nil && !hasRun {
		return nil, err
	}
	var sockets []SocketID
	for field := range strings.FieldsSeq(string(output)) {
		if device, isDevice := strings.CutPrefix(field, "d"); isDevice {
			socket, err := strconv.ParseUint(device, 0, 64)
			if err != nil {
				return nil, fmt.Errorf("parse the output of lsof: %w", err)
			}
			sockets = append(sockets, SocketID(socket))
		}
	}
	return sockets, nil
}
