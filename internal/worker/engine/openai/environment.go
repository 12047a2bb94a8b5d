package openai

import (
	"os"
	"slices"
	"strings"
)

const pythonPathPrefix = "PYTHONPATH="

// defaultEnvironment stops llama-server from mapping the model's file, where a
// write to the disk would change the running model. The arguments for that differ
// between its versions and an unknown one is fatal, whereas it ignores an unknown variable.
// TZ gives the chat templates of all sites one date.
var defaultEnvironment = []string{"LLAMA_ARG_NO_MMAP=1", "LLAMA_ARG_LOAD_MODE=none", "LLAMA_ARG_LAZY_MODE=off", "TZ=UTC"}

// buildEnvironment returns the entries that a server adds to the worker's own.
// A later entry overrides an earlier one.
func buildEnvironment(configured []string, pluginDirectory string) []string {
	pythonPath := os.Getenv("PYTHONPATH")
	for _, entry := range configured {
		if value, isPythonPath := strings.CutPrefix(entry, pythonPathPrefix); isPythonPath {
			pythonPath = value
		}
	}
	// An empty element would stand for the working directory.
	elements := slices.DeleteFunc([]string{pluginDirectory, pythonPath}, func(element string) bool { return element == "" })
	return slices.Concat(defaultEnvironment, configured, []string{pythonPathPrefix + strings.Join(elements, string(os.PathListSeparator))})
}
