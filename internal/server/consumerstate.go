package server

import (
	"time"

	"github.com/larkfeed/atmirror/internal/engine"
)

// consumerLateAfter is, in seconds, well above the time for which a node may put off saving an ack.
const consumerLateAfter = 60

// consumerAlertAfter is, in seconds, longer than a restart of a consumer takes.
const consumerAlertAfter = 300

func stateOf(c engine.Consumer) string {
	late := c.Behind > consumerLateAfter
	silent := !c.AckedAt.IsZero() && time.Since(c.AckedAt).Seconds() > consumerLateAfter
	switch {
	case c.Lapsed:
		return "lapsed"
	case c.Restored:
		return "restored"
	case len(c.Connections) == 0 && (late || silent):
		return "away"
	case c.Loading && (silent || late && c.AckedAt.IsZero()):
		return "behind"
	case c.Loading:
		return "loading"
	case late:
		return "behind"
	}
	return "following"
}

func checkConsumerBehind(s *Status, raise raiser) {
	for _, c := range s.Consumers {
		late := (c.State == "behind" || c.State == "away") && c.Behind > consumerAlertAfter
		raise((late || c.LogUsed > 0.5) && !c.Lapsed && !c.Restored, "consumer %s is %v behind, which is %.0f%% of the log that is kept; at 100%% it lapses",
			c.Name, wholeSeconds(c.Behind), 100*c.LogUsed)
	}
}
