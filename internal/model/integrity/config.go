package integrity

import (
	"net/http"
	"path"
	"regexp"

	"github.com/tidwall/gjson"

	"github.com/gulmora/gulmora/internal/model/manifest"
	"github.com/gulmora/gulmora/internal/model/tensor"
)

const (
	configFileName = "config.json"
	// poolingFileName marks a model of Sentence Transformers, which needs no outputModule.
	poolingFileName = "modules.json"
)

// nonWeightsFilePattern matches the binary files that a trainer or a download writes besides the weights.
var nonWeightsFilePattern = regexp.MustCompile(
	`(?i)(^|/)((training_args|optimizer|scheduler|scaler|rng_state|random_states)[^/]*\.(bin|pth?|pkl)|(tokenizer|spiece|sentencepiece)[^/]*|events\.out\.tfevents[^/]*)$`)

// modelConfig describes the model in one directory. The zero value has no settings.
type modelConfig struct {
	content   []byte
	isPooling bool
}

// readConfig takes the indexes of one directory's files by name.
func readConfig(model manifest.ModelReader, directory map[string]int) (config modelConfig, err error) {
	_, config.isPooling = directory[poolingFileName]
	if index, hasConfig := directory[configFileName]; hasConfig && model.Files()[index].Size <= maxIndexSize {
		config.content, err = manifest.ReadFile(model, index)
	}
	return config, err
}

// getSetting accepts the Infinity that Python writes, unlike encoding/json.
func (c modelConfig) getSetting(key string) gjson.Result { return gjson.GetBytes(c.content, key) }

// getArchitecture returns the model's class in Transformers, or "".
func (c modelConfig) getArchitecture() string { return c.getSetting("architectures.0").Str }

// findDirectoriesWithWeights assigns each file that may have weights to the nearest directory above it with a config.json.
func findDirectoriesWithWeights(model manifest.ModelReader, directories map[string]map[string]int, tensors [][]tensor.Tensor) map[string]bool {
	hasWeights := map[string]bool{}
	for index, file := range model.Files() {
		owner := path.Dir(file.Path)
		for ; owner != "."; owner = path.Dir(owner) {
			if _, hasConfig := directories[owner][configFileName]; hasConfig {
				break
			}
		}
		hasWeights[owner] = hasWeights[owner] || mayHaveWeights(model, index, tensors[index])
	}
	return hasWeights
}

// mayHaveWeights takes the result of checkFile. It is true for any binary file of an unknown format.
func mayHaveWeights(model manifest.ModelReader, fileIndex int, tensors []tensor.Tensor) bool {
	file := model.Files()[fileIndex]
	switch {
	case file.Size == 0 || nonWeightsFilePattern.MatchString(file.Path):
		return false
	case tensorFilePattern.MatchString(file.Path) && tensors != nil:
		return len(tensors) > 0
	case weightsFilePattern.MatchString(file.Path):
		return true
	}
	prefix, err := model.ReadExtent(manifest.Extent{FileIndex: fileIndex, Length: int(min(file.Size, prefixSize))}, make([]byte, prefixSize))
	switch http.DetectContentType(prefix) {
	case "application/octet-stream", "application/zip", "application/x-gzip":
		return true
	default:
		return err != nil // The hashing reports that error.
	}
}
