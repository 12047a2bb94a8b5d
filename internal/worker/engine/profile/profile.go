package profile

import (
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"path"
	"regexp"
	"slices"
	"strings"

	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/model/manifest"
	"github.com/gulmora/gulmora/internal/model/release"
	"github.com/gulmora/gulmora/internal/model/store"
	"github.com/gulmora/gulmora/internal/model/tensor"
)

const (
	commandPart = "the engine's command"
	tensorsPart = "a tensor's name, type or shape"
	// A file above maxReadSize bytes is identified by its blocks' digests, which also depend on the block size.
	maxReadSize = 64 << 20
)

// ignoredPattern matches documents, a trainer's state, and the index of the shards, which every load reads again.
var ignoredPattern = regexp.MustCompile(`(?i)^(.*\.(md|pdf|png|jpe?g|gif|svg)|(readme|licen[cs]e|notice)(\.txt)?|\.git\w+|` +
	`trainer_state\.json|training_args\.bin|[^/]*\.safetensors\.index\.json)$`)

// adapterPattern matches the files from which vLLM loads an adapter. A swap does not reload one.
var adapterPattern = regexp.MustCompile(`^(adapter_model|new_embeddings)`)

// Transformers writes provenanceKeys to configFiles. They do not affect a model.
var (
	configFiles    = []string{"config.json", "generation_config.json"}
	provenanceKeys = []string{"_name_or_path", "transformers_version"}
)

// TemplatePattern matches the files that hold only a chat template.
var TemplatePattern = regexp.MustCompile(`^(chat_template|additional_chat_templates/[^/]+)\.jinja$`)

// DefaultKeys has, by file, the JSON members that only give defaults to requests.
var DefaultKeys = map[string][]string{
	"tokenizer_config.json":  {"chat_template"},
	"generation_config.json": {"do_sample", "eos_token_id", "max_new_tokens", "min_p", "repetition_penalty", "temperature", "top_k", "top_p"},
}

// Profile is immutable. The zero value equals no computed one.
type Profile struct {
	// parts is keyed by a file's path or another name for an operator.
	parts  map[string]core.Digest
	digest core.Digest
	// fullDigest is what digest would be without Options.SwapsDefaults.
	fullDigest core.Digest
}

// Options describe the engine.
type Options struct {
	// Command has the engine's arguments and environment, before any expansion. A file that it names is never ignored.
	Command []string
	// IsOpaqueWeights, unless nil, selects further files that a swap reads again. Only their total size counts.
	IsOpaqueWeights func(path string) bool
	// IgnoredPaths are further files that do not count.
	IgnoredPaths []string
	// SwapsDefaults means that a swap applies the files of TemplatePattern and DefaultKeys as a start does, so that they do not count unless Command names their file.
	SwapsDefaults bool
}

// Compute returns the profile of weights, whose blocks must be staged. Only safetensors
// files at the top level are weights, except an adapter's. Any other file counts with its whole content.
func Compute(weights *store.Version, options Options) (Profile, error) {
	parts := map[string]core.Digest{commandPart: hashStrings(options.Command)}
	// defaultParts has the files of which parts omits something.
	defaultParts := map[string]core.Digest{}
	var tensors []string
	var opaqueBytes int64
	for index, file := range weights.Files() {
		isNamed := slices.ContainsFunc(options.Command, func(argument string) bool { return strings.Contains(argument, "/"+file.Path) })
		if !isNamed && ignoredPattern.MatchString(file.Path) || file.Path == release.FileName || slices.Contains(options.IgnoredPaths, file.Path) {
			continue
		}
		var omittedKeys []string
		if isTemplate := TemplatePattern.MatchString(file.Path); options.SwapsDefaults && !isNamed && (isTemplate || DefaultKeys[file.Path] != nil) {
			digest, err := hashFile(weights, index, nil)
			if err != nil {
				return Profile{}, err
			}
			if defaultParts[file.Path], omittedKeys = digest, DefaultKeys[file.Path]; isTemplate {
				continue
			}
		}
		described, err := describeTensors(weights, index)
		switch {
		case err == nil:
			tensors = append(tensors, described...)
		case !errors.Is(err, tensor.ErrFormat):
			return Profile{}, err
		case options.IsOpaqueWeights != nil && options.IsOpaqueWeights(file.Path):
			opaqueBytes += file.Size
		default:
			if parts[file.Path], err = hashFile(weights, index, omittedKeys); err != nil {
				return Profile{}, err
			}
		}
	}
	slices.Sort(tensors)
	parts[tensorsPart] = hashStrings(append(tensors, fmt.Sprint(opaqueBytes)))
	fullParts := maps.Clone(parts)
	maps.Copy(fullParts, defaultParts)
	return Profile{parts, hashParts(parts), hashParts(fullParts)}, nil
}

func hashParts(parts map[string]core.Digest) core.Digest {
	var described []string
	for _, name := range slices.Sorted(maps.Keys(parts)) {
		described = append(described, name, parts[name].String())
	}
	return hashStrings(described)
}

// describeTensors returns tensor.ErrFormat for a file that is not weights.
func describeTensors(weights *store.Version, fileIndex int) (described []string, err error) {
	file := weights.Files()[fileIndex]
	if path.Ext(file.Path) != ".safetensors" || path.Dir(file.Path) != "." || adapterPattern.MatchString(file.Path) {
		return nil, tensor.ErrFormat
	}
	tensors, err := tensor.ReadHeader(manifest.FileReader{Model: weights, FileIndex: fileIndex}, file.Size)
	for _, found := range tensors {
		described = append(described, fmt.Sprintf("%q %v %v", found.Name, found.Type, found.Shape))
	}
	return described, err
}

func hashFile(weights *store.Version, fileIndex int, omittedKeys []string) (core.Digest, error) {
	file := weights.Files()[fileIndex]
	if file.Size > maxReadSize {
		return weights.Manifest().HashFile(fileIndex), nil
	}
	content, err := weights.ReadFile(file.Path)
	if err != nil {
		return core.Digest{}, err
	}
	if slices.Contains(configFiles, file.Path) {
		omittedKeys = slices.Concat(omittedKeys, provenanceKeys)
	}
	if len(omittedKeys) > 0 {
		var members map[string]json.RawMessage
		if parseErr := json.Unmarshal(content, &members); parseErr == nil {
			maps.DeleteFunc(members, func(key string, _ json.RawMessage) bool { return slices.Contains(omittedKeys, key) })
			content, err = json.Marshal(members)
		}
	}
	return sha256.Sum256(content), err
}

func hashStrings(values []string) core.Digest { return sha256.Sum256(fmt.Appendf(nil, "%q", values)) }

// Digest is equal exactly for equal profiles.
func (p Profile) Digest() core.Digest { return p.digest }

// FullDigest also covers the chat template and the generation defaults.
func (p Profile) FullDigest() core.Digest { return p.fullDigest }

// HasSameDefaults reports whether a swap to next, which equals p, keeps the chat template and the generation defaults.
func (p Profile) HasSameDefaults(next Profile) bool { return p.fullDigest == next.fullDigest }

// DescribeDifference names a part in which next differs from p, or returns "" if they are equal.
func (p Profile) DescribeDifference(next Profile) string {
	for _, name := range slices.Concat(slices.Sorted(maps.Keys(next.parts)), slices.Sorted(maps.Keys(p.parts))) {
		if p.parts[name] != next.parts[name] {
			return name + " differs"
		}
	}
	return ""
}
