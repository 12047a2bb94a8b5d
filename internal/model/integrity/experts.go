package integrity

import (
	"fmt"
	"slices"
	"strings"

	"github.com/gulmora/gulmora/internal/model/tensor"
)

// maxFormatCount bounds the work for each module. No quantization has that many formats for one.
const maxFormatCount = 16

// unquantizedTypes need no scale. PyTorch files have no known types.
var unquantizedTypes = []tensor.Type{"", tensor.BF16, tensor.F16, tensor.F32, "F64"}

// formatSet has the distinct combinations of tensor names and types among modules of one purpose.
type formatSet [][]tensor.Tensor

func (s formatSet) addFormat(tensors []tensor.Tensor) formatSet {
	if len(s) == maxFormatCount || slices.ContainsFunc(s, func(format []tensor.Tensor) bool { return slices.EqualFunc(format, tensors, haveEqualRole) }) {
		return s
	}
	return append(s, tensors)
}

// listMissing returns the names of the further tensors of each format that has all of tensors.
func (s formatSet) listMissing(tensors []tensor.Tensor) (names []string) {
	for _, format := range s {
		if len(format) <= len(tensors) {
			continue
		}
		var further []string
		rest := tensors
		for _, t := range format {
			if len(rest) > 0 && haveEqualRole(rest[0], t) {
				rest = rest[1:]
			} else {
				further = append(further, t.Name)
			}
		}
		if len(rest) == 0 {
			names = append(names, further...)
		}
	}
	return names
}

func haveEqualRole(a, b tensor.Tensor) bool { return a.Name == b.Name && a.Type == b.Type }

// expertList is the experts of one layer.
type expertList struct {
	layer
	// name ends with a period.
	name string
}

// checkExperts reports an expert that lacks a module or a tensor of another one in its layer. Engines load all of them into
// one parameter. An expert in another format, such as an unquantized one, passes.
func checkExperts(modules []module) error {
	formats, experts := map[expertList]map[string]formatSet{}, map[expertList]map[int]map[string][]tensor.Tensor{}
	for _, m := range modules {
		listName, expertIndex, name, hasIndex := cutAtIndex(m.name)
		if !hasIndex || !strings.HasSuffix(listName, "experts.") {
			continue
		}
		list := expertList{m.layer, listName}
		if experts[list] == nil {
			formats[list], experts[list] = map[string]formatSet{}, map[int]map[string][]tensor.Tensor{}
		}
		if experts[list][expertIndex] == nil {
			experts[list][expertIndex] = map[string][]tensor.Tensor{}
		}
		formats[list][name], experts[list][expertIndex][name] = formats[list][name].addFormat(m.tensors), m.tensors
	}
	var missingNames []string
	for list, listExperts := range experts {
		if len(formats[list]) > maxFormatCount {
			continue
		}
		for expertIndex, expertModules := range listExperts {
			for name, moduleFormats := range formats[list] {
				for _, tensorName := range moduleFormats.listMissing(expertModules[name]) {
					missingNames = append(missingNames, list.formatName(fmt.Sprint(list.name, expertIndex), name, tensorName))
				}
			}
		}
	}
	return describeMissing(missingNames, "other experts of that layer have")
}

// checkScales reports a quantized module that lacks a scale of its weights, although another layer has one in the same format.
func checkScales(modules []module) error {
	formats := map[[2]string]formatSet{}
	for _, m := range modules {
		key := [2]string{m.listName, m.name}
		formats[key] = formats[key].addFormat(m.tensors)
	}
	var missingNames []string
	for _, m := range modules {
		if !slices.ContainsFunc(m.tensors, func(t tensor.Tensor) bool { return !slices.Contains(unquantizedTypes, t.Type) }) {
			continue
		}
		for _, name := range formats[[2]string{m.listName, m.name}].listMissing(m.tensors) {
			if strings.Contains(name, "scale") && !optionalTensorPattern.MatchString(name) {
				missingNames = append(missingNames, m.formatName(m.name, name))
			}
		}
	}
	return describeMissing(missingNames, "other layers in that format have")
}
