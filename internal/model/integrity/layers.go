package integrity

import (
	"cmp"
	"fmt"
	"hash/maphash"
	"maps"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"github.com/gulmora/gulmora/internal/model/tensor"
)

var (
	// layerTensorPattern captures the name of a list of layers, the index in it, the module and the tensor. It
	// omits tensors such as input_scale and g_idx, because a quantization may give them to only some layers.
	layerTensorPattern = regexp.MustCompile(`^((?:.*?\.)??)(\d{1,6})\.(.+)\.(weight|bias|qweight|qzeros|scales|weight_packed|weight_scale|weight_scale_inv)$`)
	// projectionPattern matches the modules of attention and of an MLP. An architecture can omit several from a layer, but not one alone.
	projectionPattern = regexp.MustCompile(`(^|\.)((q|k|v|o|qkv|gate|up|down|gate_up)_proj|w[qkvo123])$`)
)

// layer is one element of a list such as model.layers, or only its block with blockName, such as self_attn.
type layer struct {
	listName, blockName string
	index               int
}

// layerPart is one module of a layer, or one tensor of that module.
type layerPart struct {
	layer
	module, tensorName string
}

// checkLayers reports a layer that equals another in the names, types and shapes of its tensors, except that it lacks one module or one tensor. Engines leave
// that memory uninitialized. Unless the part is a projection, it may belong to the architecture: if several layers lack it, or the first or the last.
// A layer that has no equal, such as the only dense one, can still have a block that equals another's except for a projection.
func checkLayers(tensors []tensor.Tensor) error {
	return cmp.Or(compareLayers(tensors, false), compareLayers(tensors, true))
}

func compareLayers(tensors []tensor.Tensor, comparesBlocks bool) error {
	// A signature is the sum of the tensors' hashes, so subtracting a part's gives that of the layer without it.
	layerSignatures, partSignatures, lastIndexes := map[layer]uint64{}, map[layerPart]uint64{}, map[string]int{}
	seed := maphash.MakeSeed()
	for _, t := range tensors {
		match := layerTensorPattern.FindStringSubmatch(t.Name)
		if match == nil {
			continue
		}
		index, _ := strconv.Atoi(match[2])
		owner, module, tensorName := layer{listName: match[1], index: index}, match[3], match[4]
		if comparesBlocks {
			owner.blockName, _, _ = strings.Cut(module, ".")
		}
		hash := maphash.String(seed, fmt.Sprintln(owner.listName, module, tensorName, t.Type, t.Shape))
		if _, isDuplicate := partSignatures[layerPart{owner, module, tensorName}]; isDuplicate {
			continue
		}
		layerSignatures[owner] += hash
		partSignatures[layerPart{owner, module, ""}] += hash
		partSignatures[layerPart{owner, module, tensorName}] = hash
		lastIndexes[owner.listName] = max(lastIndexes[owner.listName], index)
	}
	indexesBySignature := map[uint64][]int{}
	for owner, signature := range layerSignatures {
		indexesBySignature[signature] = append(indexesBySignature[signature], owner.index)
	}
	missingNames := map[string]bool{}
	for part, signature := range partSignatures {
		indexes := indexesBySignature[layerSignatures[part.layer]-signature]
		isOnlyInnerLayer := !comparesBlocks && len(indexes) == 1 && indexes[0] > 0 && indexes[0] < lastIndexes[part.listName]
		if isOnlyInnerLayer || len(indexes) > 0 && projectionPattern.MatchString(part.module) {
			missingNames[part.formatName(slices.Min(indexes))] = true
		}
	}
	if len(missingNames) > 0 {
		return fmt.Errorf("the checkpoint lacks %q, which its otherwise equal layers have: export it again", slices.Min(slices.Collect(maps.Keys(missingNames))))
	}
	return nil
}

// formatName returns the part's name in the layer with index.
func (p layerPart) formatName(index int) string {
	name := fmt.Sprint(p.listName, index, ".", p.module)
	if p.tensorName != "" {
		name += "." + p.tensorName
	}
	return name
}
