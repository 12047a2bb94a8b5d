package integrity

import (
	"cmp"
	"hash/maphash"
	"regexp"
	"slices"
	"strings"

	"github.com/gulmora/gulmora/internal/model/tensor"
)

var (
	// weightNames are the tensors that a layer needs if its equals have them. Any other one only tells layers apart, as a routing table does.
	weightNames = []string{"weight", "bias", "qweight", "qzeros", "scales", "weight_packed", "weight_scale", "weight_scale_inv"}
	// optionalTensorPattern matches the tensors that a quantization may give to only some layers.
	optionalTensorPattern = regexp.MustCompile(`input|^act|output|pre_quant|g_idx|^(q|k|v|kv|prob)_(scale|zero_point)$`)
	// projectionPattern matches the modules of attention and of an MLP. An architecture can omit several from a layer, but not one alone.
	projectionPattern = regexp.MustCompile(`^((q|k|v|o|qkv|gate|up|down|gate_up)_proj|w[qkvo123])$`)
)

// block is a layer, or only its child with blockName, such as self_attn.
type block struct {
	layer
	blockName string
}

// checkLayers reports a layer that equals another in the names, types and shapes of its tensors, except that it lacks one module or one tensor. Engines leave
// that memory uninitialized. Unless the part is a projection, it may belong to the architecture: if several layers lack it, or the first or the last.
// A layer that has no equal, such as the only dense one, can still have a block that equals another's except for a projection.
func checkLayers(modules []module) error {
	hashes := hashTensors(modules)
	return cmp.Or(compareLayers(modules, hashes, false), compareLayers(modules, hashes, true))
}

// hashTensors returns a hash for each tensor of each module. It is independent of the layer's index, and 0 for an optional tensor.
func hashTensors(modules []module) [][]uint64 {
	hashes, seed, isOptional := make([][]uint64, len(modules)), maphash.MakeSeed(), map[string]bool{}
	for index, m := range modules {
		hashes[index] = make([]uint64, len(m.tensors))
		for tensorIndex, t := range m.tensors {
			if _, isKnown := isOptional[t.Name]; !isKnown {
				isOptional[t.Name] = optionalTensorPattern.MatchString(t.Name)
			}
			if isOptional[t.Name] {
				continue
			}
			var hash maphash.Hash
			hash.SetSeed(seed)
			maphash.WriteComparable(&hash, [...]string{m.listName, m.name, t.Name, string(t.Type)})
			for _, dimension := range t.Shape {
				maphash.WriteComparable(&hash, dimension)
			}
			hashes[index][tensorIndex] = hash.Sum64()
		}
	}
	return hashes
}

func compareLayers(modules []module, hashes [][]uint64, comparesBlocks bool) error {
	// A signature is the sum of the tensors' hashes, so subtracting a part's gives that of the block without it.
	signatures, moduleSignatures, lastIndexes := map[block]uint64{}, make([]uint64, len(modules)), map[string]int{}
	for index, m := range modules {
		for _, hash := range hashes[index] {
			moduleSignatures[index] += hash
		}
		signatures[m.getBlock(comparesBlocks)] += moduleSignatures[index]
		lastIndexes[m.listName] = max(lastIndexes[m.listName], m.index)
	}
	indexesBySignature := map[uint64][]int{}
	for owner, signature := range signatures {
		if signature != 0 {
			indexesBySignature[signature] = append(indexesBySignature[signature], owner.index)
		}
	}
	var missingNames []string
	for index, m := range modules {
		checkPart := func(tensorName string, partSignature uint64) {
			indexes := indexesBySignature[signatures[m.getBlock(comparesBlocks)]-partSignature]
			isOnlyInnerLayer := !comparesBlocks && len(indexes) == 1 && indexes[0] > 0 && indexes[0] < lastIndexes[m.listName]
			if isOnlyInnerLayer || len(indexes) > 0 && projectionPattern.MatchString(m.name[strings.LastIndexByte(m.name, '.')+1:]) {
				missingNames = append(missingNames, layer{m.listName, slices.Min(indexes)}.formatName(m.name, tensorName))
			}
		}
		if m.name != "" && slices.ContainsFunc(m.tensors, isWeight) {
			checkPart("", moduleSignatures[index])
			for tensorIndex, t := range m.tensors {
				if isWeight(t) {
					checkPart(t.Name, hashes[index][tensorIndex])
				}
			}
		}
	}
	return describeMissing(missingNames, "its otherwise equal layers have")
}

func isWeight(t tensor.Tensor) bool { return slices.Contains(weightNames, t.Name) }

func (m module) getBlock(comparesBlocks bool) block {
	if !comparesBlocks {
		return block{layer: m.layer}
	}
	blockName, _, _ := strings.Cut(m.name, ".")
	return block{m.layer, blockName}
}
