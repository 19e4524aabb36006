package syncx

import "sync"

// Together maps fn over items, all at once.
func Together[In, Out any](items []In, fn func(In) Out) []Out {
	out := make([]Out, len(items))
	var wg sync.WaitGroup
	for i, item := range items {
		wg.Go(func() { out[i] = fn(item) })
	}
	wg.Wait()
	return out
}
