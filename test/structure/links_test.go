package structure_test

import (
	"io/fs"
	"os"
	"path"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

var (
	repository = os.DirFS("../..")

	codePattern        = regexp.MustCompile("(?s)```.*?```")
	headingPattern     = regexp.MustCompile(`(?m)^#+ (.*)$`)
	punctuationPattern = regexp.MustCompile(`[^\w -]`)
	linkPattern        = regexp.MustCompile(`\]\(([^):\s]+)\)`)
	manualPathPattern  = regexp.MustCompile(`\bdocs/[\w/-]+\.(?:md|yaml)(?:#[\w-]+)?`)
)

func readText(t *testing.T, name string) string {
	content, err := fs.ReadFile(repository, name)
	require.NoError(t, err)
	return string(content)
}

// checkLink fails the test unless target, a path from the repository's root with an optional anchor, exists.
func checkLink(t *testing.T, source, target string) {
	name, anchor, hasAnchor := strings.Cut(target, "#")
	_, err := fs.Stat(repository, path.Clean(name))
	if !assert.NoError(t, err, "a link in %s", source) || !hasAnchor {
		return
	}
	headings := headingPattern.FindAllStringSubmatch(codePattern.ReplaceAllString(readText(t, name), ""), -1)
	assert.True(t, slices.ContainsFunc(headings, func(heading []string) bool {
		return strings.ReplaceAll(punctuationPattern.ReplaceAllString(strings.ToLower(heading[1]), ""), " ", "-") == anchor
	}), "%s links to %s, which has no such heading", source, target)
}

func TestMarkdownLinksResolve(t *testing.T) {
	for _, pattern := range []string{"*.md", "docs/*.md", "journal/*.md", "journal/*/*.md", "spec/*.md"} {
		pages, err := fs.Glob(repository, pattern)
		require.NoError(t, err)
		require.NotEmpty(t, pages, pattern)
		for _, page := range pages {
			for _, link := range linkPattern.FindAllStringSubmatch(codePattern.ReplaceAllString(readText(t, page), ""), -1) {
				if strings.HasPrefix(link[1], "#") {
					checkLink(t, page, page+link[1])
				} else {
					checkLink(t, page, path.Join(path.Dir(page), link[1]))
				}
			}
		}
	}
}

func TestSourceFilesNameExistingPages(t *testing.T) {
	for _, directory := range []string{"deploy", "docs", "internal", "proto", "scenarios", "scripts", "spec", "test"} {
		require.NoError(t, fs.WalkDir(repository, directory, func(name string, entry fs.DirEntry, err error) error {
			if err == nil && entry.Name() == "testdata" {
				return fs.SkipDir
			}
			if err == nil && entry.Type().IsRegular() {
				for _, target := range manualPathPattern.FindAllString(readText(t, name), -1) {
					checkLink(t, name, target)
				}
			}
			return err
		}))
	}
}
