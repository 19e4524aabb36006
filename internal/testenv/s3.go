package testenv

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/stretchr/testify/require"
)

// S3Bucket is the bucket that StartS3 creates.
const S3Bucket = "backups"

const (
	s3Key, s3Secret = "tester", "a secret for tests only"
	s3Identities    = `{"identities": [{"name": "tester", "actions": ["Admin"], "credentials": [{"accessKey": "` + s3Key + `", "secretKey": "` + s3Secret + `"}]}]}`
)

// S3 is a store on loopback.
type S3 struct {
	*Process
	Client *s3.Client
	Env    []string // from [S3Env]
}

// StartS3 starts SeaweedFS, and returns once the bucket takes writes.
func StartS3(t testing.TB) *S3 {
	t.Helper()
	bin, dir, port := findProgram(t, "seaweedfs", "weed"), t.TempDir(), FreePorts(t, 8)
	require.NoError(t, os.WriteFile(filepath.Join(dir, "s3.json"), []byte(s3Identities), 0o600))
	cmd := exec.Command(bin, "-logtostderr", "server", "-dir=.", "-ip=127.0.0.1", "-ip.bind=127.0.0.1", "-master.telemetry=false", "-master.peers=none",
		"-volume.max=100", "-volume.minFreeSpace=0", "-filer.localSocket=filer.sock", "-s3", "-s3.config=s3.json", "-s3.localSocket=s3.sock", "-s3.port.iceberg=0")
	for i, server := range []string{"s3", "master", "volume", "filer"} {
		cmd.Args = append(cmd.Args, fmt.Sprintf("-%s.port=%d", server, port+2*i), fmt.Sprintf("-%s.port.grpc=%d", server, port+2*i+1))
	}
	cmd.Dir, cmd.Env = dir, []string{"HOME=" + dir, "TMPDIR=" + dir, "AWS_EC2_METADATA_DISABLED=true"}
	return serveS3(t, cmd, port)
}

// StartMinIO is StartS3 for MinIO, with a bucket that keeps versions.
func StartMinIO(t testing.TB) *S3 {
	t.Helper()
	bin, dir, port := findProgram(t, "minio", "minio"), t.TempDir(), FreePorts(t, 1)
	cmd := exec.Command(bin, "server", "--quiet", "--address", fmt.Sprint("127.0.0.1:", port), filepath.Join(dir, "data"))
	cmd.Env = []string{"HOME=" + dir, "MINIO_ROOT_USER=" + s3Key, "MINIO_ROOT_PASSWORD=" + s3Secret, "MINIO_UPDATE=off", "MINIO_BROWSER=off", "AWS_EC2_METADATA_DISABLED=true"}
	s := serveS3(t, cmd, port)
	_, err := s.Client.PutBucketVersioning(t.Context(), &s3.PutBucketVersioningInput{
		Bucket: new(S3Bucket), VersioningConfiguration: &types.VersioningConfiguration{Status: types.BucketVersioningStatusEnabled},
	})
	require.NoError(t, err)
	return s
}

// S3Env points a program at a store, and keeps the AWS SDK from looking anywhere else.
func S3Env(endpoint string) []string {
	return []string{
		"AWS_ENDPOINT_URL=" + endpoint, "AWS_ENDPOINT_URL_S3=" + endpoint, "AWS_ACCESS_KEY_ID=" + s3Key, "AWS_SECRET_ACCESS_KEY=" + s3Secret,
		"AWS_EC2_METADATA_DISABLED=true", "AWS_SESSION_TOKEN=", "AWS_PROFILE=", "AWS_CONFIG_FILE=" + os.DevNull, "AWS_SHARED_CREDENTIALS_FILE=" + os.DevNull,
	}
}

func serveS3(t testing.TB, cmd *exec.Cmd, port int) *S3 {
	endpoint := fmt.Sprint("http://127.0.0.1:", port)
	s := &S3{Process: Start(t, cmd), Env: S3Env(endpoint)}
	t.Cleanup(func() { _ = s.Stop(syscall.SIGKILL) }) // It would take its time.
	s.Client = s3.New(s3.Options{
		BaseEndpoint: &endpoint, Region: "us-east-1", UsePathStyle: true, RetryMaxAttempts: 1,
		Credentials: aws.CredentialsProviderFunc(func(context.Context) (aws.Credentials, error) {
			return aws.Credentials{AccessKeyID: s3Key, SecretAccessKey: s3Secret}, nil
		}),
	})
	s.Await(t, func() error {
		_, _ = s.Client.CreateBucket(t.Context(), &s3.CreateBucketInput{Bucket: new(S3Bucket)}) // The write tells.
		_, err := s.Client.PutObject(t.Context(), &s3.PutObjectInput{Bucket: new(S3Bucket), Key: new("ready"), Body: strings.NewReader("ready")})
		return err
	})
	return s
}
