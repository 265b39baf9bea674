package config

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/text/encoding/unicode"
)

const minimalDocument = `name = "b"
[cluster]
id = "test"
peer_secret = "SECRET-peer-0123456789"
admin_token = "SECRET-admin-0123456789"
root_access_key_id = "ROOT"
root_secret_access_key = "SECRET-root-0123456789"
[members]
b = "127.0.0.1:9101"
a = "127.0.0.1:9100"
`

func writeDocument(t *testing.T, document string) string {
	path := filepath.Join(t.TempDir(), FileName)
	require.NoError(t, os.WriteFile(path, []byte(document), 0o600))
	return path
}

func TestLoadAppliesDefaultsAndResolvesPaths(t *testing.T) {
	path := writeDocument(t, minimalDocument+"[storage]\nindex_cache_size = '1.5 GiB'\nwitness_directory = '/run/witness/'\n")
	config, err := Load(path)
	require.NoError(t, err)
	require.Equal(t, []string{"a", "b"}, config.GetMemberNames())
	require.Equal(t, 1, config.GetMemberIndex())
	require.Equal(t, filepath.Join(filepath.Dir(path), "data"), config.Storage.DataDirectory)
	require.Equal(t, "/run/witness", config.Storage.WitnessDirectory)
	require.EqualValues(t, 3<<29, config.Storage.IndexCacheSize.Bytes)
	require.Equal(t, "127.0.0.1:9200", config.Admin.Listen)
	require.Equal(t, 168*time.Hour, config.S3.UploadExpiry.Duration)
}

func TestLoadAcceptsFilesSavedOnWindows(t *testing.T) {
	windowsDocument := strings.ReplaceAll(minimalDocument, "\n", "\r\n")
	utf16Document, err := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(windowsDocument)
	require.NoError(t, err)
	for _, document := range []string{windowsDocument, "\ufeff" + windowsDocument, utf16Document} {
		config, err := Load(writeDocument(t, document))
		require.NoError(t, err)
		require.Equal(t, "b", config.Name)
		require.Equal(t, "SECRET-root-0123456789", config.Cluster.RootSecretAccessKey)
	}
}

func TestErrorNamesKeyAndLineAndNoSecret(t *testing.T) {
	replace := func(old, replacement string) string { return strings.Replace(minimalDocument, old, replacement, 1) }
	for expected, document := range map[string]string{
		":12: s3.lisen: unknown key":                     minimalDocument + "[s3]\nlisen = ':1'\n",
		":11: stroage: unknown key":                      minimalDocument + "[stroage]\nx = 1\n",
		":12: s3.listen: expected HOST:PORT":             minimalDocument + "[s3]\nlisten = '9000'\n",
		":12: s3.listen: cannot decode":                  minimalDocument + "[s3]\nlisten = 9000\n",
		":12: s3.drain_delay: ":                          minimalDocument + "[s3]\ndrain_delay = 2\n",
		":12: s3.upload_expiry: expected a non-negative": minimalDocument + "[s3]\nupload_expiry = '7w'\n",
		":12: s3.tls_key_file: requires":                 minimalDocument + "[s3]\ntls_key_file = 'key.pem'\n",
		":12: s3.domain: expected a lower-case":          minimalDocument + "[s3]\ndomain = 'https://s3.lab'\n",
		":12: storage.index_cache_size: expected a size": minimalDocument + "[storage]\nindex_cache_size = '1,5GiB'\n",
		":12: storage.index_cache_size: ":                minimalDocument + "[storage]\nindex_cache_size = 512\n",
		":12: repair.max_records_per_second: ":           minimalDocument + "[repair]\nmax_records_per_second = -1\n",
		":11: members.c: address 127.0.0.1:9100 is also": minimalDocument + "c = '127.0.0.1:9100'\n",
		":11: members.c: expected HOST:PORT":             minimalDocument + "c = 'host'\n",
		":11: members.a: ":                               minimalDocument + "a = 'host:1'\n",
		`:1: name: "z" is not in [members]`:              replace(`"b"`, `"z"`),
		":1: memory_limit: expected at least":            "memory_limit = '1GiB'\n" + minimalDocument,
		":1: log_level: slog: level string":              "log_level = 'loud'\n" + minimalDocument,
		":4: cluster.peer_secret: expected at least 16":  replace("SECRET-peer-0123456789", "SECRET"),
		":5: ": replace(`"SECRET-admin-0123456789"`, `"SECRET-admin-0123456789`),
		":7: ": replace(`"SECRET-root-0123456789"`, `SECRET-root-0123456789`),
		"plenum.toml: cluster.admin_token: expected at least": replace("admin_token", "# admin_token"),
		`got ""; the file does not have that key`:             replace("name =", "# name ="),
		"unknown name; expected DEBUG, INFO":                  "log_level = 'INFO.'\n" + minimalDocument,
		"use only ASCII spaces":                               replace("name = ", "name =\u00a0"),
		"with ASCII quotes":                                   replace(`"b"`, "“b”"),
		"plenum.toml is empty":                                "# name = 'b'\n",
	} {
		_, err := Load(writeDocument(t, document))
		require.ErrorContains(t, err, expected)
		require.NotContains(t, strings.ReplaceAll(err.Error(), t.Name(), ""), "SECRET")
	}
}

