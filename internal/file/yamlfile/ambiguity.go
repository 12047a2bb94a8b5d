package yamlfile

import (
	"errors"
	"io"
	"reflect"
	"regexp"
	"strings"

	"go.yaml.in/yaml/v4"
)

var (
	leadingZeroPattern = regexp.MustCompile(`^[-+]?0[0-9_]+$`)
	// thousandsPattern matches what some locales write for a multiple of 1,000, and the library converts to an integer.
	thousandsPattern = regexp.MustCompile(`^[-+]?[1-9][0-9]{0,2}\.000$`)
)

// tagAmbiguousScalars marks as strings the scalars that the library would silently
// alter: it reads 010 as 8, and drops null and ~ from a list. A string field then
// receives their text, and any other field reports an error.
func tagAmbiguousScalars(parent *yaml.Node) {
	for _, node := range parent.Content {
		isNullItem := parent.Kind == yaml.SequenceNode && node.ShortTag() == "!!null" && node.Value != ""
		if node.Kind == yaml.ScalarNode && node.Style == 0 && (isNullItem || leadingZeroPattern.MatchString(node.Value)) {
			node.Tag, node.Style = "!!str", yaml.DoubleQuotedStyle
		}
		tagAmbiguousScalars(node)
	}
}

// checkUnambiguous takes a document that target has loaded, and the decoder of the later ones, which must be empty.
func checkUnambiguous(document *yaml.Node, rest *yaml.Decoder, target any) error {
	for {
		var extraDocument any
		switch err := rest.Decode(&extraDocument); {
		case errors.Is(err, io.EOF):
			return checkThousands(document, target)
		case err != nil:
			return err
		case extraDocument != nil:
			return errors.New("found a second YAML document, expected one")
		}
	}
}

// checkThousands refuses 32.000 for an integer field. It finds those fields by loading
// each such scalar with a fraction.
func checkThousands(document *yaml.Node, target any) error {
	nodes := listThousands(document)
	if len(nodes) == 0 {
		return nil
	}
	for _, node := range nodes {
		node.Value += "1"
		defer func() { node.Value = strings.TrimSuffix(node.Value, "1") }()
	}
	err := document.Load(reflect.New(reflect.TypeOf(target).Elem()).Interface())
	loadErrors, isLoadError := errors.AsType[*yaml.LoadErrors](err)
	if !isLoadError {
		return nil
	}
	for _, loadError := range loadErrors.Errors {
		loadError.Message = "a number that ends in .000 is ambiguous: write the integer without a decimal point or separators"
	}
	return loadErrors
}

func listThousands(parent *yaml.Node) (nodes []*yaml.Node) {
	for _, node := range parent.Content {
		if node.ShortTag() == "!!float" && thousandsPattern.MatchString(node.Value) {
			nodes = append(nodes, node)
		}
		nodes = append(nodes, listThousands(node)...)
	}
	return nodes
}
