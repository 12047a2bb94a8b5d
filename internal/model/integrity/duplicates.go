package integrity

import (
	"bytes"
	"cmp"
	"fmt"
	"maps"
	"path"
	"regexp"
	"slices"
	"strconv"

	"github.com/gulmora/gulmora/internal/model/manifest"
	"github.com/gulmora/gulmora/internal/model/tensor"
)

// vLLM loads the shards that this index names. Without it, it loads every file of the first of loadedExtensions that a directory has.
const loadedIndexName = "model.safetensors.index.json"

// comparisonSize is the number of bytes of each tensor that are compared at once.
const comparisonSize = 1 << 20

var (
	loadedExtensions = []string{".safetensors", ".bin", ".pt"}
	// unloadedFilePattern matches a trainer's state.
	unloadedFilePattern = regexp.MustCompile(`(training_args|optimizer|scheduler|scaler)\.(bin|pt)$`)
	// rankPattern captures the rank in one of its groups.
	rankPattern = regexp.MustCompile(`(?i)(?:^|[^a-z])(?:rank|tp)[-_.]?(\d+)|(\d+)-mp\d|^consolidated\.(\d+)`)
)

// storedTensor is a tensor in one file of a model.
type storedTensor struct {
	tensor.Tensor
	fileIndex int
}

// listLoadedFiles takes the indexes of one directory's files by name, and returns those that an engine loads together.
func listLoadedFiles(model manifest.ModelReader, directory map[string]int) (fileIndexes []int, err error) {
	names := slices.Sorted(maps.Keys(directory))
	if index, hasIndex := directory[loadedIndexName]; hasIndex {
		weightMap, err := readWeightMap(model, index)
		if err != nil {
			return nil, err
		}
		shards := slices.Compact(slices.Sorted(maps.Values(weightMap)))
		names = slices.DeleteFunc(names, func(name string) bool { return !slices.Contains(shards, name) })
	}
	for _, extension := range loadedExtensions {
		loaded := slices.DeleteFunc(slices.Clone(names), func(name string) bool { return path.Ext(name) != extension || unloadedFilePattern.MatchString(name) })
		for _, name := range excludeLaterRanks(loaded) {
			fileIndexes = append(fileIndexes, directory[name])
		}
		if len(loaded) > 0 {
			break
		}
	}
	return fileIndexes, nil
}

// excludeLaterRanks keeps only rank 0 of the files of tensor-parallel ranks, which repeat the tensors' names.
// Numbers that do not count from 0 without a gap mean something else, such as the rank of a merged adapter.
func excludeLaterRanks(names []string) []string {
	ranks := map[string]int{}
	for _, name := range names {
		if match := rankPattern.FindStringSubmatch(name); match != nil {
			ranks[name], _ = strconv.Atoi(cmp.Or(match[1:]...))
		}
	}
	distinct := slices.Compact(slices.Sorted(maps.Values(ranks)))
	if len(distinct) == 0 || distinct[len(distinct)-1] != len(distinct)-1 {
		return names
	}
	return slices.DeleteFunc(slices.Clone(names), func(name string) bool { return ranks[name] > 0 })
}

// checkDuplicates fails if an engine would load two values of one tensor. It keeps the later one, and the order of a directory differs between machines.
func checkDuplicates(model manifest.ModelReader, fileIndexes []int, tensors [][]tensor.Tensor) error {
	seen := map[string]storedTensor{}
	for _, fileIndex := range fileIndexes {
		for _, t := range tensors[fileIndex] {
			current := storedTensor{Tensor: t, fileIndex: fileIndex}
			earlier, isRepeated := seen[t.Name]
			if seen[t.Name] = current; !isRepeated || earlier.fileIndex == fileIndex {
				continue
			}
			if isEqual, err := areTensorsEqual(model, earlier, current); err != nil {
				return err
			} else if !isEqual {
				return fmt.Errorf("%q and %q both have tensor %q, and workers could load different values: delete the leftover file, or the tensor from one of them",
					model.Files()[earlier.fileIndex].Path, model.Files()[fileIndex].Path, t.Name)
			}
		}
	}
	return nil
}

// areTensorsEqual is false for tensors of which only the names are known.
func areTensorsEqual(model manifest.ModelReader, first, second storedTensor) (bool, error) {
	if first.Type == "" || first.Type != second.Type || first.Length != second.Length || !slices.Equal(first.Shape, second.Shape) {
		return false, nil
	}
	buffers := [2][]byte{make([]byte, min(first.Length, comparisonSize)), make([]byte, min(first.Length, comparisonSize))}
	for offset := int64(0); offset < first.Length; offset += comparisonSize {
		length := min(first.Length-offset, comparisonSize)
		for index, t := range []storedTensor{first, second} {
			if _, err := (manifest.FileReader{Model: model, FileIndex: t.fileIndex}).ReadAt(buffers[index][:length], t.Offset+offset); err != nil {
				return false, err
			}
		}
		if !bytes.Equal(buffers[0][:length], buffers[1][:length]) {
			return false, nil
		}
	}
	return true, nil
}