func TestBodyDirectoriesAreResolvedAndMustBeApart(t *testing.T) {
	load := func(list string) (*Config, error) {
		return Load(writeDocument(t, minimalDocument+"[storage]\nbody_directories = "+list+"\n"))
	}
	config, err := load(`["disk-1", "disk-10", "/srv/a/../b/", "data/bodies", "data-2"]`)
	require.NoError(t, err)
	base := filepath.Dir(config.Storage.DataDirectory)
	require.Equal(t, []string{base + "/disk-1", base + "/disk-10", "/srv/b", base + "/data/bodies", base + "/data-2"},
		config.Storage.BodyDirectories)

	for list, expected := range map[string]string{
		`"/srv/a"`:                             "cannot decode",
		`[1]`:                                  "cannot decode",
		`[""]`:                                 "expected a path",
		`["/a\nb"]`:                            "without control characters",
		`["a", "./a/"]`:                        "/a is listed twice",
		`["/srv/a", "/srv/a/b"]`:               "/srv/a and /srv/a/b are nested",
		`["/srv/a/b", "/srv/a"]`:               "/srv/a/b and /srv/a are nested",
		`["data"]`:                             "is or contains storage.data_directory",
		`["/"]`:                                "is or contains storage.data_directory",
		`["data/index"]`:                       "is inside storage.data_directory",
		"[" + strings.Repeat(`"a",`, 25) + "]": "expected at most 24 directories, got 25",
	} {
		_, err := load(list)
		require.ErrorContains(t, err, ":12: storage.body_directories: ")
		require.ErrorContains(t, err, expected)
	}
}

func TestLoadRefusesFileThatOthersCanRead(t *testing.T) {
	path := writeDocument(t, minimalDocument)
	require.NoError(t, os.Chmod(path, 0o640))
	_, err := Load(path)
	require.ErrorContains(t, err, "mode 0640: run chmod 600")
}

func generateCluster(directory string, texts ...string) error {
	var members []Member
	for _, text := range texts {
		member, err := ParseMember(text)
		if err != nil {
			return err
		}
		members = append(members, member)
	}
	configs, err := Generate(members)
	if err != nil {
		return err
	}
	return WriteCluster(directory, members, configs)
}

func TestGeneratedFilesLoadAndAreNeverOverwritten(t *testing.T) {
	directory := t.TempDir()
	require.NoError(t, generateCluster(directory, "a.lab=host-a", "b=127.0.0.1:7000", "c=[fd00::3]:7000", "d=fd00::4"))
	first, err := Load(filepath.Join(directory, "a.lab", FileName))
	require.NoError(t, err)
	second, err := Load(filepath.Join(directory, "b", FileName))
	require.NoError(t, err)
	require.Equal(t, map[string]string{"a.lab": "host-a:9100", "b": "127.0.0.1:7100", "c": "[fd00::3]:7100", "d": "[fd00::4]:9100"}, first.Members)
	require.Equal(t, first.Cluster, second.Cluster)
	require.Equal(t, []string{":9000", ":9100", "127.0.0.1:9200"}, []string{first.S3.Listen, first.Peer.Listen, first.Admin.Listen})
	require.Equal(t, []string{"127.0.0.1:7000", "127.0.0.1:7100", "127.0.0.1:7200"}, []string{second.S3.Listen, second.Peer.Listen, second.Admin.Listen})

	environmentPath := filepath.Join(directory, EnvironmentFileName)
	environment, err := os.ReadFile(environmentPath)
	require.NoError(t, err)
	require.Contains(t, string(environment), "export AWS_SECRET_ACCESS_KEY="+first.Cluster.RootSecretAccessKey+"\n")
	require.Contains(t, string(environment), "export PLENUM_ENDPOINTS=http://host-a:9000,http://127.0.0.1:7000,")
	info, err := os.Stat(environmentPath)
	require.NoError(t, err)
	require.EqualValues(t, 0o600, info.Mode().Perm())

	require.ErrorContains(t, generateCluster(directory, "b=host-b"), "already exists")
	unchanged, err := Load(filepath.Join(directory, "b", FileName))
	require.NoError(t, err)
	require.Equal(t, second, unchanged)
}

func TestGenerateRefusesBadMembersAndWritesNothing(t *testing.T) {
	var tooMany []string
	for index := range 16 {
		tooMany = append(tooMany, fmt.Sprintf("n%d=h%d", index, index))
	}
	for expected, texts := range map[string][]string{
		"expected NAME=HOST[:PORT]": {"a"},
		"used twice":                {"a=x", "a=y"},
		"both need x:9100":          {"a=x", "b=x:9100"},
		"expected 1 to 63 letters":  {"../a=x"},
		"expected HOST:PORT":        {"a=x;y"},
		"port from 1 to 65335":      {"a=x:65400"},
		"reserved":                  {"env=x"},
		"expected 1 to 15 members":  tooMany,
	} {
		directory := filepath.Join(t.TempDir(), "cluster")
		require.ErrorContains(t, generateCluster(directory, texts...), expected)
		require.NoDirExists(t, directory)
	}
}

func TestMaxUnseenRollbacksDefaultsToTwoAndMayBeZero(t *testing.T) {
	load := func(line string) (*Config, error) {
		return Load(writeDocument(t, strings.Replace(minimalDocument, "[cluster]\n", "[cluster]\n"+line+"\n", 1)))
	}
	for line, expected := range map[string]string{"": "2", "max_unseen_rollbacks = 0": "0", "max_unseen_rollbacks = 3": "3"} {
		config, err := load(line)
		require.NoError(t, err)
		require.Equal(t, expected, config.GetClusterSettings()["cluster.max_unseen_rollbacks"])
	}
	_, err := load("max_unseen_rollbacks = -1")
	require.ErrorContains(t, err, ":3: cluster.max_unseen_rollbacks: expected at least 0, got -1")
	_, err = load("max_unseen_rollbacks = 'two'")
	require.ErrorContains(t, err, ":3: cluster.max_unseen_rollbacks: ")
}
