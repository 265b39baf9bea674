package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"
	"github.com/spf13/pflag"
	"golang.org/x/time/rate"

	"plenum/internal/backup/archive"
	"plenum/internal/backup/feed"
	"plenum/internal/backup/follower"
	"plenum/internal/backup/target"
	"plenum/internal/config"
)

// defaultBackupConfigPath is where the systemd unit expects the follower's configuration.
const defaultBackupConfigPath = "/var/lib/plenum-backup/" + config.BackupFileName

// retryWarningInterval separates the warnings about repeated requests to a target.
const retryWarningInterval = time.Minute

func newBackupCommand() *cobra.Command {
	return newCommandGroup("backup", "Back up continuously to a directory or an S3 store, and restore to any moment",
		newBackupInitCommand(), newBackupRunCommand(), newBackupListCommand(), newBackupVerifyCommand(), newBackupRestoreCommand())
}

// followerFlags override the keys of a follower's configuration.
type followerFlags struct {
	flags  *pflag.FlagSet
	values config.Backup
}

func addFollowerFlags(command *cobra.Command) *followerFlags {
	f := &followerFlags{flags: command.Flags()}
	f.flags.StringVar(&f.values.To, "to", "", "the `TARGET`: a directory, or s3://BUCKET[/PREFIX]")
	f.flags.StringArrayVar(&f.values.Include, "include", nil, "back up only `BUCKET[/PREFIX]`; repeat it to add more")
	f.flags.StringArrayVar(&f.values.Exclude, "exclude", nil, "do not back up `BUCKET[/PREFIX]`; repeat it to add more")
	f.flags.Func("retention", "keep each moment restorable for `DURATION` (default 30d)", func(text string) error {
		return f.values.Retention.UnmarshalText([]byte(text))
	})
	return f
}

// apply copies the flags that are set to settings, and returns the resulting filter.
func (f *followerFlags) apply(settings *config.Backup) (filter archive.Filter, err error) {
	for name, apply := range map[string]func(){
		"to":                   func() { settings.To = f.values.To },
		"include":              func() { settings.Include = f.values.Include },
		"exclude":              func() { settings.Exclude = f.values.Exclude },
		"retention":            func() { settings.Retention = f.values.Retention },
		"accept-history-after": func() { settings.AcceptHistoryAfter = f.values.AcceptHistoryAfter },
	} {
		if f.flags.Changed(name) {
			apply()
		}
	}
	if filter.Include, err = archive.ParseSelections(settings.Include); err != nil {
		return filter, fmt.Errorf("include: %w", err)
	} else if filter.Exclude, err = archive.ParseSelections(settings.Exclude); err != nil {
		return filter, fmt.Errorf("exclude: %w", err)
	}
	return filter, settings.Validate()
}

func newBackupInitCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "init --config FILE --dir DIR",
		Short: "Create a follower's credential, and write DIR/backup.toml",
		Long: `Create the credential of a backup follower, and write DIR/backup.toml. Run it on a node.

The credential reads all objects and bucket settings through the peer ports. It cannot change
them, nor read an access key. plenum key list shows it, and plenum key revoke ends it.`,
		Example: "  plenum backup init --dir follower --name offsite --to s3://vault/lab --target-endpoint https://s3.example.org --exclude scratch",
	}
	directory := command.Flags().String("dir", "", "output `DIR`")
	_ = command.MarkFlagRequired("dir") // It fails only for an unknown flag.
	name := command.Flags().String("name", "backup", "the `NAME` that plenum status and plenum key list show")
	overrides, store := addFollowerFlags(command), addTargetFlags(command)
	return bindConfig(command, func(_ []string, node *config.Config) error {
		settings, path := config.NewBackup(), filepath.Join(*directory, config.BackupFileName)
		settings.Members = node.Members
		store.apply(&settings.S3)
		if _, err := overrides.apply(settings); err != nil {
			return err
		} else if settings.To != "" && !strings.Contains(settings.To, "://") && !filepath.IsAbs(settings.To) {
			return fmt.Errorf("--to is %q, expected an absolute path on the follower's host, or s3://BUCKET[/PREFIX]", settings.To)
		}
		finish, err := config.CreateBackupFile(path)
		if err != nil {
			return err
		}
		if addresses, err := newAdminClient(node).GetMemberAddresses(command.Context()); err == nil { // Otherwise the next call fails too.
			settings.Members = addresses
		}
		key, err := newAdminClient(node).CreateFollower(command.Context(), *name)
		if err != nil {
			return errors.Join(err, finish(nil))
		}
		settings.Credential = config.BackupCredential{ID: key.ID, Secret: key.Secret}
		if err := finish(settings); err != nil {
			return fmt.Errorf("%w; remove the unused credential with: plenum key revoke %s", err, key.ID)
		}
		_, err = fmt.Fprintf(command.OutOrStdout(), "Wrote %s with the credential %s.\n\n"+
			"Copy it to the follower's host, keeping mode 0600, and check its target and its [members].\n"+
			"Then run: plenum backup run --config FILE\n", path, key.ID)
		return err
	})
}

func newBackupRunCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "run --config FILE [--to TARGET] [--once]",
		Short: "Copy each change of the cluster to the target, with a checkpoint every few seconds",
		Long: `Copy the cluster's objects and bucket settings to the target, and then each change. Every pass
ends with a checkpoint, which has all writes that were acknowledged before its time.

The follower may be stopped or killed at any time, and continues where it was. It waits for an
unreachable cluster or target. It exits with 1 if only an operator can help. Flags override FILE.`,
		Args: cobra.NoArgs,
	}
	path := command.Flags().String("config", defaultBackupConfigPath, "the follower's configuration `FILE`")
	isOnce := command.Flags().Bool("once", false, "exit after a checkpoint that covers the start of the command")
	overrides, store := addFollowerFlags(command), addTargetFlags(command)
	command.Flags().Uint64Var(&overrides.values.AcceptHistoryAfter, "accept-history-after", 0,
		"follow a new or restored cluster, if the last checkpoint has `NUMBER`")
	command.RunE = func(*cobra.Command, []string) (err error) {
		settings, err := config.LoadBackup(*path)
		if err != nil {
			return err
		}
		store.apply(&settings.S3)
		options, err := newFollowerOptions(settings, overrides)
		if err != nil {
			return fmt.Errorf("%s: %w", *path, err)
		}
		options.Logger = slog.New(slog.NewTextHandler(command.ErrOrStderr(), nil))
		retries, warnings := make(chan error, 1), rate.Sometimes{Interval: retryWarningInterval}
		options.TargetRetries = retries
		options.Target, err = openTarget(settings.To, settings.S3, true, func(err error) {
			warnings.Do(func() { options.Logger.Warn("a request to the target failed and will be repeated", "error", err) })
			select {
			case retries <- err:
			default:
			}
		})
		if err != nil {
			return err
		}
		defer options.Target.Close()
		ctx, stop := watchSignals(command)
		defer stop()
		running, err := follower.Open(ctx, options)
		if err != nil {
			return err
		}
		defer func() {
			stop()
			err = errors.Join(err, running.Close())
		}()
		if *isOnce {
			return runBackupOnce(ctx, command, running)
		}
		options.Logger.Info("following", "target", options.Target, "selection", &options.Filter, "retention", settings.Retention)
		return running.Run(ctx)
	}
	return command
}

func newFollowerOptions(settings *config.Backup, overrides *followerFlags) (options follower.Options, err error) {
	switch options.Filter, err = overrides.apply(settings); {
	case err != nil:
		return options, err
	case settings.Credential.ID == "" || settings.Credential.Secret == "" || len(settings.Members) == 0:
		return options, errors.New("[credential] or [members] is empty: use a file that plenum backup init has written")
	case settings.To == "":
		return options, errors.New(`no target: set "to", or pass --to`)
	}
	options.Retention, options.Interval, options.Concurrency = settings.Retention.Duration, settings.Interval.Duration, settings.Concurrency
	options.IndexDirectory, options.AcceptedCheckpoint, options.MaxLag = settings.IndexDirectory, settings.AcceptHistoryAfter, settings.MaxLag.Duration
	dial := func(ctx context.Context, address string) (feed.Transport, error) {
		return feed.Dial(ctx, address, feed.Credential(settings.Credential))
	}
	options.DialAddress = dial
	for _, name := range slices.Sorted(maps.Keys(settings.Members)) {
		options.Nodes = append(options.Nodes, follower.Node{Name: name, Address: settings.Members[name], Dial: func(ctx context.Context) (feed.Transport, error) {
			return dial(ctx, settings.Members[name])
		}})
	}
	return options, nil
}

