package pack

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestDatesAgreeWithPackageTime(t *testing.T) {
	const layout = "2006-01-02T15:04:05.000Z"
	check := func(text []byte) {
		want, err := time.Parse(layout, string(text))
		millis, ok := parseDate(text)
		if require.Equal(t, err == nil && want.Format(layout) == string(text), ok, "%q", text); ok {
			require.Equal(t, want.UnixMilli(), int64(millis))
			require.Equal(t, string(text), string(appendDate(nil, int64(millis))))
		}
	}
	for _, date := range []string{"2024-02-29T23:59:59.999Z", "0000-01-01T00:00:00.000Z", "1969-12-31T10:20:30.401Z"} {
		for i := range len(date) * 256 {
			text := []byte(date)
			text[i/256] = byte(i)
			check(text)
		}
	}
	rng, first, end := rand.New(rand.NewPCG(1, 1)), time.Date(0, 1, 1, 0, 0, 0, 0, time.UTC).UnixMilli(), time.Date(10000, 1, 1, 0, 0, 0, 0, time.UTC).UnixMilli()
	for range 10_000 {
		check(time.UnixMilli(first+rng.Int64N(end-first)).UTC().AppendFormat(nil, layout))
	}
}
