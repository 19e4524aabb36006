package usage

import (
	"errors"
	"regexp"
	"strings"
)

// ErrUnescaped does not quote the URL.
var ErrUnescaped = Mistake(errors.New("a URL has an @ where a part of its password could be taken for its host or path: " +
	"in a user, password or name write %40 for @, %2F for /, %3F for ? and %23 for #"))

// parameter is one like user=me@example.com.
var parameter = regexp.MustCompile(`[?&][a-z_]{4,}=[^&]*`)

// What ends a URL's login and host: for net/url, and for PostgreSQL's clients.
const (
	HTTP     = "/?#"
	Postgres = "/"
)

// CheckLogin refuses a URL that has an @ after its host, as when its password has a slash.
// Such a URL may well parse, and what was taken for its host or path would then be looked up, and logged.
func CheckLogin(url, ends string) error {
	_, rest, _ := strings.Cut(parameter.ReplaceAllString(url, ""), "://")
	if end := strings.IndexAny(rest, ends); end >= 0 && strings.Contains(rest[end:], "@") {
		return ErrUnescaped
	}
	return nil
}