func runBackupOnce(ctx context.Context, command *cobra.Command, running *follower.Follower) error {
	started := time.Now()
	checkpoint, err := running.RunOnce(ctx)
	if ctx.Err() != nil {
		return errors.New("interrupted; run the same command again to continue")
	} else if err != nil {
		return err
	}
	fmt.Fprintf(command.OutOrStdout(), "Checkpoint %s: %s objects (%s), of which %s written and %s deleted. Copied %s in %s, with %s of traffic to the nodes.\n",
		archive.FormatTime(checkpoint.Time), humanize.Comma(checkpoint.ObjectCount), humanize.IBytes(uint64(checkpoint.ByteCount)),
		humanize.Comma(checkpoint.WrittenCount), humanize.Comma(checkpoint.DeletedCount),
		humanize.IBytes(uint64(running.GetCopiedBytes())), time.Since(started).Round(10*time.Millisecond), humanize.IBytes(uint64(running.GetExchangedBytes())))
	if checkpoint.UnreadableCount > 0 {
		return fmt.Errorf("objects whose newest version the cluster could not supply: %d; plenum backup verify names all of them", checkpoint.UnreadableCount)
	}
	return nil
}

// The variables with the credentials of an s3:// target. Those of AWS belong to the cluster that a restore writes to.
const (
	targetKeyIDVariable  = "PLENUM_TARGET_ACCESS_KEY_ID"
	targetSecretVariable = "PLENUM_TARGET_SECRET_ACCESS_KEY"
)

// targetFlags name the store of an s3:// target.
type targetFlags config.BackupS3

func addTargetFlags(command *cobra.Command) *targetFlags {
	t, flags := new(targetFlags), command.Flags()
	flags.StringVar(&t.Endpoint, "target-endpoint", "", "the `URL` of the store of an s3:// target; its credentials are $"+targetKeyIDVariable+" and $"+targetSecretVariable)
	flags.StringVar(&t.Region, "target-region", "", "the `REGION` of that store (default us-east-1)")
	flags.StringVar(&t.CAFile, "target-ca-file", "", "trust only the certificates in `FILE` for that store")
	return t
}

// apply overrides settings with the flags and the variables that are set.
func (t *targetFlags) apply(settings *config.BackupS3) {
	settings.Endpoint, settings.Region, settings.CAFile = cmp.Or(t.Endpoint, settings.Endpoint), cmp.Or(t.Region, settings.Region), cmp.Or(t.CAFile, settings.CAFile)
	if id := os.Getenv(targetKeyIDVariable); id != "" {
		settings.AccessKeyID, settings.SecretAccessKey = id, os.Getenv(targetSecretVariable)
	}
}

func openTarget(location string, settings config.BackupS3, isWriter bool, reportRetry func(error)) (target.Store, error) {
	if strings.HasPrefix(location, "s3://") && (settings.Endpoint == "" || settings.AccessKeyID == "" || settings.SecretAccessKey == "") {
		return nil, fmt.Errorf("the target %s needs an endpoint and credentials of its own: fill in [s3] in %s, or pass --target-endpoint and set %s and %s",
			location, config.BackupFileName, targetKeyIDVariable, targetSecretVariable)
	}
	return target.Open(location, target.Options{IsWriter: isWriter, S3: target.S3Options{
		Endpoint: settings.Endpoint, Region: settings.Region, AccessKeyID: settings.AccessKeyID, SecretAccessKey: settings.SecretAccessKey,
		CAFile: settings.CAFile, ConnectionCount: defaultImportConcurrency, ReportRetry: reportRetry,
	}})
}
