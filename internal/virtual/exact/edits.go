package main

import (
	_ "embed"
	"strings"
)

var (
	//go:embed runtime.go.txt
	runtimeFile string
	//go:embed maps.go.txt
	mapsFile string
)

// takeTurns lets the schedule choose the bubble's next goroutine, which keeps its turn until it blocks.
func (o *overlay) takeTurns() {
	const proc = "runtime/proc.go"
	o.files["runtime/exact.go"] = runtimeFile
	o.after("runtime/runtime2.go", "\tbubble  *synctestBubble", "exactID, exactDice uint64")
	o.before("runtime/synctest.go", "\tgp.bubble = bubble", "exactBegin(gp); defer exactEnd(gp)")
	o.after(proc, "\t\tnewg.bubble = callergp.bubble", "if exact.on && newg.bubble != nil { exact.ids++; newg.exactID, newg.exactDice = exact.ids, exactMix(&exact.dice) }")
	o.after(proc, "func runqput(pp *p, gp *g, next bool) {", "if gp.exactID != 0 && gp != exact.owner.ptr() { exactPut(gp, next); return }")
	o.before(proc, "\t// local runq", "if exact.on && runqempty(pp) && sched.runq.empty() { if gp := exactGet(); gp != nil { return gp, false, false } }")
	o.after(proc, "func execute(gp *g, inheritTime bool) {", "if gp.exactID != 0 { exact.owner.set(gp) }")
	o.after(proc, "func park_m(gp *g) {", `if w := gp.waitreason; gp.bubble != nil && (w >= waitReasonSleep && w <= waitReasonSyncWaitGroupWait ||
		w >= waitReasonSynctestRun && w <= waitReasonSynctestWaitGroupWait) { exactRelease(gp) }`)
	o.after(proc, "func gdestroy(gp *g) {", "exactRelease(gp); gp.exactID = 0")
	o.after(proc, "func goyield_m(gp *g) {", "if gp.exactID != 0 && gp.bubble != nil { exactRelease(gp) }")
	o.after(proc, "func Gosched() {", "if gp := getg(); gp.exactID != 0 && gp.bubble != nil && !sched.disable.user { mcall(exactYield); return }")
	o.after(proc, "func gopreempt_m(gp *g) {", "if gp.exactID != 0 && gp.bubble != nil && exact.draws >= 1<<16 { exactYield(gp) }")
	o.before("runtime/coro.go", "\tgogo(&gnext.sched)", "if gnext.exactID != 0 { exact.owner.set(gnext) }")
}

// seedRandomness covers select, timers that end together, math/rand, crypto/rand and the keys of hashes.
func (o *overlay) seedRandomness() {
	const sysrand = "crypto/internal/sysrand/rand.go"
	o.after("runtime/select.go", "\t\tj := cheaprandn(uint32(norder + 1))", "if getg().exactID != 0 { j = exactRandn(uint32(norder + 1)) }")
	o.after("runtime/time.go", "\t\t\tt.rand = cheaprand()", "if exact.on { t.rand = exactRandn(1 << 31) }")
	o.after("runtime/rand.go", "func rand() uint64 {", "if gp := getg(); gp.exactID != 0 { return exactDraw(gp) } else if gp.goid == 1 { return exactMix(&exact.initDice) }")
	o.replace("runtime/rand.go", "mp.cheaprand = rand()", "mp.cheaprand = bootstrapRand()")
	o.replace("runtime/alg.go", "\t\tkey[i] = bootstrapRand()\n", "key[i] = exactMix(&exact.initDice)\n")
	o.after(sysrand, "func Read(b []byte) {", "if exact(unsafe.Pointer(unsafe.SliceData(b)), len(b)) { return }")
	o.replace(sysrand, `_ "unsafe"`, `"unsafe"`)
	o.files[sysrand] += "\n//go:linkname exact\n//go:noescape\nfunc exact(unsafe.Pointer, int) bool\n"
}

// hideRealTime covers a mutex's starvation, the emptying of pools, and the scheduler's figures, which the product reads.
func (o *overlay) hideRealTime() {
	const metrics = "runtime/metrics.go"
	o.after("runtime/sema.go", "func internal_sync_nanotime() int64 {", "if gp := getg(); gp.exactID != 0 { return gp.bubble.now }")
	o.replace("runtime/mgc.go", "\tif poolcleanup != nil {\n", "if poolcleanup != nil && !exact.on {\n")
	for field, value := range map[string]string{"gNonGo": "0", "gRunning": "1", "gRunnable": "exactRunnable()"} {
		o.after(metrics, "out.scalar = in.schedStats."+field, "if exact.on { out.scalar = "+value+" }")
	}
	o.after(metrics, "sched.timeToRun.write(out)", "if exact.on { clear((*metricFloat64Histogram)(out.pointer).counts) }")
}

// orderMaps also makes tables larger, since one whose keys share a hash cannot split.
func (o *overlay) orderMaps() {
	const dir, table = "internal/runtime/maps/", "internal/runtime/maps/table.go"
	o.files[dir+"exact.go"] = mapsFile
	for _, name := range []string{"map.go", "runtime.go", "runtime_fast64.go", "table.go"} {
		o.files[dir+name] = strings.ReplaceAll(o.read(dir+name), "typ.Hasher(", "exactHash(typ, ")
	}
	o.replace(table, "const maxTableCapacity = 1024", "const maxTableCapacity = 1 << 15")
	o.replace(table, "t.capacity > math.MaxUint16/maxAvgGroupLoad", "t.capacity == math.MaxUint16")
	o.replace(table, "(t.capacity * maxAvgGroupLoad) / abi.MapGroupSlots", "t.capacity / abi.MapGroupSlots * maxAvgGroupLoad")
}
