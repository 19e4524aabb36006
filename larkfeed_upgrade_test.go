package atmirror_test

import "github.com/larkfeed/atmirror/larkfeed"

// The released data has version 1 of Larkfeed, whose counts include hidden accounts.
func init() { larkfeed.Config = *larkfeed.Config.Previous }
