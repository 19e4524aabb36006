package atmirror

import "iter"

// The public types are declared in this package, so that its documentation shows their fields and methods.
// The engine cannot import it, and has types of the same shape. TestThePublicTypesKeepInStep compares them.

// convert applies fn to each item. Nil stays nil.
func convert[From, To any](items []From, fn func(From) To) []To {
	if items == nil {
		return nil
	}
	out := make([]To, len(items))
	for i, item := range items {
		out[i] = fn(item)
	}
	return out
}

func convertEach[From, To any](items iter.Seq[From], fn func(From) To) iter.Seq[To] {
	return func(yield func(To) bool) {
		items(func(item From) bool { return yield(fn(item)) })
	}
}
