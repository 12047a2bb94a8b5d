package core

import "time"

// Routers and workers share these parameters of the protocol for requests that may crash engines.
const (
	// ClearingTokenCount tokens past the position of a crash clear a resumed request.
	ClearingTokenCount = 16
	// A body that was in ExclusiveTrialCrashCount crashes runs only on an engine without another suspect.
	ExclusiveTrialCrashCount = 3
	// SuspectRenewalInterval is the time between the updates that repeat a stall or a trial.
	SuspectRenewalInterval = 2 * time.Second
)
