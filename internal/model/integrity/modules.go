package integrity

import (
	"fmt"
	"slices"
	"strconv"
	"strings"

	"github.com/gulmora/gulmora/internal/model/tensor"
)

// layer is one element of a list such as model.layers.
type layer struct {
	// listName is empty, or ends with a period.
	listName string
	index    int
}

// module is a leaf of a layer's tree of names, such as self_attn.k_proj.
type module struct {
	layer
	// name is empty for the tensors that belong directly to the layer.
	name string
	// tensors have only the last element of their names, and are sorted by it.
	tensors []tensor.Tensor
}

// listLayerModules groups the tensors whose names have an index. It omits the others.
func listLayerModules(tensors []tensor.Tensor) (modules []module) {
	moduleIndexes := map[string]int{}
	for _, t := range tensors {
		separatorOffset := strings.LastIndexByte(t.Name, '.')
		fullName := t.Name[:max(separatorOffset, 0)]
		moduleIndex, isListed := moduleIndexes[fullName]
		if !isListed {
			listName, index, name, hasIndex := cutAtIndex(fullName)
			if !hasIndex {
				continue
			}
			moduleIndex, moduleIndexes[fullName] = len(modules), len(modules)
			modules = append(modules, module{layer: layer{listName, index}, name: name})
		}
		t.Name = t.Name[separatorOffset+1:]
		modules[moduleIndex].tensors = append(modules[moduleIndex].tensors, t)
	}
	for index, m := range modules {
		slices.SortFunc(m.tensors, func(a, b tensor.Tensor) int { return strings.Compare(a.Name, b.Name) })
		modules[index].tensors = slices.CompactFunc(m.tensors, func(a, b tensor.Tensor) bool { return a.Name == b.Name })
	}
	return modules
}

// cutAtIndex splits name at its first element that is a number. before keeps its last period.
func cutAtIndex(name string) (before string, index int, after string, hasIndex bool) {
	for rest := name; rest != ""; {
		element, after, _ := strings.Cut(rest, ".")
		if element != "" && strings.Trim(element, "0123456789") == "" {
			index, err := strconv.Atoi(element)
			return name[:len(name)-len(rest)], index, after, err == nil
		}
		rest = after
	}
	return "", 0, "", false
}

// formatName joins the layer's name and those of elements that are not empty.
func (l layer) formatName(elements ...string) string {
	elements = slices.DeleteFunc(elements, func(element string) bool { return element == "" })
	return strings.Join(append([]string{fmt.Sprint(l.listName, l.index)}, elements...), ".")
}

// describeMissing reports the first of names, or nil if there is none. evidence says why the checkpoint should have it.
func describeMissing(names []string, evidence string) error {
	if len(names) == 0 {
		return nil
	}
	return fmt.Errorf("the checkpoint lacks %q, which %s: export it again", slices.Min(names), evidence)
}
