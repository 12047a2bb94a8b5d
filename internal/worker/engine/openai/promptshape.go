package openai

import (
	"strings"

	"github.com/tidwall/gjson"
)

// isOneTextPrompt is false for a batch of prompts, and for images and other content that token IDs do not describe.
// It selects no string that can be long, because gjson would unescape that.
func isOneTextPrompt(members map[string]gjson.Result) bool {
	if prompt := members["prompt"]; prompt.IsArray() {
		if second := prompt.Get("1"); second.Exists() && second.Type != gjson.Number {
			return false
		}
	}
	for _, messages := range []gjson.Result{members["messages"], members["input"]} {
		if !messages.IsArray() {
			continue
		}
		for _, message := range messages.ForEach {
			if message.Get("content.0").Exists() && !hasOnlyText(message.Get("content")) {
				return false
			}
		}
	}
	return true
}

func hasOnlyText(content gjson.Result) bool {
	if !content.IsArray() {
		return true
	}
	for _, part := range content.ForEach {
		if !strings.HasSuffix(part.Get("type").Str, "text") {
			return false
		}
	}
	return true
}
