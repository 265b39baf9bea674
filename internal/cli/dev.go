package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"plenum/internal/config"
	"plenum/internal/node"
	"plenum/internal/record"
)

// Memory settings that let seven nodes share a workstation.
const (
	devIndexCacheSize = 256 << 20
	devMemoryLimit    = 2 << 30
)

type devOptions struct {
	directory           string
	nodeCount, basePort int
}

func newDevCommand() *cobra.Command {
	var options devOptions
	command := &cobra.Command{
		Use:   "dev",
		Short: "Run a cluster on this machine",
		Long: `Create or reopen a cluster on loopback addresses, one process per node.

Node I serves S3 on the base port + I, peers on + 100 + I and admin on + 200 + I.
A gateway in this process serves all of them on the base port + 90.
SIGINT or SIGTERM stops the nodes. A node that dies is reported and not restarted.
If one exits before the cluster is ready, the command stops the others and fails.`,
		Args: cobra.NoArgs,
	}
	flags := command.Flags()
	flags.IntVar(&options.nodeCount, "nodes", 7, "node count")
	flags.StringVar(&options.directory, "dir", "plenum-data", "`DIR` for configuration, logs and data")
	flags.IntVar(&options.basePort, "base-port", config.DefaultPort, "S3 port of node 0")
	command.RunE = func(*cobra.Command, []string) error {
		ctx, stop := watchSignals(command)
		defer stop()
		if _, err := os.Stat(options.getEnvironmentPath()); errors.Is(err, fs.ErrNotExist) {
			if err := options.createCluster(); err != nil {
				return err
			}
		}
		nodes, err := options.loadCluster()
		if err != nil {
			return err
		}
		if flags.Changed("nodes") && options.nodeCount != len(nodes) {
			return fmt.Errorf("%s holds a cluster of %d nodes, not %d: omit --nodes or choose another --dir", options.directory, len(nodes), options.nodeCount)
		}
		if address := nodes[0].settings.S3.Listen; flags.Changed("base-port") && !strings.HasSuffix(address, fmt.Sprint(":", options.basePort)) {
			return fmt.Errorf("%s holds a cluster at %s: omit --base-port or choose another --dir", options.directory, address)
		}
		return options.runCluster(ctx, nodes, command.OutOrStdout())
	}
	return command
}

func (o *devOptions) runCluster(ctx context.Context, nodes []*devNode, output io.Writer) error {
	firstAddress := nodes[0].settings.S3.Listen
	router, err := openDevGateway(firstAddress)
	if err != nil {
		return err
	}
	defer router.close()
	if err := router.setEndpoint(o.getEnvironmentPath(), firstAddress); err != nil {
		return err
	}
	return superviseNodes(ctx, nodes, output, func() error {
		if err := router.start(o.directory, nodes); err != nil {
			return err
		}
		return o.printSummary(output, nodes, router.listener.Addr().String())
	})
}

func (o *devOptions) getEnvironmentPath() string {
	return filepath.Join(o.directory, config.EnvironmentFileName)
}

func getDevNodeName(index int) string { return fmt.Sprintf("node-%d", index) }

func (o *devOptions) createCluster() error {
	if o.nodeCount < 1 || o.nodeCount > record.MaxMembers {
		return fmt.Errorf("--nodes: expected 1 to %d, got %d", record.MaxMembers, o.nodeCount)
	}
	var members []config.Member
	for index := range o.nodeCount {
		members = append(members, config.Member{Name: getDevNodeName(index), Host: "127.0.0.1", Port: o.basePort + index})
	}
	configs, err := config.Generate(members)
	if err != nil {
		return err
	}
	for _, settings := range configs {
		settings.Storage.IndexCacheSize.Bytes, settings.MemoryLimit.Bytes = devIndexCacheSize, devMemoryLimit
		if err := node.CheckPorts(settings); err != nil {
			return fmt.Errorf("%s: %w; choose another --base-port", settings.Name, err)
		}
	}
	router, err := openDevGateway(configs[0].S3.Listen)
	if err != nil {
		return fmt.Errorf("%w; choose another --base-port", err)
	}
	router.close()
	return config.WriteCluster(o.directory, members, configs)
}

func (o *devOptions) loadCluster() ([]*devNode, error) {
	entries, err := os.ReadDir(o.directory)
	if err != nil {
		return nil, err
	}
	// The first node comes first, and the others, which may have been added or removed, in numerical order.
	names := []string{getDevNodeName(0)}
	for _, entry := range entries {
		if _, err := os.Stat(filepath.Join(o.directory, entry.Name(), config.FileName)); err == nil && entry.Name() != names[0] {
			names = append(names, entry.Name())
		}
	}
	slices.SortStableFunc(names[1:], func(a, b string) int { return len(a) - len(b) })
	var nodes []*devNode
	for _, name := range names {
		directory := filepath.Join(o.directory, name)
		member := &devNode{configPath: filepath.Join(directory, config.FileName), logPath: filepath.Join(directory, "log")}
		if member.settings, err = config.Load(member.configPath); err != nil {
			return nil, err
		}
		if err := node.CheckPorts(member.settings); err != nil {
			return nil, fmt.Errorf("%s: %w; is this cluster already running?", member.settings.Name, err)
		}
		nodes = append(nodes, member)
	}
	return nodes, nil
}

func (o *devOptions) printSummary(output io.Writer, nodes []*devNode, gatewayAddress string) error {
	environment, err := os.ReadFile(o.getEnvironmentPath())
	if err != nil {
		return err
	}
	nodes = slices.DeleteFunc(slices.Clone(nodes), func(member *devNode) bool { return member.isRemoved })
	if len(nodes) == 0 {
		return fmt.Errorf("all nodes in %s have been removed from their cluster", o.directory)
	}
	var summary strings.Builder
	fmt.Fprintf(&summary, "Plenum is ready: %d nodes vote.\n\n", len(nodes))
	fmt.Fprintf(&summary, "  gateway  S3 %s://%s\n", nodes[0].getScheme(), gatewayAddress)
	for _, member := range nodes {
		fmt.Fprintf(&summary, "  %-7s  S3 %s  status page http://%s\n", member.settings.Name, member.getEndpoint(), member.settings.Admin.Listen)
	}
	fmt.Fprintf(&summary, "\n%s\nIn another terminal, with the AWS CLI 2.13 or later:\n\n  . %s\n  aws s3 mb s3://tiles\n"+
		"  echo hello | aws s3 cp - s3://tiles/hello.txt\n"+
		"  aws s3 cp s3://tiles/hello.txt -\n\nPress Ctrl-C to stop.\n", environment, quoteShell(o.getEnvironmentPath()))
	_, err = io.WriteString(output, summary.String())
	return err
}

func (n *devNode) getScheme() string {
	if n.settings.S3.TLSKeyFile != "" {
		return "https"
	}
	return "http"
}

func (n *devNode) getEndpoint() string { return n.getScheme() + "://" + n.settings.S3.Listen }

var plainShellWord = regexp.MustCompile(`^[A-Za-z0-9_./-]+$`)

// quoteShell returns text as one word of a POSIX shell command.
func quoteShell(text string) string {
	if plainShellWord.MatchString(text) {
		return text
	}
	return "'" + strings.ReplaceAll(text, "'", `'\''`) + "'"
}
