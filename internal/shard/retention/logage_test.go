package retention

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror/internal/changelog"
)

func TestNoEntryExpiresOnOneReadingOfTheDate(t *testing.T) {
	const off = 96 * time.Hour
	limits, began := Limits{Age: 72 * time.Hour, Least: 10 * time.Minute}, time.Unix(2e9, 0)
	t.Run("the witnesses jump with this machine", func(t *testing.T) {
		var age logAge
		for minute := range time.Duration(60) {
			now := logSighting{at: began.Add(minute * time.Minute), head: changelog.PositionAt(began)}
			if now.date = now.at; minute >= 20 && minute < 29 {
				now.date = now.at.Add(off)
			}
			require.LessOrEqual(t, age.retention(limits, now).Young, now.head)
		}
	})
	t.Run("a slow clock has dated the entry", func(t *testing.T) {
		var age logAge
		for minute := range time.Duration(20) {
			at, head := began.Add(minute*time.Minute), changelog.PositionAt(began.Add(-off))
			require.Equal(t, minute < 10, age.retention(limits, logSighting{at, at, head}).Young <= head)
		}
	})
}
