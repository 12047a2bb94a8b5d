package integrity

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"path"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"github.com/gulmora/gulmora/internal/model/manifest"
	"github.com/gulmora/gulmora/internal/model/tensor"
)

const maxIndexSize = 256 << 20

var (
	// errTensorNotStored is only a suspicion, because a tool that prunes a model may leave its index as it was.
	errTensorNotStored = errors.New("no shard has it")
	// indexPattern allows a variant, as in model.safetensors.index.fp16.json.
	indexPattern = regexp.MustCompile(weightsExtensions + `\.(?i:index(\.\w+)?\.json)$`)
	// numberedShardPattern captures the stem, the shard's number, the rest, and in it the shard count.
	numberedShardPattern = regexp.MustCompile(`^(.*[-_])(\d{1,6})(-of-(\d{1,6})(?:\.\w+)?` + weightsExtensions + `)$`)
)

// shardChecker compares the files of a model with those that its indexes and its shards' names imply.
type shardChecker struct {
	// tensors has the result of checkFile for every file, by path.
	tensors map[string][]tensor.Tensor
	// isIndexed has the shards that an index names.
	isIndexed map[string]bool
}

// findMissingShards takes the result of checkFile for each file of model.
func findMissingShards(model manifest.ModelReader, tensors [][]tensor.Tensor) (defects, suspicions []error) {
	c := shardChecker{tensors: map[string][]tensor.Tensor{}, isIndexed: map[string]bool{}}
	for index, file := range model.Files() {
		c.tensors[file.Path] = tensors[index]
	}
	for index, file := range model.Files() {
		if !indexPattern.MatchString(file.Path) {
			continue
		}
		weightMap, err := readWeightMap(model, index)
		if err == nil {
			err = c.checkIndex(file.Path, weightMap)
		}
		if errors.Is(err, errTensorNotStored) {
			suspicions = append(suspicions, fmt.Errorf("%q: %w", file.Path, err))
		} else if err != nil {
			defects = append(defects, fmt.Errorf("%q: %w", file.Path, err))
		}
	}
	return append(defects, c.checkNumberedShards(model.Files())...), suspicions
}

// readWeightMap returns the shard of each tensor, by the tensor's name.
func readWeightMap(model manifest.ModelReader, fileIndex int) (map[string]string, error) {
	if size := model.Files()[fileIndex].Size; size > maxIndexSize {
		return nil, fmt.Errorf("the index has %d bytes, above the limit of %d", size, maxIndexSize)
	}
	content, err := manifest.ReadFile(model, fileIndex)
	if err != nil {
		return nil, err
	}
	var index struct {
		WeightMap map[string]string `json:"weight_map"`
	}
	if err := json.Unmarshal(bytes.TrimPrefix(content, []byte("\uFEFF")), &index); err != nil {
		return nil, fmt.Errorf("the index is truncated or malformed: %w", err)
	}
	return index.WeightMap, nil
}

func (c shardChecker) checkIndex(indexPath string, weightMap map[string]string) error {
	shards := slices.Compact(slices.Sorted(maps.Values(weightMap)))
	var missing []string
	isStored, hasOpaqueShard := map[string]bool{}, false
	for _, shard := range shards {
		shardPath := path.Join(path.Dir(indexPath), shard)
		tensors, exists := c.tensors[shardPath]
		if !exists {
			missing = append(missing, shardPath)
		}
		c.isIndexed[shardPath], hasOpaqueShard = true, hasOpaqueShard || tensors == nil || len(tensors) > 0 && tensors[0].Type == ""
		for _, t := range tensors {
			isStored[t.Name] = true
		}
	}
	switch {
	case len(missing) == len(shards) && c.isSuperseded(indexPath):
		return nil
	case len(missing) > 0:
		return fmt.Errorf("the index names %q, which is missing (missing shards: %d of %d): restore it, or delete an index that is not in use",
			missing[0], len(missing), len(shards))
	case hasOpaqueShard:
		return nil
	}
	for _, name := range slices.Sorted(maps.Keys(weightMap)) {
		if !isStored[name] {
			return fmt.Errorf("the index names tensor %q in %q, but %w", name, weightMap[name], errTensorNotStored)
		}
	}
	return nil
}

// isSuperseded reports whether a PyTorch index has safetensors beside it. Engines prefer
// those, so downloads often take every JSON file but none of the PyTorch shards.
func (c shardChecker) isSuperseded(indexPath string) bool {
	if strings.Contains(path.Base(indexPath), ".safetensors.") {
		return false
	}
	for filePath := range c.tensors {
		if path.Dir(filePath) == path.Dir(indexPath) && path.Ext(filePath) == ".safetensors" {
			return true
		}
	}
	return false
}

// checkNumberedShards requires each series, such as NAME-00001-of-00003.gguf, to be complete unless an index describes it.
func (c shardChecker) checkNumberedShards(files []manifest.File) (problems []error) {
	isChecked := map[[2]string]bool{}
	for _, file := range files {
		match := numberedShardPattern.FindStringSubmatch(file.Path)
		if match == nil || c.isIndexed[file.Path] || isChecked[[2]string{match[1], match[3]}] {
			continue
		}
		stem, digits, suffix := match[1], match[2], match[3]
		isChecked[[2]string{stem, suffix}] = true
		shardCount, _ := strconv.Atoi(match[4])
		// Files are sorted, so a series that counts from 0 has that number here.
		firstNumber, _ := strconv.Atoi(digits)
		firstNumber = min(firstNumber, 1)
		for number := firstNumber; number < firstNumber+shardCount; number++ {
			if !c.hasShard(stem, number, len(digits), suffix) {
				problems = append(problems, fmt.Errorf("%q is missing, although %q is a shard of the same series", formatShardPath(stem, number, len(digits), suffix), file.Path))
				break
			}
		}
	}
	return problems
}

// hasShard accepts a number with or without leading zeros.
func (c shardChecker) hasShard(stem string, number, digitCount int, suffix string) bool {
	_, hasPadded := c.tensors[formatShardPath(stem, number, digitCount, suffix)]
	_, hasUnpadded := c.tensors[formatShardPath(stem, number, 1, suffix)]
	return hasPadded || hasUnpadded
}

func formatShardPath(stem string, number, digitCount int, suffix string) string {
	return fmt.Sprintf("%s%0*d%s", stem, digitCount, number, suffix)
}
