//go:build linux

package main

import (
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"strings"
	"time"

	"github.com/prometheus/procfs"
)

var client = http.Client{Timeout: 3 * time.Second, Transport: &http.Transport{}}

func get(address, route string) ([]byte, error) {
	reply, err := client.Get("http://admin:" + password + "@" + address + route)
	if err != nil {
		return nil, err
	}
	defer reply.Body.Close()
	body, err := io.ReadAll(reply.Body)
	if err == nil && reply.StatusCode != http.StatusOK {
		return nil, fmt.Errorf("%s: %s", reply.Status, strings.TrimSpace(string(body)))
	}
	return body, err
}

// sampleStatus writes a line every 2 s with the node's /v1/status, and why it is not ready.
func (n *node) sampleStatus() error {
	file, err := n.open(n.name() + ".status.jsonl")
	for ticks := time.Tick(2 * time.Second); err == nil; <-ticks {
		line := map[string]any{"at": n.elapsed().Round(100 * time.Millisecond).Seconds()}
		if _, err := get(httpAddress(n.index), "/readyz"); err != nil {
			line["notReady"] = err.Error()
		}
		if status, err := get(httpAddress(n.index), "/v1/status"); err == nil {
			line["status"] = json.RawMessage(status)
		}
		err = json.NewEncoder(file).Encode(line)
	}
	return err
}

// sampleCPU writes a line every second with the cores and the memory that each program uses.
func (d *drill) sampleCPU(recorder *process) error {
	file, err := d.open("cpu.txt")
	used := map[int]float64{}
	for ticks := time.Tick(time.Second); err == nil; <-ticks {
		line := fmt.Sprintf("%4.0f", d.elapsed().Seconds())
		add := func(name string, pid int) {
			proc, _ := procfs.NewProc(pid)
			stat, _ := proc.Stat() // zero if it has just exited
			line += fmt.Sprintf("  %s %4.1f %4d MB", name, max(stat.CPUTime()-used[pid], 0), stat.ResidentMemory()/1e6)
			used[pid] = stat.CPUTime()
		}
		add("drill", 1)
		add("recorder", recorder.cmd.Process.Pid)
		for _, n := range d.nodes {
			if p := n.process.Load(); p.running() {
				add(n.name(), p.cmd.Process.Pid)
			}
			if p := n.clone.Load(); p.running() {
				add(n.name()+"-clone", p.cmd.Process.Pid)
			}
		}
		_, err = fmt.Fprintln(file, line)
	}
	return err
}
