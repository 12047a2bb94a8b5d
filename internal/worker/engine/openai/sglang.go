package openai

import (
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"os/exec"
	"strings"

	"github.com/tidwall/gjson"

	"github.com/gulmora/gulmora/internal/gen/controlv1"
)

const (
	sglangSleepArgument  = "--enable-memory-saver"
	sglangBackupArgument = "--enable-weights-cpu-backup"
)

// sglangSleep names no tags, and so covers the weights, the KV cache and the graphs.
var sglangSleep = &sleepProtocol{
	sleepPath: "/release_memory_occupation", wakePath: "/resume_memory_occupation", resetCachePath: "/flush_cache",
	measureDevices: (*server).queryNVIDIADevices,
}

// queryNVIDIADevices asks the driver, because SGLang reports only what it allocated at its start.
func (s *server) queryNVIDIADevices(ctx context.Context) (devices []deviceUse, _ error) {
	command := exec.CommandContext(ctx, "nvidia-smi", "--query-gpu=uuid,memory.total,memory.used", "--format=csv,noheader,nounits")
	if visible := getVariable(s.config.Environment, "CUDA_VISIBLE_DEVICES"); visible != "" {
		command.Args = append(command.Args, "--id="+visible)
	}
	output, err := command.Output()
	if err != nil {
		return nil, fmt.Errorf("measure the device memory with nvidia-smi: %w", err)
	}
	for line := range strings.Lines(string(output)) {
		var name string
		var capacityMiB, usedMiB int64
		if _, err := fmt.Sscan(strings.ReplaceAll(line, ",", " "), &name, &capacityMiB, &usedMiB); err != nil {
			return nil, fmt.Errorf("parse %q from nvidia-smi: %w", line, err)
		}
		// PyTorch's form of the UUID has no prefix.
		devices = append(devices, deviceUse{Name: strings.TrimPrefix(name, "GPU-"), CapacityBytes: capacityMiB << 20, UsedBytes: usedMiB << 20})
	}
	return devices, nil
}

// takeSGLangFingerprint compares a process with itself. Its tokens are greedy, because SGLang's logprobs include any bias that forces them.
func (s *server) takeSGLangFingerprint(ctx context.Context) (*controlv1.Fingerprint, error) {
	response, err := s.postJSON(ctx, "/weights_checker", []byte(`{"action":"checksum"}`))
	checksum := gjson.Get(response, "per_engine_checksum").Str
	if checksum == "" {
		return nil, fmt.Errorf("/weights_checker: %w", cmp.Or(err, errors.New("the response has no per_engine_checksum")))
	}
	digest := sha256.Sum256([]byte(checksum))
	fingerprint := &controlv1.Fingerprint{ParameterDigest: digest[:], DecodeLogprobCount: fingerprintDecodeCount}
	// logprob_start_len also keeps the prompt from the prefix cache.
	body, err := json.Marshal(map[string]any{
		"input_ids": buildFingerprintPrompt(fingerprintPromptLength), "return_logprob": true, "logprob_start_len": 0,
		"sampling_params": map[string]any{"temperature": 0, "max_new_tokens": 1 + fingerprintDecodeCount, "ignore_eos": true},
	})
	if err == nil {
		response, err = s.postJSON(ctx, "/generate", body)
	}
	if err == nil {
		fingerprint.Logprobs, err = extractLogprobs(gjson.Get(response, "meta_info.[input_token_logprobs.#.0,output_token_logprobs.#.0].@flatten"), fingerprintPromptLength+fingerprintDecodeCount)
	}
	return fingerprint, err
}
