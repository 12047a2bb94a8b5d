package state

import (
	"bytes"
	"fmt"

	"github.com/gulmora/gulmora/internal/controlapi"
	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/gen/controlv1"
)

// A rollout can stage a version that is still being uploaded. Its target is then not registered, so
// the name is not bound, and the gate does not pass. The registration ends that state.

// GetUploadingRollout returns the staging rollout if it awaits its version's registration, and otherwise nil.
func (s *State) GetUploadingRollout() *controlv1.Rollout {
	if staging := s.GetStagingRollout(); staging.GetUpload() != nil {
		return staging
	}
	return nil
}

// findUnregisteredTarget returns the version that start stages during its upload, or nil if start needs a registered one.
func (s *State) findUnregisteredTarget(start *controlv1.StartRollout) (*controlv1.Version, error) {
	upload := start.GetUpload()
	if upload == nil || s.GetClusterVersion() < core.ClusterVersion6 {
		if s.GetUploadingRollout() != nil {
			return s.desired.GetTarget(), nil
		}
		return nil, nil
	}
	version := &controlv1.Version{Name: start.GetVersion(), Digest: upload.GetDigest(), SizeBytes: upload.GetSizeBytes()}
	if err := s.checkRegistration(version); err != nil || findVersion(s.desired.GetRegistry(), version.GetName()) != nil {
		return nil, err
	}
	return version, nil
}

// startUpload makes an unregistered version the target.
func (t transition) startUpload(version *controlv1.Version, options *controlv1.RolloutOptions) (*controlv1.Rollout, error) {
	if err := t.checkNotRolledBack(version.GetName(), version.GetDigest()); err != nil && !options.GetForce() {
		return nil, err
	}
	rollout, err := t.setTarget(controlv1.RolloutKind_ROLLOUT_KIND_ROLLOUT, version, options)
	if err == nil {
		rollout.Upload = &controlv1.Upload{Digest: version.GetDigest(), SizeBytes: version.GetSizeBytes()}
	}
	return rollout, err
}

// abortOtherUpload ends a rollout that uploads other content under the name of version.
func (t transition) abortOtherUpload(version *controlv1.Version) {
	if uploading := t.GetUploadingRollout(); uploading.GetVersion() == version.GetName() && !bytes.Equal(uploading.GetUpload().GetDigest(), version.GetDigest()) {
		t.abortStaging(fmt.Sprintf("%s has pushed other content, with digest %s, under this name", t.action.GetActor(), controlapi.GetDigest(version).Short()))
	}
}

// completeUpload must follow the registration of version.
func (t transition) completeUpload(version *controlv1.Version) {
	t.abortOtherUpload(version)
	if uploading := t.GetUploadingRollout(); uploading.GetVersion() == version.GetName() {
		uploading.Upload = nil
	}
}

// getRolloutDigest also knows the content of a rollout that ended during its upload, whose name may have other content now.
func (s *State) getRolloutDigest(rollout *controlv1.Rollout) []byte {
	if upload := rollout.GetUpload(); upload != nil {
		return upload.GetDigest()
	}
	return s.findDigest(rollout.GetVersion())
}
