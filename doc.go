// Package atmirror keeps a complete, verified copy of the AT Protocol network
// and feeds each change into an app's own state exactly once.
//
// An [App] is one function. It is handed a [Change], whether from the live stream,
// a backfill or a repair, and writes to a [Batch], which commits atomically with
// the repo's revision on every replica. A [Reader] reads the result from any node.
//
//	engine, err := atmirror.Start(ctx, atmirror.Config{
//		Dir:    "data",
//		Relays: []string{relayURL},
//		PLC:    directoryURL,
//		Apps:   []atmirror.AppConfig{{Name: "myapp", Version: 1, App: myApp}},
//	})
//	if err != nil {
//		return err
//	}
//	defer engine.Close()
//	sums, err := engine.Reader("myapp").Sum(ctx, keys)
//
// Package cli turns the same into a whole program, with flags, a config file and
// the operator's commands. Package apptest runs an app in a test.
package atmirror
