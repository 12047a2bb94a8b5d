// Package yamlfile reads and writes the YAML files that users edit.
package yamlfile

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"os"
	"strings"

	"github.com/google/renameio/v2"
	"go.yaml.in/yaml/v4"
)

// Load reads the file at path with Decode. Its errors name the file.
func Load(path string, target any) error {
	content, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	if err := Decode(content, target); err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	return nil
}

// Decode overwrites the defaults in target with one YAML document, then calls
// target's Validate method if it has one. Unknown and repeated keys are errors.
func Decode(content []byte, target any) error {
	return decodeDocument(content, target, addKeysToMessages, checkUnambiguous)
}

// DecodeStored is Decode for content that an earlier release has accepted, and that cannot be edited. It
// reads only the first document, and reads 32.000 as 32.
func DecodeStored(content []byte, target any) error {
	return decodeDocument(content, target, addKeysToMessages, func(*yaml.Node, *yaml.Decoder, any) error { return nil })
}

// decodeDocument returns the result of locateErrors if the library rejects keys or values.
// checkDocument gets the valid first document, and the decoder of the rest.
func decodeDocument(content []byte, target any, locateErrors func(*yaml.Node, *yaml.LoadErrors) error, checkDocument func(*yaml.Node, *yaml.Decoder, any) error) error {
	decoder := yaml.NewDecoder(bytes.NewReader(content))
	var document yaml.Node
	err := decoder.Decode(&document)
	if err == nil {
		tagAmbiguousScalars(&document)
		err = document.Load(target, yaml.WithKnownFields())
	}
	if err == nil {
		err = checkDocument(&document, decoder, target)
	}
	if loadErrors, isLoadError := errors.AsType[*yaml.LoadErrors](err); isLoadError {
		for _, loadError := range loadErrors.Errors {
			loadError.Message = strings.Replace(loadError.Message, "into time.Duration", "into a duration such as 500ms, 90s or 2h", 1)
		}
		return locateErrors(&document, loadErrors)
	}
	if err != nil && !errors.Is(err, io.EOF) {
		return err
	}
	if validator, ok := target.(interface{ Validate() error }); ok {
		return validator.Validate()
	}
	return nil
}

// addKeysToMessages names the key of each invalid value. The library names only its line and a Go type.
func addKeysToMessages(document *yaml.Node, loadErrors *yaml.LoadErrors) error {
	keysByPosition := map[[2]int]string{}
	var indexKeys func(parent *yaml.Node)
	indexKeys = func(parent *yaml.Node) {
		for index, node := range parent.Content {
			if parent.Kind == yaml.MappingNode && index%2 == 1 && node.Kind == yaml.ScalarNode {
				keysByPosition[[2]int{node.Line, node.Column}] = parent.Content[index-1].Value
			}
			indexKeys(node)
		}
	}
	indexKeys(document)
	for _, loadError := range loadErrors.Errors {
		if key, isValue := keysByPosition[[2]int{loadError.Mark.Line, loadError.Mark.Column}]; isValue {
			loadError.Message = key + ": " + loadError.Message
		}
	}
	return loadErrors
}

// DecodeGenerated is Decode for content that the user has not seen. Its errors
// quote the invalid lines, because their numbers match no file.
func DecodeGenerated(content []byte, target any) error {
	return decodeDocument(content, target, func(_ *yaml.Node, loadErrors *yaml.LoadErrors) error {
		lines := bytes.Split(content, []byte("\n"))
		var problems []error
		for _, loadError := range loadErrors.Errors {
			problems = append(problems, fmt.Errorf("%q: %s", bytes.TrimSpace(lines[max(loadError.Mark.Line-1, 0)]), loadError.Message))
		}
		return errors.Join(problems...)
	}, checkUnambiguous)
}

// Encode returns value as a YAML document.
func Encode(value any) ([]byte, error) {
	var content bytes.Buffer
	encoder := yaml.NewEncoder(&content)
	encoder.SetIndent(2)
	err := errors.Join(encoder.Encode(value), encoder.Close())
	return content.Bytes(), err
}

// Save atomically replaces the file at path with value.
func Save(path string, value any) error {
	content, err := Encode(value)
	if err != nil {
		return fmt.Errorf("encode %s: %w", path, err)
	}
	return renameio.WriteFile(path, content, 0o644)
}
