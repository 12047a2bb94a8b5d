package openai

import (
	"os"
	"slices"
	"strings"
)

const pythonPathName = "PYTHONPATH"

// defaultEnvironment stops llama-server from mapping the model's file, where a
// write to the disk would change the running model. The arguments for that differ
// between its versions and an unknown one is fatal, whereas it ignores an unknown variable.
// TZ gives the chat templates of all sites one date.
var defaultEnvironment = []string{"LLAMA_ARG_NO_MMAP=1", "LLAMA_ARG_LOAD_MODE=none", "LLAMA_ARG_LAZY_MODE=off", "TZ=UTC"}

// buildEnvironment returns the entries that a server adds to the worker's own.
// A later entry overrides an earlier one.
func buildEnvironment(configured []string, pluginDirectory string) []string {
	// An empty element would stand for the working directory.
	elements := slices.DeleteFunc([]string{pluginDirectory, getVariable(configured, pythonPathName)}, func(element string) bool { return element == "" })
	return slices.Concat(defaultEnvironment, configured, []string{pythonPathName + "=" + strings.Join(elements, string(os.PathListSeparator))})
}

// getVariable returns the value of name in the worker's environment with the entries of configured.
func getVariable(configured []string, name string) string {
	for _, entry := range slices.Backward(configured) {
		if value, hasName := strings.CutPrefix(entry, name+"="); hasName {
			return value
		}
	}
	return os.Getenv(name)
}
