package health

import (
	"fmt"
	"slices"
	"strings"

	"github.com/gulmora/gulmora/internal/gen/controlv1"
)

const (
	critical = controlv1.Severity_SEVERITY_CRITICAL
	warning  = controlv1.Severity_SEVERITY_WARNING
)

// Code is a kind of problem. Scripts and alerts depend on its name.
type Code struct {
	Name     string
	Severity controlv1.Severity
	advice   string
}

var (
	controlUnreachable       = Code{"control_unreachable", critical, "Check this machine's network, its credential and the addresses in its cluster file. If they are right, start the control nodes."}
	quorumLost               = Code{"quorum_lost", critical, "Start those nodes or repair the network. Only if they cannot return, run `gulmora quorum override`."}
	noLeader                 = Code{"no_leader", critical, "Repair the network between them: `gulmora quorum status` shows which control nodes each one misses. Do not override the quorum while they run."}
	recovering               = Code{"recovering", critical, "Wait, or drain each site that will not return."}
	controlStateLost         = Code{"control_state_lost", critical, "Run `gulmora quorum restore FILE` with the latest backup, or `gulmora quorum override` without one. To discard their history instead, stop those nodes and delete their epoch.json."}
	noVersion                = Code{"no_version", critical, "Run `gulmora model push`, then `gulmora rollout start`."}
	siteLost                 = Code{"site_lost", critical, "Check that the load balancer has withdrawn the site, then its routers and its network."}
	regionUnserved           = Code{"region_unserved", critical, "Give a site that region, on all of its routers, or revoke those keys. `gulmora status` shows each site's region."}
	witnessQuorumLost        = Code{"witness_quorum_lost", critical, "Start those routers or repair their network. For a router that is stopped and will not return, run `gulmora node remove --stopped`. For such a site, run `gulmora site drain`, then `gulmora site remove`."}
	clientCertificateExpired = Code{"client_certificate_expired", critical, certificateAdvice}
	errorRateHigh            = Code{"error_rate_high", critical, "This clears 10 s after its cause, which may be listed too. If errors other than no_lease began with a rollout, run `gulmora rollout undo`."}
	streamsStalled           = Code{"streams_stalled", critical, "If this began with a rollout, run `gulmora rollout undo`. Otherwise engines hang or are overloaded: check the workers' logs."}

	healthUnknown             = Code{"health_unknown", warning, "Run the command again in a few seconds. If this persists, finish upgrading the fleet."}
	controlNodeDown           = Code{"control_node_down", warning, "Start them or repair their network, and restart no other control node meanwhile."}
	controlNotRedundant       = Code{"control_not_redundant", warning, "Add control nodes in other sites with `gulmora node add`, until there are three or five."}
	foreignRecord             = Code{"foreign_record", warning, "Stop each one, delete its epoch.json, and start it. Only if their fleet is this one, and the control group was founded again, run `gulmora quorum restore FILE`."}
	originDown                = Code{"origin_down", warning, "Start them or repair their network. Serving is not affected."}
	routerDown                = Code{"router_down", warning, "Start them, or run `gulmora node remove`."}
	routerDiskFailed          = Code{"router_disk_failed", warning, "They keep serving, but a restart would lose their latest epoch. Free space, or repair the disk."}
	workerDown                = Code{"worker_down", warning, "Start them, or run `gulmora node remove`."}
	workerFailed              = Code{"worker_failed", warning, "`gulmora node list` has each error. Workers retry by themselves. If this began with a rollout, run `gulmora rollout undo`."}
	engineStalled             = Code{"engine_stalled", warning, "Routers avoid them, and a worker restarts an engine that does not recover. A long prefill also causes this."}
	workerSlow                = Code{"worker_slow", warning, "`gulmora node list` has each worker's speed. If the same workers recur, run `gulmora node drain` and check their hardware."}
	workerDiskFailed          = Code{"worker_disk_failed", warning, "They serve what they have, but cannot take a release. Free space, or repair the disk."}
	identityShared            = Code{"identity_shared", warning, "Stop the copy, and give its machine an identity of its own with `gulmora node add` or a join token."}
	engineChanged             = Code{"engine_changed", warning, "Their answers may differ from the others' under one epoch. Return to the earlier image, or accept the new engine with the next rollout."}
	capacityLow               = Code{"capacity_low", warning, "Wait for loading workers, and repair, undrain or remove the others. Below 70%, rollouts and rollbacks stall."}
	utilizationHigh           = Code{"utilization_high", warning, "Add workers, or limit the busiest keys."}
	rejectionRateHigh         = Code{"rejection_rate_high", warning, "If this began with a rollout, run `gulmora rollout undo`. Otherwise the routers' usage records name the key."}
	firstTokenSlow            = Code{"first_token_slow", warning, latencyAdvice}
	interTokenSlow            = Code{"inter_token_slow", warning, latencyAdvice}
	rolloutStalled            = Code{"rollout_stalled", warning, "Remove the cause, or run `gulmora rollout abort`. After the first wave, run `gulmora rollout undo` instead."}
	swapMismatched            = Code{"swap_mismatched", warning, "Workers restart in place of swapping. Remove --worker-extension-cls from their command, or try another build of the engine."}
	transferPacketLoss        = Code{"transfer_packet_loss", warning, "The rollout continues meanwhile, at a lower rate."}
	leaseTTLLimited           = Code{"lease_ttl_limited", warning, "Start or remove the nodes that it waits for."}
	clientCertificateExpiring = Code{"client_certificate_expiring", warning, certificateAdvice}
	usageDiskFilling          = Code{"usage_disk_filling", warning, "Collect and delete the routers' rotated usage files, or give them more space."}
	usageRecordsLost          = Code{"usage_records_lost", warning, "Free space on the routers' disks. Their logs have the error."}
)

