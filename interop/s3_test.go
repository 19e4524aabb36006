//go:build interop

package interop

import (
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror/internal/testenv"
	"github.com/larkfeed/atmirror/sim"
)

func TestBackupsAndExportsInSeaweedFS(t *testing.T) {
	t.Parallel()
	const bucket = "s3://" + testenv.S3Bucket
	store, duck := testenv.StartS3(t), testenv.FindDuckDB(t)
	network := sim.Config{Seed: 9, Repos: sim.ReposConfig{Count: 40, MaxRecords: 100, BigRecords: 150_000, Active: 10}}
	s := startSimulatedWith(t, network, 3, store.Env, "--backup-to", bucket+"/mirror", "--backup-every", "3s")
	try := func(args ...string) (string, error) {
		cmd := exec.CommandContext(t.Context(), s.bin, args...)
		cmd.Env = append(append(cmd.Environ(), store.Env...), "ATMIRROR_PASSWORD="+simPassword, "ATMIRROR_NODE="+s.nodes[1].URL)
		out, err := cmd.CombinedOutput()
		return string(out), err
	}
	run := func(want string, args ...string) {
		t.Helper()
		out, err := try(args...)
		require.NoError(t, err, out)
		require.Contains(t, out, want)
	}
	fails := func(want string, args ...string) {
		t.Helper()
		out, err := try(args...)
		require.Error(t, err, out)
		require.Contains(t, out, want)
	}
	s.awaitLoad()
	run(": whole", "backup", bucket+"/by hand/")
	run(": changes, ", "backup", bucket+"/by hand")
	run("is whole", "restore", "--check", bucket+"/by hand")
	run("so a restore needs --exclusions", "restore", "--check", bucket+"/by hand")
	run(bucket+"/by hand/backups/2", "backups", bucket+"/by hand")
	fails("no finished backup", "restore", "--check", bucket+"/elsewhere")
	fails("is like s3://bucket/folder", "backup", "s3://key:secret@backups/mirror")

	run("Wrote", "export", bucket+"/lake")
	fails("is not empty", "export", bucket+"/lake")
	dir := t.TempDir()
	listing, err := store.Client.ListObjectsV2(t.Context(), &s3.ListObjectsV2Input{Bucket: new(testenv.S3Bucket), Prefix: new("lake/")})
	require.NoError(t, err)
	for _, o := range listing.Contents {
		object, err := store.Client.GetObject(t.Context(), &s3.GetObjectInput{Bucket: listing.Name, Key: o.Key})
		require.NoError(t, err)
		data, err := io.ReadAll(object.Body)
		require.NoError(t, err)
		require.NoError(t, os.WriteFile(filepath.Join(dir, strings.ReplaceAll(*o.Key, "/", "-")), data, 0o600))
	}
	var count []struct{ N int64 }
	duck.Query(t, dir, `SELECT count(*) AS n FROM 'lake-records-*.parquet'`, &count)
	require.EqualValues(t, s.net.Records(), count[0].N)
	require.FileExists(t, filepath.Join(dir, "lake-export.json"))

	// A restore needs no list, and undoes no order.
	run("Saved", "backup", bucket+"/mirror")
	s.awaitReply(s.nodes[2], "/metrics", "atmirror_cluster_backup_age_seconds ")
	s.await("the schedule's first confirmed list", func() error { // It is apart from the backups, and begins anew if a lead moves.
		if out, _ := try("restore", "--check", bucket+"/mirror"); !strings.Contains(out, "The folder has the exclusions as of") {
			return errors.New(out)
		}
		return nil
	})
	erased, data := s.net.Repo(1).DID(), t.TempDir()
	run("Earlier backups hold it until", "erase", erased)
	run("Restored", "restore", bucket+"/by hand", "--data", data, "--backup-to", bucket+"/mirror")
	listen := fmt.Sprint("127.0.0.1:", testenv.FreePorts(t, 1))
	restored := testenv.Start(t, exec.Command(s.bin, "run", "--data", data, "--listen", listen, "--relay", s.net.RelayURL(), "--plc", s.net.DirectoryURL()))
	restored.Await(t, func() error { _, err := try("exclusions", "export", "--node", listen); return err })
	run("erased,"+erased, "exclusions", "export", "--node", listen)
	run("150,000", "repo", s.net.Repo(0).DID(), "--node", listen)
	require.NoError(t, restored.Stop(syscall.SIGTERM))
	run(": salvage", "backup", bucket+"/salvaged", "--salvage", "--data", data)

	// One node is left of three.
	require.NoError(t, errors.Join(s.nodes[0].Kill(), s.nodes[2].Kill()))
	refusal, _ := try("cluster", "recover")
	_, lost, _ := strings.Cut(refusal, "name them as lost: ")
	recovery := append([]string{"cluster", "recover"}, strings.Fields(lost)...)
	run("Nothing has been changed", recovery...)
	run("Done.", append(recovery, "--yes")...) // Each shard comes from its copy or from the backup, whichever is later.
	run("150,000", "repo", s.net.Repo(0).DID())
	run("erased,"+erased, "exclusions", "export")

	_ = store.Stop(syscall.SIGKILL)
	fails("is in force, but", "hide", s.net.Repo(2).DID())
	s.awaitReply(s.nodes[1], "/v1/status", `"BackupFailing"`)
	s.awaitReply(s.nodes[1], "/v1/status", `"BackupOld"`)
}

func TestAnErasedAccountLeavesABucketWithVersions(t *testing.T) {
	t.Parallel()
	const folder = "s3://" + testenv.S3Bucket + "/a mirror"
	store := testenv.StartMinIO(t)
	s := startSimulatedWith(t, sim.Config{Seed: 9, Repos: sim.ReposConfig{Count: 10, MaxRecords: 100, Active: 2}}, 1, store.Env,
		"--shards", "2", "--backup-to", folder, "--backup-every", "2s", "--backup-keep", "4s")
	run := func(args ...string) {
		cmd := exec.CommandContext(t.Context(), s.bin, args...)
		cmd.Env = append(append(cmd.Environ(), store.Env...), "ATMIRROR_PASSWORD="+simPassword, "ATMIRROR_NODE="+s.nodes[0].URL)
		out, err := cmd.CombinedOutput()
		require.NoError(t, err, "%s", out)
	}
	kept := func() (keys []string) {
		listing, err := store.Client.ListObjectVersions(t.Context(), &s3.ListObjectVersionsInput{Bucket: new(testenv.S3Bucket), Prefix: new("a mirror/shards/")})
		require.NoError(t, err)
		for _, v := range listing.Versions {
			keys = append(keys, *v.Key)
		}
		return keys
	}
	s.awaitLoad()
	run("backup", folder)
	oldest, erased := kept()[0], s.net.Repo(1).DID()
	run("erase", "--hurry", erased)
	s.awaitReply(s.nodes[0], "/v1/repos/"+erased+"/erasure", `"backups":{"gone":true`)
	require.NotContains(t, kept(), oldest)
	require.NoError(t, s.nodes[0].Kill())
	run("restore", "--check", folder)
}
