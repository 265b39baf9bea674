package cli

import (
	"errors"
	"fmt"
	"path/filepath"

	"github.com/spf13/cobra"

	"plenum/internal/config"
)

func newInitCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "init --dir DIR --node NAME=HOST[:PORT] ...",
		Short: "Write the configuration files of a new cluster",
		Long: `Write DIR/NAME/plenum.toml for each node, and DIR/env for clients, with fresh secrets.

PORT is the S3 port (9000). The peer port is PORT+100 and the admin port PORT+200.
plenum member adds, removes and moves nodes later.`,
		Example: "  plenum init --dir cluster --node a=10.0.0.1 --node b=10.0.0.2 --node c=10.0.0.3",
	}
	directory := command.Flags().String("dir", "", "output `DIR`")
	nodes := command.Flags().StringArray("node", nil, "a member as `NAME=HOST[:PORT]`; repeat for each")
	command.RunE = func(_ *cobra.Command, arguments []string) error {
		// Arguments allow the form --node a=x b=y.
		texts := append(*nodes, arguments...)
		if *directory == "" || len(texts) == 0 {
			return errors.New("init needs --dir and at least one --node")
		}
		var members []config.Member
		for _, text := range texts {
			member, err := config.ParseMember(text)
			if err != nil {
				return err
			}
			members = append(members, member)
		}
		configs, err := config.Generate(members)
		if err != nil {
			return err
		}
		if err := config.WriteCluster(*directory, members, configs); err != nil {
			return err
		}
		output := command.OutOrStdout()
		for _, member := range members {
			fmt.Fprintf(output, "Wrote %s for %s\n", filepath.Join(*directory, member.Name, config.FileName), member.GetEndpoint())
		}
		fmt.Fprintf(output, "Wrote %s with the root credentials\n\nCopy each plenum.toml to its host, keeping mode 0600, and run: plenum serve --config FILE\n",
			filepath.Join(*directory, config.EnvironmentFileName))
		return nil
	}
	return command
}
