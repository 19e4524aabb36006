package memdisk

import (
	"io"
	"sync"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/assert"
)

// On a bare MemFS each of these hangs.
func TestADiskCanBeCopiedDuringAnyCall(t *testing.T) {
	const category = vfs.WriteCategoryUnspecified
	closed := func(f io.Closer, err error) bool { return assert.NoError(t, err) && assert.NoError(t, f.Close()) }
	for name, call := range map[string]func(*Disk){
		"Lock":          func(d *Disk) { closed(d.Lock("b")) },
		"Link":          func(d *Disk) { assert.NoError(t, d.Link("a", "b")) },
		"ReuseForWrite": func(d *Disk) { closed(d.ReuseForWrite("a", "b", category)) },
	} {
		t.Run(name, func(*testing.T) {
			d := New()
			var wg sync.WaitGroup
			for _, step := range []func(){
				func() { d.CrashClone(vfs.CrashCloneCfg{}) },
				func() { closed(d.Create("other", category)) },
				func() {
					closed(d.Create("a", category))
					call(d)
					assert.NoError(t, d.Remove("b"))
				},
			} {
				wg.Go(func() {
					for range 20_000 {
						step()
					}
				})
			}
			wg.Wait()
		})
	}
}
