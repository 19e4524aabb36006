package cli

import (
	"errors"
	"fmt"
	"os"
	"slices"
	"strconv"
	"strings"
)

// tapSetting is one of Tap's settings that this program lacks, or names otherwise.
type tapSetting struct {
	flag    string
	instead string
	// mode is set if it makes Tap do something else altogether. A node that ignored
	// its variable would seem to work, and deliver nothing or mirror everything.
	mode bool
}

var tapSettings = []tapSetting{
	{"disable-acks", "every event on /channel needs an ack", true},
	{"outbox-only", "a node always follows the stream", true},
	{"full-network", "the whole network is the default, and --chosen turns that off", false},
	{"no-replay", "a node always resumes from its cursor", false},
	{"db-url", "use --data, a directory", false},
	{"bind", "use --listen", false},
	{"relay-url", "use --relay", false},
	{"plc-url", "use --plc", false},
	{"admin-password", "use --tap-password, and ATMIRROR_PASSWORD for the routes that Tap lacks", false},
	{"collection-filters", "use --tap-collections", false},
	{"webhook-url", "use --tap-webhook", false},
	{"retry-timeout", "use --tap-ack-timeout", false},
	{"metrics-listen", "/metrics is served on --listen", false},
}

// explainTapSetting returns what to do instead, if name is one of Tap's flags. It is nil otherwise.
func explainTapSetting(name string) error {
	i := slices.IndexFunc(tapSettings, func(s tapSetting) bool { return s.flag == name })
	if i < 0 {
		return nil
	}
	return fmt.Errorf("%s is a setting of Tap: %s", name, tapSettings[i].instead)
}

// checkTapVariables refuses an environment, left over from Tap, that asks for what the node would not do.
func checkTapVariables(chosen bool) error {
	var errs []error
	for _, s := range tapSettings {
		name := variableName("TAP_", s.flag)
		if value := os.Getenv(name); s.mode && value != "" && !isFalse(value) {
			errs = append(errs, fmt.Errorf("%s is not supported: %s. Unset it to go on", name, s.instead))
		}
	}
	if isFalse(os.Getenv("TAP_FULL_NETWORK")) && !chosen {
		errs = append(errs, errors.New("TAP_FULL_NETWORK is off, but this node would mirror the whole network: add --chosen, or unset it"))
	}
	return errors.Join(errs...)
}

func isFalse(text string) bool {
	on, err := strconv.ParseBool(strings.TrimSpace(text))
	return err == nil && !on
}