const certificateAdvice = "Renew the files of `client_tls` on those routers, which then need no restart. A router logs why it refuses new files."

const latencyAdvice = "If this began with a rollout, run `gulmora rollout undo`. `gulmora node list --site SITE` has each worker's speed. If it is normal for the model, raise the limit under `control.health`."

// ListFleetCodes returns the codes that DiagnoseFleet reports, in its order:
// the critical ones first, and causes before their symptoms.
func ListFleetCodes() []Code {
	return []Code{
		recovering, controlStateLost, noVersion, siteLost, regionUnserved, witnessQuorumLost, clientCertificateExpired, streamsStalled, errorRateHigh,
		healthUnknown, controlNodeDown, controlNotRedundant, foreignRecord, originDown, routerDown, routerDiskFailed, identityShared, workerDown, workerFailed, workerDiskFailed, engineStalled, engineChanged, workerSlow, capacityLow, utilizationHigh,
		rejectionRateHigh, firstTokenSlow, interTokenSlow, rolloutStalled, swapMismatched, transferPacketLoss, leaseTTLLimited, clientCertificateExpiring, usageDiskFilling, usageRecordsLost,
	}
}

func findCodeIndex(problem *controlv1.Problem) int {
	return slices.IndexFunc(ListFleetCodes(), func(code Code) bool { return code.Name == problem.GetCode() })
}

func (c Code) newProblem(format string, arguments ...any) *controlv1.Problem {
	return &controlv1.Problem{Code: c.Name, Severity: c.Severity, Advice: c.advice, Message: fmt.Sprintf(format, arguments...)}
}

func (c Code) newNodeProblem(summary string, nodes []*controlv1.NodeStatus) *controlv1.Problem {
	var names, sites []string
	var example string
	for _, node := range nodes {
		names = append(names, node.GetName())
		if !slices.Contains(sites, node.GetSite()) {
			sites = append(sites, node.GetSite())
		}
		if example == "" && node.GetReason() != "" {
			example = fmt.Sprintf(" %s: %.300q", node.GetName(), strings.Join(strings.Fields(node.GetReason()), " "))
		}
	}
	problem := c.newProblem("%s: %s.%s", summary, joinFirst(names), example)
	if len(names) == 1 && example != "" {
		problem.Message = summary + ":" + example
	}
	problem.Nodes, problem.Sites = names, sites
	return problem
}
