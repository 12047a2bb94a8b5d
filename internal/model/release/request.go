package release

import (
	"encoding/json"
	"fmt"
	"strings"

	"go.yaml.in/yaml/v4"
)

const maxRequestDepth = 100

// Request is a request body in JSON. The file has it in YAML, whose key order
// and scalar text are kept, because both reach the model's prompt.
type Request []byte

// UnmarshalYAML converts a mapping to JSON.
func (r *Request) UnmarshalYAML(node *yaml.Node) error { return r.appendNode(node, 0) }

// HasField reports whether the body is an object with the named field.
func (r Request) HasField(name string) bool {
	var fields map[string]json.RawMessage
	err := json.Unmarshal(r, &fields)
	return err == nil && fields[name] != nil
}

func (r *Request) appendNode(node *yaml.Node, depth int) error {
	if len(*r) > maxFileSize || depth > maxRequestDepth {
		return fmt.Errorf("request exceeds %d bytes or %d levels", maxFileSize, maxRequestDepth)
	}
	switch tag := node.ShortTag(); {
	case node.Kind == yaml.AliasNode:
		return r.appendNode(node.Alias, depth+1)
	case node.Kind == yaml.MappingNode:
		return r.appendObject(node.Content, depth+1)
	case node.Kind == yaml.SequenceNode:
		return r.appendArray(node.Content, depth+1)
	case tag == "!!null":
		*r = append(*r, "null"...)
	case tag == "!!bool" || tag == "!!int" || tag == "!!float":
		literal := []byte(strings.ToLower(node.Value))
		if !json.Valid(literal) {
			return fmt.Errorf("line %d: %s is not a JSON number: rewrite or quote it", node.Line, node.Value)
		}
		*r = append(*r, literal...)
	default:
		r.appendString(node.Value)
	}
	return nil
}

func (r *Request) appendString(text string) {
	encoded, _ := json.Marshal(text)
	*r = append(*r, encoded...)
}

func (r *Request) appendArray(items []*yaml.Node, depth int) error {
	*r = append(*r, '[')
	for index, item := range items {
		if index > 0 {
			*r = append(*r, ',')
		}
		if err := r.appendNode(item, depth); err != nil {
			return err
		}
	}
	*r = append(*r, ']')
	return nil
}

func (r *Request) appendObject(keysAndValues []*yaml.Node, depth int) error {
	*r = append(*r, '{')
	isPresent := map[string]bool{}
	for index := 0; index < len(keysAndValues); index += 2 {
		key := keysAndValues[index]
		if key.Kind != yaml.ScalarNode || key.ShortTag() == "!!merge" || isPresent[key.Value] {
			return fmt.Errorf("line %d: key %q of a request must be a plain string that occurs once", key.Line, key.Value)
		}
		isPresent[key.Value] = true
		if index > 0 {
			*r = append(*r, ',')
		}
		r.appendString(key.Value)
		*r = append(*r, ':')
		if err := r.appendNode(keysAndValues[index+1], depth); err != nil {
			return err
		}
	}
	*r = append(*r, '}')
	return nil
}
