package docs

import (
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func read(t *testing.T, path string) string {
	text, err := os.ReadFile(path)
	require.NoError(t, err)
	return string(text)
}

func glob(t *testing.T, patterns ...string) (paths []string) {
	for _, pattern := range patterns {
		found, err := filepath.Glob(pattern)
		require.NoError(t, err)
		require.NotEmpty(t, found, pattern)
		paths = append(paths, found...)
	}
	return paths
}

func pages(t *testing.T) []string {
	return glob(t, "../README.md", "../CHANGELOG.md", "*.md", "*/*.md")
}

// captures returns the first group of each match.
func captures(pattern *regexp.Regexp, text string) (found []string) {
	for _, match := range pattern.FindAllStringSubmatch(text, -1) {
		found = append(found, match[1])
	}
	return found
}

var (
	link        = regexp.MustCompile(`\]\(([^):\s]+)\)`)
	heading     = regexp.MustCompile(`(?m)^#+ (.*)$`)
	punctuation = regexp.MustCompile(`[^\w -]`)
)

func TestEveryLinkLeadsSomewhere(t *testing.T) {
	for _, page := range pages(t) {
		for _, to := range captures(link, read(t, page)) {
			file, anchor, _ := strings.Cut(to, "#")
			target := page
			if file != "" {
				target = filepath.Join(filepath.Dir(page), file)
			}
			if _, err := os.Stat(target); !assert.NoError(t, err, page) || anchor == "" {
				continue
			}
			if !slices.ContainsFunc(captures(heading, read(t, target)), func(title string) bool {
				return strings.ReplaceAll(punctuation.ReplaceAllString(strings.ToLower(title), ""), " ", "-") == anchor
			}) {
				t.Errorf("%s links to %s, which is no heading", page, to)
			}
		}
	}
}

func TestEveryTestThatIsNamedExists(t *testing.T) {
	declared := regexp.MustCompile(`func (Test\w+)\(`)
	var tests []string
	require.NoError(t, filepath.WalkDir("..", func(path string, entry fs.DirEntry, err error) error {
		switch {
		case err != nil:
		case entry.IsDir() && (entry.Name() == ".git" || entry.Name() == "node_modules"):
			return fs.SkipDir
		case strings.HasSuffix(path, "_test.go"):
			tests = append(tests, captures(declared, read(t, path))...)
		}
		return err
	}))
	for _, page := range pages(t) {
		for _, name := range captures(regexp.MustCompile("`(Test[A-Z]\\w+)`"), read(t, page)) {
			if !slices.Contains(tests, name) {
				t.Errorf("%s names %s, which does not exist", page, name)
			}
		}
	}
}

func TestTheReferenceHasExactlyTheAlerts(t *testing.T) {
	raised := captures(regexp.MustCompile(`\{"(\w+)", (?:Critical|Warning), `), read(t, "../internal/server/alerts.go"))
	require.NotEmpty(t, raised)
	require.ElementsMatch(t, raised, captures(regexp.MustCompile("`(\\w+)` \\| (?:critical|warning) "), read(t, "reference/alerts.md")))
}

func TestTheReferenceHasEveryRoute(t *testing.T) {
	var reference strings.Builder
	for _, page := range glob(t, "reference/*.md") {
		reference.WriteString(read(t, page))
	}
	route := regexp.MustCompile(`"(?:GET|POST|DELETE) (?:/xrpc/)?((?:/v1/|/larkfeed/|\w+\.)[^"]*[^"./])"`)
	var routes []string
	for _, file := range glob(t, "../internal/server/*.go", "../backlinks/*.go", "../larkfeed/*.go") {
		if !strings.HasSuffix(file, "_test.go") {
			routes = append(routes, captures(route, read(t, file))...)
		}
	}
	require.NotEmpty(t, routes)
	for _, path := range routes {
		if !regexp.MustCompile(regexp.QuoteMeta(path) + "[`?]").MatchString(reference.String()) {
			t.Errorf("no page under docs/reference has the route %s", path)
		}
	}
}
