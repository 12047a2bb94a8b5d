//go:build !linux

package openai

// excludeLaterListeners needs a socket option that only Linux has.
func (portEndpoint) excludeLaterListeners() error { return nil }
