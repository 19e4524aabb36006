package hosts

import (
	"log/slog"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestASourceThatLooksLikeTheOtherKindIsWarnedOfOnce(t *testing.T) {
	const source = "https://source.test"
	for _, c := range []struct {
		areHosts    []string
		listsOthers bool
		warnings    int
	}{{nil, true, 0}, {nil, false, 1}, {[]string{source}, false, 0}, {[]string{source}, true, 1}} {
		var log strings.Builder
		s := &Service{cfg: Config{AreHosts: c.areHosts}, log: slog.New(slog.NewTextHandler(&log, nil))}
		r := relay{o: &owner{s: s}, name: source}
		r.checkKind(c.listsOthers)
		r.checkKind(c.listsOthers)
		require.Equal(t, c.warnings, strings.Count(log.String(), "--relay-is-host"))
		require.Equal(t, c.areHosts != nil, s.KnownHost(source))
	}
}
