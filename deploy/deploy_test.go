//go:build interop && linux

package deploy

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"github.com/tidwall/gjson"
	"go.yaml.in/yaml/v3"

	"github.com/larkfeed/atmirror/internal/testenv"
)

func TestComposeFileFormsAClusterWithTheDashboardsMetrics(t *testing.T) {
	t.Parallel()
	c := newContainers(t)
	render := tool(t, "docker-compose", "--env-file", os.DevNull, "--profile", "monitoring", "config", "--format", "json")
	render.Env = append(environ(secrets), "ATMIRROR_CONTACT=you@example.com",
		"ATMIRROR_RELAY="+c.world.RelayURL(), "ATMIRROR_PLC="+c.world.DirectoryURL(), "ATMIRROR_ALLOW_NET="+c.world.AllowNet())
	file := gjson.ParseBytes(output(t, render))
	require.Equal(t, "tmpfs", file.Get("volumes.seals.driver_opts.type").Str)
	for name, service := range file.Get("services").Map() {
		if env := map[string]string{}; service.Get("build").Exists() {
			require.NoError(t, json.Unmarshal([]byte(service.Get("environment").Raw), &env))
			c.add(name, env, service.Get(`volumes.#(source=="seals").target`).Str)
		}
	}
	require.Len(t, c.all, 3)
	c.start()
	c.addConsumer()

	prometheus, ask := c.startPrometheus()
	queries := gjson.GetBytes(read(t, "monitoring/dashboard.json"), "panels.#.targets.#.expr|@flatten").Array()
	rules := documents(t, read(t, "monitoring/alerts.yaml")).Get("0.groups.0.rules.#.expr").Array()
	require.True(t, len(queries) > 20 && len(rules) > 2)
	for _, query := range append(queries, rules...) {
		expr := strings.NewReplacer("$__rate_interval", "1m", "$job", "atmirror").Replace(query.Str)
		for _, name := range regexp.MustCompile(`(atmirror|process)_\w+`).FindAllString(expr, -1) {
			prometheus.Await(t, func() error { return ask("count(count by (instance) (" + name + ")) == 3") })
		}
		if !strings.Contains(expr, " > ") && !strings.Contains(expr, " == ") { // Those select what is wrong.
			prometheus.Await(t, func() error { return ask(expr) })
		}
	}
	c.crashBesideALoss()
}

func TestTheServiceKeepsItsSealThroughAStop(t *testing.T) {
	unit := string(read(t, "atmirror.service"))
	for _, setting := range []string{"ATMIRROR_SEAL_DIR=/run/atmirror\n", "\nRuntimeDirectory=atmirror\n", "\nRuntimeDirectoryPreserve=yes\n"} {
		require.Contains(t, unit, setting)
	}
}

// startPrometheus returns a way to ask it, which fails unless a query has a result.
func (c *containers) startPrometheus() (_ *testenv.Process, ask func(query string) error) {
	t, dir := c.t, c.t.TempDir()
	changes := []string{"15s", "1s", "/run/secrets", dir}
	for _, n := range c.all {
		changes = append(changes, n.name+":2480", n.address(0))
	}
	for name, text := range map[string]string{
		"prometheus.yml": strings.NewReplacer(changes...).Replace(string(read(t, "monitoring/prometheus.yml"))),
		"alerts.yaml":    string(read(t, "monitoring/alerts.yaml")),
		"read-password":  secrets["ATMIRROR_READ_PASSWORD"],
	} {
		require.NoError(t, os.WriteFile(filepath.Join(dir, name), []byte(text), 0o600))
	}
	p := container{t: t, port: testenv.FreePorts(t, 1)}
	cmd := tool(t, "prometheus", "--web.listen-address", p.address(0), "--config.file", "prometheus.yml", "--storage.tsdb.path", "data")
	cmd.Dir = dir
	return testenv.Start(t, cmd), func(query string) error {
		answer, err := p.get("/api/v1/query?query="+url.QueryEscape(query), "")
		if err == nil && gjson.Get(answer, "data.result.#").Int() == 0 {
			return fmt.Errorf("%s has no result", query)
		}
		return err
	}
}

func TestChartFormsAClusterInZones(t *testing.T) {
	t.Parallel()
	c := newContainers(t)
	render := func(kubernetes string) *exec.Cmd {
		return tool(t, "helm", "template", "mirror", "helm/atmirror", "--namespace", "space", "--kube-version", kubernetes, "--set",
			fmt.Sprintf("image=atmirror,secretName=secrets,nodes=4,spareWaitSeconds=2,settings.shards=4,settings.relay={%s},settings.plc=%s,settings.allow-net=%s",
				c.world.RelayURL(), c.world.DirectoryURL(), c.world.AllowNet()))
	}
	refusal, _ := render("1.34.0").CombinedOutput()
	require.Contains(t, string(refusal), "a pod is not told its zone")
	set := documents(t, output(t, render("1.35.0"))).Get(`#(kind=="StatefulSet").spec`)
	pod := set.Get("template.spec.containers.0")
	require.Equal(t, "Memory", set.Get(`template.spec.volumes.#(name=="seals").emptyDir.medium`).Str)
	for i := range set.Get("replicas").Int() {
		name, env := fmt.Sprint("mirror-", i), maps.Clone(secrets)
		fields := map[string]string{"metadata.name": name, "metadata.labels['topology.kubernetes.io/zone']": fmt.Sprint("zone-", i%3)}
		for _, v := range pod.Get("env").Array() {
			env[v.Get("name").Str] = strings.ReplaceAll(v.Get("value").Str, "$(POD)", env["POD"]) + fields[v.Get("valueFrom.fieldRef.fieldPath").Str]
		}
		c.add(name+"."+set.Get("serviceName").Str+".space.svc", env, pod.Get(`volumeMounts.#(name=="seals").mountPath`).Str)
	}
	zones := c.start().Get("zones").Array()
	require.Len(t, zones, 3)
	for _, zone := range zones {
		assert.Zero(t, zone.Get("stops").Int(), zone.Raw)
	}

	first := c.all[0]
	for _, probe := range []string{"livenessProbe", "readinessProbe"} {
		first.Await(t, func() error { _, err := first.get(pod.Get(probe+".httpGet.path").Str, ""); return err })
	}
	var hook []string
	for _, arg := range pod.Get("lifecycle.preStop.exec.command").Array() {
		hook = append(hook, strings.ReplaceAll(arg.Str, "/2480", fmt.Sprint("/", first.port)))
	}
	preStop := func() error { return exec.Command(hook[0], hook[1:]...).Run() }
	first.Await(t, preStop)
	require.NoError(t, c.all[1].Stop(syscall.SIGTERM))
	first.Await(t, func() error {
		if preStop() == nil {
			return errors.New("a second pod would stop")
		}
		return nil
	})
}

// documents returns those of a YAML file as a list.
func documents(t *testing.T, text []byte) gjson.Result {
	var all []any
	for in := yaml.NewDecoder(bytes.NewReader(text)); ; {
		var document any
		err := in.Decode(&document)
		if errors.Is(err, io.EOF) {
			break
		}
		require.NoError(t, err)
		all = append(all, document)
	}
	text, err := json.Marshal(all)
	require.NoError(t, err)
	return gjson.ParseBytes(text)
}
