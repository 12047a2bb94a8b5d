//go:build !linux

package subprocess

import (
	"errors"
	"fmt"
	"net"
	"net/netip"
	"os/exec"
	"strconv"
	"strings"
)

// ListListeners returns the sockets, of any process, that listen on the TCP port.
// With SO_REUSEPORT there may be several.
func ListListeners(port int) ([]Listener, error) {
	if port == anyPort {
		return runLsof("-iTCP", "-sTCP:LISTEN")
	}
	return runLsof(fmt.Sprint("-iTCP:", port), "-sTCP:LISTEN")
}

// ListSockets returns the listening TCP sockets that the program's process group has open.
func (t *Tree) ListSockets() (sockets []SocketID) {
	listeners, _ := runLsof("-a", "-iTCP", "-sTCP:LISTEN", fmt.Sprint("-g", t.programID))
	for _, listener := range listeners {
		sockets = append(sockets, listener.ID)
	}
	return sockets
}

// runLsof returns the device field, which is a socket's identity, and the address of the selected files.
func runLsof(selection ...string) ([]Listener, error) {
	output, err := exec.Command("lsof", append(selection, "-nP", "-Fdn")...).Output()
	// The exit status is 1 if no file is selected.
	if _, hasRun := errors.AsType[*exec.ExitError](err); err != nil && !hasRun {
		return nil, err
	}
	var sockets []Listener
	for field := range strings.FieldsSeq(string(output)) {
		if device, isDevice := strings.CutPrefix(field, "d"); isDevice {
			socket, err := strconv.ParseUint(device, 0, 64)
			if err != nil {
				return nil, fmt.Errorf("parse the output of lsof: %w", err)
			}
			sockets = append(sockets, Listener{ID: SocketID(socket), Address: net.IPv4zero})
		}
		// The name of a socket that listens on every address is *:PORT.
		if address, err := netip.ParseAddrPort(strings.Replace(strings.TrimPrefix(field, "n"), "*", "0.0.0.0", 1)); err == nil && len(sockets) > 0 {
			last := &sockets[len(sockets)-1]
			last.Address, last.Port = address.Addr().AsSlice(), int(address.Port())
		}
	}
	return sockets, nil
}
