// Command record drives S3 endpoints, saves what its clients saw, and checks that
// history against Plenum's promises. It injects no faults itself.
package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/signal"
	"strconv"
	"strings"
	"syscall"
	"time"

	"github.com/spf13/cobra"

	"plenum/test/history"
)

func main() {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	root := &cobra.Command{Use: "record", Short: "Record and check S3 client histories", SilenceUsage: true}
	root.AddCommand(newRunCommand(), newVerifyCommand(), newCheckCommand(), newPlantCommand())
	err := root.ExecuteContext(ctx)
	stop()
	if err != nil {
		os.Exit(1)
	}
}

// bindOptions adds the connection flags, and returns the function that reads them.
func bindOptions(command *cobra.Command) func() (history.Options, error) {
	endpoints := command.Flags().String("endpoints", os.Getenv("PLENUM_ENDPOINTS"), "comma-separated URLs, from PLENUM_ENDPOINTS by default")
	timeout := command.Flags().Duration("request-timeout", 15*time.Second, "timeout of each request")
	return func() (history.Options, error) {
		options := history.Options{
			Endpoints: strings.Split(*endpoints, ","), Timeout: *timeout, Region: os.Getenv("AWS_REGION"),
			AccessKeyID: os.Getenv("AWS_ACCESS_KEY_ID"), SecretAccessKey: os.Getenv("AWS_SECRET_ACCESS_KEY"),
		}
		if *endpoints == "" || options.AccessKeyID == "" || options.SecretAccessKey == "" {
			return options, errors.New("--endpoints, AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY are required")
		}
		return options, nil
	}
}

func newRunCommand() *cobra.Command {
	command := &cobra.Command{Use: "run FILE", Short: "Apply load to a new bucket and save the history", Args: cobra.ExactArgs(1)}
	getOptions := bindOptions(command)
	workload := history.Workload{Contention: 0.1}
	duration := command.Flags().Duration("duration", time.Minute, "length of the run; SIGINT or SIGTERM ends it early")
	command.Flags().Uint64Var(&workload.Seed, "seed", 1, "seed of the workload")
	clientsPerEndpoint := command.Flags().Int("clients", 2, "clients per endpoint")
	command.Flags().DurationVar(&workload.Interval, "interval", 100*time.Millisecond, "time between a client's bursts of three actions")
	command.Flags().BoolVar(&workload.IsVersioned, "versions", false, "enable versioning under the load, and add requests for versions and locks")
	hasTiles := command.Flags().Bool("tiles", false, "write bodies of 16 KiB to 8 MiB, instead of mostly under 32 KiB")
	command.RunE = func(_ *cobra.Command, arguments []string) error {
		options, err := getOptions()
		if err != nil {
			return err
		}
		if *hasTiles {
			workload.DrawSize = history.DrawTileSize
		}
		if *clientsPerEndpoint < 1 || workload.Interval <= 0 {
			return errors.New("--clients and --interval must be positive")
		}
		workload.ClientCount = *clientsPerEndpoint * len(options.Endpoints)
		recorder := history.NewRecorder(options)
		if operation := recorder.CreateBucket(command.Context(), history.Target{}); !operation.IsSuccess() {
			return fmt.Errorf("create the bucket: %s", operation)
		}
		ctx, cancel := context.WithTimeout(command.Context(), *duration)
		defer cancel()
		recorder.Run(ctx, workload)
		return recorder.GetHistory().Save(arguments[0])
	}
	return command
}

func newVerifyCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "verify FILE", Args: cobra.ExactArgs(1),
		Short: "Once all digests are equal, read every key and version through every endpoint, test the locks, and add that to the history",
	}
	getOptions := bindOptions(command)
	timeout := command.Flags().Duration("timeout", 5*time.Minute, "timeout of all reads together")
	isIsolated := command.Flags().Bool("isolated", false,
		"the endpoints are nodes that are cut off from each other; read each one's own disk in available mode. Run a plain verify first")
	command.RunE = func(_ *cobra.Command, arguments []string) error {
		options, err := getOptions()
		if err != nil {
			return err
		}
		h, err := history.Load(arguments[0])
		if err != nil {
			return err
		}
		ctx, cancel := context.WithTimeout(command.Context(), *timeout)
		defer cancel()
		options.ReadsVersionsEverywhere = true
		recorder := history.Resume(options, h)
		start := recorder.GetTime()
		if err = recorder.ReadAll(ctx, *isIsolated); *isIsolated {
			var indexes []int
			for index := range options.Endpoints {
				indexes = append(indexes, index)
			}
			recorder.AddOutage(start, indexes)
		} else if err == nil {
			err = recorder.RemoveLockedVersions(ctx)
		}
		fmt.Printf("%d requests in %v\n", len(recorder.GetHistory().Operations)-len(h.Operations), (recorder.GetTime() - start).Round(time.Millisecond))
		return errors.Join(err, recorder.GetHistory().Save(arguments[0]))
	}
	return command
}

func newCheckCommand() *cobra.Command {
	command := &cobra.Command{Use: "check FILE", Short: "Check a history; exit with status 1 on a violation", Args: cobra.ExactArgs(1)}
	outages := command.Flags().StringArray("outage", nil,
		"START,END,INDEX[,INDEX...]: between these Unix times the endpoints with these indexes certainly had no majority")
	command.RunE = func(_ *cobra.Command, arguments []string) error {
		h, err := history.Load(arguments[0])
		if err != nil {
			return err
		}
		for _, text := range *outages {
			outage, err := parseOutage(text, h.Header)
			if err != nil {
				return fmt.Errorf("--outage %q: expected START,END,INDEX[,INDEX...]: %w", text, err)
			}
			h.Outages = append(h.Outages, outage)
		}
		report := history.Check(h)
		printTimeline(h)
		fmt.Println(report)
		if len(report.Violations) > 0 {
			return errors.New("the history breaks a promise")
		}
		return nil
	}
	return command
}

func parseOutage(text string, header history.Header) (outage history.Outage, err error) {
	fields := strings.Split(text, ",")
	if len(fields) < 3 {
		return outage, errors.New("too few fields")
	}
	for index, bound := range []*time.Duration{&outage.Start, &outage.End} {
		unixTime, err := time.ParseDuration(fields[index] + "s")
		if err != nil {
			return outage, err
		}
		*bound = unixTime - time.Duration(header.StartTime.UnixNano())
	}
	for _, field := range fields[2:] {
		endpoint, err := strconv.Atoi(field)
		if err != nil || endpoint < 0 || endpoint >= header.EndpointCount {
			return outage, fmt.Errorf("index %q is not from 0 to %d", field, header.EndpointCount-1)
		}
		outage.Endpoints = append(outage.Endpoints, endpoint)
	}
	return outage, nil
}
