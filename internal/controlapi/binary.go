package controlapi

import (
	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/gen/controlv1"
)

// EncodeBinary converts binary to a message, which is nil for the zero Binary.
func EncodeBinary(binary core.Binary) *controlv1.Binary {
	if binary == (core.Binary{}) {
		return nil
	}
	return &controlv1.Binary{Version: binary.Version, ClusterVersion: binary.ClusterVersion}
}

// DecodeBinary is the inverse of EncodeBinary.
func DecodeBinary(binary *controlv1.Binary) core.Binary {
	return core.Binary{Version: binary.GetVersion(), ClusterVersion: binary.GetClusterVersion()}
}
