package engine

import (
	"bytes"
	"slices"

	"github.com/tidwall/gjson"
)

const (
	choicePath         = "choices.0."
	completionTextPath = choicePath + "text"
	deltaPath          = choicePath + "delta."
	contentPath        = deltaPath + "content"
	argumentsPath      = deltaPath + "tool_calls.0.function.arguments"
)

func isAnswerPath(textPath string) bool {
	return textPath == contentPath || textPath == completionTextPath
}

// findTextPath returns the path, in its chunk, of the text of choice, or "" if
// it has none. isOnlyText means that no other part of choice describes its tokens,
// so that joining the text of two such chunks loses nothing.
func findTextPath(choice gjson.Result, field *TokenIDField) (textPath string, isOnlyText bool) {
	isOnlyText = true
	for name, value := range choice.ForEach {
		switch {
		case value.Type == gjson.Null || name.Str == "index" || field.isAddedMember(name.Str):
		case name.Str == "text":
			textPath = completionTextPath
		case name.Str == "delta":
			var isOnlyDeltaText bool
			textPath, isOnlyDeltaText = findDeltaTextPath(value)
			isOnlyText = isOnlyText && isOnlyDeltaText
		default:
			isOnlyText = false
		}
	}
	return textPath, isOnlyText
}

func findDeltaTextPath(delta gjson.Result) (textPath string, isOnlyText bool) {
	hasText := false
	for name, value := range delta.ForEach {
		switch isText := value.Type == gjson.String && (name.Str == "content" || name.Str == "reasoning_content" || name.Str == "reasoning"); {
		case value.Type == gjson.Null || name.Str == "role" || value.Raw == "[]" || isText && hasText && value.Str == "":
		case name.Str == "tool_calls" && !hasText && hasOnlyArguments(value):
			textPath, hasText = argumentsPath, true
		case isText && !hasText:
			textPath, hasText = deltaPath+name.Str, value.Str != ""
		default:
			return "", false
		}
	}
	return textPath, true
}

// hasOnlyArguments reports whether toolCalls is one call that continues its arguments.
func hasOnlyArguments(toolCalls gjson.Result) bool {
	calls := toolCalls.Array()
	if len(calls) != 1 || calls[0].Get("function.arguments").Type != gjson.String {
		return false
	}
	hasOnlyMembers := func(object gjson.Result, names ...string) bool {
		for name, value := range object.ForEach {
			if value.Type != gjson.Null && !slices.Contains(names, name.Str) {
				return false
			}
		}
		return true
	}
	return hasOnlyMembers(calls[0], "index", "function") && hasOnlyMembers(calls[0].Get("function"), "arguments")
}

// eventPattern matches the data prefix + TEXT + middle + VALUE + suffix, in which
// TEXT is the inside of a JSON string and VALUE is that of a TokenIDField, or
// empty. The zero value matches nothing.
type eventPattern struct{ prefix, middle, suffix []byte }

// newEventPattern returns the pattern of chunk, whose text is at textPath. It
// returns the zero value unless chunk has that text and then field, if there is one.
func newEventPattern(chunk gjson.Result, textPath string, field *TokenIDField) eventPattern {
	text := chunk.Get(textPath)
	textEnd, value := text.Index+len(text.Raw)-len(`"`), gjson.Result{Index: len(chunk.Raw)}
	if field != nil && (!field.IsOptional || chunk.Get(choicePath+field.Name).Exists()) {
		value = chunk.Get(choicePath + field.Name)
	}
	if text.Type != gjson.String || value.Index <= textEnd {
		return eventPattern{}
	}
	data := []byte(chunk.Raw)
	return eventPattern{prefix: data[:text.Index+len(`"`)], middle: data[textEnd:value.Index], suffix: data[value.Index+len(value.Raw):]}
}

func (p *eventPattern) match(data []byte) (text, value []byte, isMatch bool) {
	data, isMatch = bytes.CutPrefix(data, p.prefix)
	if !isMatch || p.prefix == nil {
		return nil, nil, false
	}
	textSize := 0
	for ; textSize < len(data)-1 && data[textSize] != '"' && data[textSize] >= ' '; textSize++ {
		if data[textSize] == '\\' {
			textSize++
		}
	}
	value, hasMiddle := bytes.CutPrefix(data[textSize:], p.middle)
	value, hasSuffix := bytes.CutSuffix(value, p.suffix)
	return data[:textSize], value, hasMiddle && hasSuffix
}
