package subprocess

import (
	"encoding/binary"
	"fmt"
	"net"
	"syscall"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

const tcpStateListen = 10

// diagSocketID is struct inet_diag_sockid of sock_diag(7). Ports and addresses are big-endian.
type diagSocketID struct {
	SourcePort, DestinationPort [2]byte
	Source, Destination         [16]byte
	Interface                   uint32
	Cookie                      [2]uint32
}

// diagRequest is struct nlmsghdr followed by struct inet_diag_req_v2.
type diagRequest struct {
	Header                          unix.NlMsghdr
	Family, Protocol, Extensions, _ uint8
	States                          uint32
	ID                              diagSocketID
}

// diagResponse is struct inet_diag_msg.
type diagResponse struct {
	Family, State, Timer, Retransmits          uint8
	ID                                         diagSocketID
	Expires, ReadQueue, WriteQueue, UID, Inode uint32
}

// ListListeners returns the sockets, of any process, that listen on the TCP port
// at any address. With SO_REUSEPORT there may be several.
func ListListeners(port int) ([]Listener, error) {
	if listeners, err := queryListeners(port); err == nil {
		return listeners, nil
	}
	// Sandboxes such as gVisor have no sock_diag.
	return readListeners(port)
}

// queryListeners uses sock_diag(7), whose cost does not grow with the number of connections.
func queryListeners(port int) ([]Listener, error) {
	descriptor, err := unix.Socket(unix.AF_NETLINK, unix.SOCK_DGRAM|unix.SOCK_CLOEXEC, unix.NETLINK_SOCK_DIAG)
	if err != nil {
		return nil, err
	}
	defer unix.Close(descriptor)
	var listeners []Listener
	for family, addressLength := range map[uint8]int{unix.AF_INET: net.IPv4len, unix.AF_INET6: net.IPv6len} {
		request := diagRequest{Family: family, Protocol: unix.IPPROTO_TCP, States: 1 << tcpStateListen}
		request.Header = unix.NlMsghdr{Len: uint32(binary.Size(request)), Type: unix.SOCK_DIAG_BY_FAMILY, Flags: unix.NLM_F_REQUEST | unix.NLM_F_DUMP}
		binary.BigEndian.PutUint16(request.ID.SourcePort[:], uint16(port))
		responses, err := dumpSockets(descriptor, request)
		if err != nil {
			return nil, err
		}
		for _, response := range responses {
			if found := int(binary.BigEndian.Uint16(response.ID.SourcePort[:])); port == anyPort || found == port {
				listeners = append(listeners, Listener{SocketID(response.Inode), response.ID.Source[:addressLength], found})
			}
		}
	}
	return listeners, nil
}

func dumpSockets(descriptor int, request diagRequest) ([]diagResponse, error) {
	encoded, err := binary.Append(nil, binary.NativeEndian, request)
	if err != nil {
		return nil, err
	}
	if _, err := unix.Write(descriptor, encoded); err != nil {
		return nil, err
	}
	var responses []diagResponse
	for buffer := make([]byte, 8192); ; {
		length, err := unix.Read(descriptor, buffer)
		if err != nil {
			return nil, err
		}
		messages, err := syscall.ParseNetlinkMessage(buffer[:length])
		if err != nil {
			return nil, err
		}
		for _, message := range messages {
			if message.Header.Type == unix.NLMSG_DONE || message.Header.Type == unix.NLMSG_ERROR {
				if code := int32(binary.NativeEndian.Uint32(message.Data)); code < 0 {
					return nil, syscall.Errno(-code)
				}
				return responses, nil
			}
			var response diagResponse
			if _, err := binary.Decode(message.Data, binary.NativeEndian, &response); err != nil {
				return nil, err
			}
			responses = append(responses, response)
		}
	}
}

// readListeners parses the whole TCP table in /proc.
func readListeners(port int) ([]Listener, error) {
	proc, err := procfs.NewDefaultFS()
	if err != nil {
		return nil, err
	}
	sockets, err := proc.NetTCP() //nolint:staticcheck // The recommended netlink has failed.
	if err != nil {
		return nil, err
	}
	ipv6Sockets, _ := proc.NetTCP6() //nolint:staticcheck // As above. The file is absent if IPv6 is disabled.
	var listeners []Listener
	for _, socket := range append(sockets, ipv6Sockets...) {
		if socket.St == tcpStateListen && (port == anyPort || socket.LocalPort == uint64(port)) {
			listeners = append(listeners, Listener{SocketID(socket.Inode), socket.LocalAddr, int(socket.LocalPort)})
		}
	}
	return listeners, nil
}

// ListSockets returns the sockets that the tree has open. It omits processes of other users.
func (t *Tree) ListSockets() []SocketID {
	var sockets []SocketID
	for _, descendant := range listDescendants(t.reaper.Pid) {
		process, err := procfs.NewProc(descendant.PID)
		if err != nil {
			continue
		}
		targets, _ := process.FileDescriptorTargets()
		for _, target := range targets {
			var socket SocketID
			if _, err := fmt.Sscanf(target, "socket:[%d]", &socket); err == nil {
				sockets = append(sockets, socket)
			}
		}
	}
	return sockets
}
