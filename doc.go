// Package atmirror keeps a complete, verified copy of the AT Protocol network
// and feeds each change into an app's own state exactly once.
package atmirror
