package labcli

import (
	"context"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"github.com/gulmora/gulmora/internal/cli/cliutil"
	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/file/yamlfile"
	"github.com/gulmora/gulmora/internal/lab/load"
)

type loadOptions struct {
	trafficPath      string
	historyPath      string
	duration         time.Duration
	rate             float64
	sites            []string
	model            string
	caPath           string
	clientIDFraction float64
	usesHTTP2        bool
	groupKeys        map[string]string
}

func newLoadCommand() *cobra.Command {
	var options loadOptions
	command := &cobra.Command{
		Use:   "load",
		Short: "Send open-loop traffic to a cluster and record a history",
		Long: `Send open-loop traffic to the routers in the cluster file, and record every attempt.
Arrivals stop after --duration or at an interrupt; open streams then finish.
Failed requests do not fail this command: 'gulmora lab check' evaluates the history.`,
		Example: `  gulmora lab load --rate 100 --duration 1m
  gulmora lab load --traffic traffic.yaml --site east --history east.jsonl`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error { return options.runLoad(command) },
	}
	flags := command.Flags()
	flags.StringVar(&options.trafficPath, "traffic", "", "YAML `file` with the keys of a scenario's traffic section")
	flags.StringVarP(&options.historyPath, "history", "o", "history.jsonl", "`file` to write the history to")
	flags.DurationVar(&options.duration, "duration", 30*time.Second, "how long requests arrive; 0 is until interrupted")
	flags.Float64Var(&options.rate, "rate", load.DefaultConfig().Rate, "requests/s; replaces the traffic file's rate")
	flags.StringSliceVar(&options.sites, "site", nil, "divide the rate among these `sites` only; hops, retries and probes still reach all")
	flags.StringVar(&options.model, "model", load.DefaultModelName, "`name` of the served model")
	flags.StringVar(&options.caPath, "ca", "", "PEM `file` with the CA of https routers (default: the system's roots)")
	flags.Float64Var(&options.clientIDFraction, "client-id-fraction", 0, "`fraction` of requests that have a client ID; replaces the traffic file's")
	flags.BoolVar(&options.usesHTTP2, "http2", false, "use HTTP/2: over TLS to https routers, with prior knowledge to the others")
	flags.StringToStringVar(&options.groupKeys, "group-key", nil, "the API key of one of the traffic file's groups, as `NAME=SECRET`")
	cliutil.AddClusterFlag(command)
	return command
}

func (o *loadOptions) runLoad(command *cobra.Command) error {
	if o.duration < 0 {
		return cliutil.NewUsageError("--duration is %v, expected 0 or more", o.duration)
	}
	config, err := o.loadTraffic(command)
	if err != nil {
		return err
	}
	target, err := o.loadTarget(command)
	if err != nil {
		return err
	}
	generator, err := load.New(config, target)
	if err != nil {
		return err
	}
	ctx, stopArrivals := context.WithCancel(command.Context())
	defer stopArrivals()
	if o.duration > 0 {
		defer time.AfterFunc(o.duration, stopArrivals).Stop()
	}
	if err := generator.Run(ctx, o.historyPath); err != nil {
		return err
	}
	_, err = fmt.Fprintf(command.OutOrStdout(), "Wrote %[1]s. Check it with: gulmora lab check %[1]s --weights VERSION=DIR\n", o.historyPath)
	return err
}

func (o *loadOptions) loadTraffic(command *cobra.Command) (load.Config, error) {
	config := load.DefaultConfig()
	if o.trafficPath != "" {
		if err := yamlfile.Load(o.trafficPath, &config); err != nil {
			return config, err
		}
	}
	if command.Flags().Changed("rate") {
		config.Rate = o.rate
	}
	if command.Flags().Changed("client-id-fraction") {
		config.ClientIDs.Fraction = o.clientIDFraction
	}
	if command.Flags().Changed("http2") {
		config.Clients.UsesHTTP2 = o.usesHTTP2
	}
	if len(o.sites) == 0 {
		return config, nil
	}
	if len(config.SiteRates) > 0 {
		return config, cliutil.NewUsageError("--site conflicts with site_rates in %s", o.trafficPath)
	}
	config.SiteRates = map[core.SiteName]float64{}
	for _, site := range o.sites {
		config.SiteRates[core.SiteName(site)] += config.Rate / float64(len(o.sites))
	}
	config.Rate = 0
	return config, nil
}

func (o *loadOptions) loadTarget(command *cobra.Command) (load.Target, error) {
	file, err := cliutil.LoadCluster(command)
	if err != nil {
		return load.Target{}, err
	}
	target := load.NewTarget(file)
	target.Model, target.GroupKeys = o.model, o.groupKeys
	if err := target.TrustAuthority(o.caPath); err != nil {
		return target, fmt.Errorf("--ca: %w", err)
	}
	return target, nil
}
