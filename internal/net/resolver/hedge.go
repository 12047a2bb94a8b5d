package resolver

import (
	"context"
	"errors"
	"net"
	"net/netip"
	"slices"
	"sync"
	"time"
)

const (
	// maxNameserverCount is the limit of resolv.conf.
	maxNameserverCount = 3
	// hedgeDelay is how long a nameserver has before the next one is asked too.
	hedgeDelay = 150 * time.Millisecond
)

var errOtherNameserver = errors.New("another attempt asks this nameserver")

func isNotFound(err error) bool {
	failure, isDNSError := errors.AsType[*net.DNSError](err)
	return isDNSError && failure.IsNotFound
}

// lookUpHedged asks system, and then each nameserver by itself. Only system knows every source
// of nsswitch.conf, so only it can report that host does not exist.
func lookUpHedged(system *net.Resolver, host string) ([]netip.Addr, error) {
	type answer struct {
		addresses []netip.Addr
		notFound  error
	}
	var nameservers nameserverList
	attempts := []struct {
		resolver *net.Resolver
		network  string
	}{
		{system, "ip"},
		{nameservers.newResolver(system, 1), "ip"},
		{nameservers.newResolver(system, 2), "ip"},
		{nameservers.newResolver(system, 0), "ip"}, // A packet may have been lost.
		{system, "ip4"}, // Some networks drop AAAA queries.
	}
	first, err := raceAttempts(context.Background(), len(attempts), hedgeDelay, func(ctx context.Context, index int) (answer, error) {
		addresses, err := attempts[index].resolver.LookupNetIP(ctx, attempts[index].network, host)
		if index == 0 && isNotFound(err) {
			return answer{notFound: err}, nil
		}
		return answer{addresses: addresses}, err
	}, func(answer) {})
	return first.addresses, errors.Join(err, first.notFound)
}

// nameserverList has the addresses of nameservers in the order in which package net first dials them, because that does not export its configuration.
type nameserverList struct {
	mutex     sync.Mutex
	addresses []string
}

func (l *nameserverList) findIndex(address string) int {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if !slices.Contains(l.addresses, address) {
		l.addresses = append(l.addresses, address)
	}
	return slices.Index(l.addresses, address)
}

// newResolver returns a Resolver that skips every nameserver but the one with index.
func (l *nameserverList) newResolver(system *net.Resolver, index int) *net.Resolver {
	dial := system.Dial
	if dial == nil {
		dial = new(net.Dialer).DialContext
	}
	return &net.Resolver{PreferGo: true, Dial: func(ctx context.Context, network, address string) (net.Conn, error) {
		if l.findIndex(address) != index {
			return nil, errOtherNameserver
		}
		return dial(ctx, network, address)
	}}
}

// raceAttempts returns the first success of attemptCount attempts, or the error of attempt 0. Each attempt
// starts delay after the previous one, or at a failure. discard receives the results of later successes.
func raceAttempts[Result any](ctx context.Context, attemptCount int, delay time.Duration, attempt func(ctx context.Context, index int) (Result, error), discard func(Result)) (result Result, err error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	returned := make(chan struct{})
	defer close(returned)
	type outcome struct {
		index  int
		result Result
		err    error
	}
	outcomes := make(chan outcome)
	runAttempt := func(index int) {
		result, err := attempt(ctx, index)
		select {
		case outcomes <- outcome{index, result, err}:
		case <-returned:
			if err == nil {
				discard(result)
			}
		}
	}
	for startedCount, failedCount := 0, 0; failedCount < attemptCount; {
		var delayEnd <-chan time.Time
		if startedCount < attemptCount {
			go runAttempt(startedCount)
			startedCount, delayEnd = startedCount+1, time.After(delay)
		}
		select {
		case <-delayEnd:
		case ended := <-outcomes:
			if ended.err == nil {
				return ended.result, nil
			}
			if failedCount++; ended.index == 0 {
				err = ended.err
			}
		}
	}
	return result, err
}
